package ledger_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

func newVerdict(number int) ledger.Verdict {
	return ledger.Verdict{
		Key:       ledger.VerdictKey{Change: "change", Snapshot: "snapshot", Scenario: fmt.Sprint("scenario-", number)},
		Result:    ledger.ResultPass,
		Canonical: fmt.Appendf(nil, "<canonical>\n\xff%d", number),
	}
}

// saveVerdicts concurrently saves the verdicts numbered [start, end).
func saveVerdicts(t *testing.T, server *ledgertest.Server, start, end int) {
	t.Helper()
	ctx := ledgertest.NewContext(t)
	var group errgroup.Group
	for number := start; number < end; number++ {
		group.Go(func() error {
			_, err := ledgertest.SaveVerdict(ctx, server.Ledger, newVerdict(number))
			return err
		})
	}
	testsupport.RequireNoError(t, group.Wait())
}

func requireVerdicts(t *testing.T, cluster *ledgertest.Cluster, index, count int) {
	t.Helper()
	cluster.Read(index, func(view *ledger.View) {
		for number := range count {
			expected := newVerdict(number)
			if saved, found := view.GetVerdict(expected.Key); !found || !bytes.Equal(saved.Canonical, expected.Canonical) {
				t.Fatalf("server %d: verdict %d = %+v, found = %t", index, number, saved, found)
			}
		}
	})
}

// requireWaitingFor waits until the server reports text, and checks that it answers nothing.
func requireWaitingFor(t *testing.T, server *ledgertest.Server, text string) {
	t.Helper()
	testsupport.WaitUntil(t, "the status contains "+text, func() bool {
		return strings.Contains(server.Ledger.GetStatus().WaitingFor, text)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	testsupport.RequireError(t, server.Ledger.Read(ctx, func(*ledger.View) error { return nil }), ledger.ErrUnavailable)
	testsupport.RequireError(t, server.Ledger.ReadLocal(func(*ledger.View) error { return nil }), ledger.ErrUnavailable)
}

func TestVerdictsSurviveRestartOfAllReplicas(t *testing.T) {
	for _, count := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(count, " replicas"), func(t *testing.T) {
			t.Parallel()
			cluster := ledgertest.Start(t, count)
			saveVerdicts(t, cluster.Servers[count-1], 0, 2000)
			for index := range count {
				cluster.StopServer(index)
			}
			for index := range count {
				cluster.StartServer(index)
			}
			for index := range count {
				requireVerdicts(t, cluster, index, 2000)
			}
		})
	}
}

func TestCommandsContinueAfterLeaderStops(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	leader := cluster.WaitForLeader()
	saveVerdicts(t, cluster.Servers[leader], 0, 10)
	cluster.StopServer(leader)
	saveVerdicts(t, cluster.Servers[(leader+1)%3], 10, 20)
	requireVerdicts(t, cluster, (leader+2)%3, 20)
	if replicas := cluster.Servers[(leader+1)%3].Ledger.ListReplicas(t.Context()); replicas[leader].State != "unreachable" {
		t.Errorf("replicas = %+v, expected replica %d to be unreachable", replicas, leader)
	}
}

func TestMinorityAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	leader := cluster.WaitForLeader()
	cluster.StopServer((leader + 1) % 3)
	cluster.StopServer((leader + 2) % 3)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := ledgertest.SaveVerdict(ctx, cluster.Servers[leader].Ledger, newVerdict(0))
	testsupport.RequireError(t, err, ledger.ErrUnavailable)
}

// Stock Raft loses the verdicts here: they are on servers 0 and 1, server 0 is down, and server 1
// returns with a disk that predates them.
func TestOldDiskWaitsForReplicaWithNewerLog(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	directory, oldCopy := cluster.Servers[1].DataDirectory, t.TempDir()
	cluster.StopServer(1)
	testsupport.RequireNoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
	cluster.StartServer(1)
	cluster.WaitForRecovery()
	cluster.StopServer(2)
	saveVerdicts(t, cluster.Servers[0], 0, 10)
	cluster.StopServer(0)
	cluster.StopServer(1)
	testsupport.RequireNoError(t, os.RemoveAll(directory))
	testsupport.RequireNoError(t, os.CopyFS(directory, os.DirFS(oldCopy)))
	cluster.StartServer(1)
	cluster.StartServer(2)
	requireWaitingFor(t, cluster.Servers[1], cluster.Servers[0].Address+" has not replied")
	cluster.StartServer(0)
	requireVerdicts(t, cluster, 1, 10)
	requireVerdicts(t, cluster, 2, 10)
}

func TestMajorityOfEmptyDisksNeverStarts(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	cluster.StopServer(1)
	cluster.WipeServer(0)
	cluster.WipeServer(1)
	requireWaitingFor(t, cluster.Servers[0], "2 of 3 are empty")
}

func TestReplicaOfAnotherClusterIsIgnored(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	server := cluster.Servers[0]
	cluster.StopServer(0)
	testsupport.RequireError(t, ledger.Bootstrap(server.DataDirectory, "operator", "other"), ledger.ErrAlreadyBootstrapped)
	testsupport.RequireNoError(t, os.RemoveAll(server.DataDirectory))
	testsupport.RequireNoError(t, ledger.Bootstrap(server.DataDirectory, "operator", "other"))
	cluster.StartServer(0)
	requireWaitingFor(t, server, "belongs to another cluster")
	saveVerdicts(t, cluster.Servers[1], 0, 1)
}

func TestReplaceReplicaAtNewAddress(t *testing.T) {
	for _, count := range []int{3, 5} {
		t.Run(fmt.Sprint(count, " replicas"), func(t *testing.T) {
			t.Parallel()
			cluster := ledgertest.Start(t, count)
			saveVerdicts(t, cluster.Servers[0], 0, 100)
			cluster.StopServer(0)
			cluster.ReplaceServer(0)
			cluster.StartServer(0)
			for index := 1; index < count; index++ {
				cluster.StopServer(index)
				cluster.StartServer(index)
				requireVerdicts(t, cluster, index, 100)
			}
			requireVerdicts(t, cluster, 0, 100)
		})
	}
}

func TestReplicaCountCannotChange(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	cluster.StopServer(0)
	server := cluster.Servers[0]
	_, err := ledger.Open(ledger.Config{DataDirectory: server.DataDirectory, Address: server.Address, Peers: []string{server.Address}})
	if err == nil || !strings.Contains(err.Error(), "has 3 replicas") {
		t.Fatalf("error = %v, expected a replica count mismatch", err)
	}
}

func TestCorruptFilesAreRecoveredFromPeers(t *testing.T) {
	corruptions := map[string]func(path string, data []byte) error{
		"remove":   func(path string, _ []byte) error { return os.Remove(path) },
		"truncate": func(path string, data []byte) error { return os.Truncate(path, int64(len(data)/2)) },
		"overwrite": func(path string, data []byte) error {
			copy(data[len(data)/2:], "corruption")
			return os.WriteFile(path, data, 0o600)
		},
	}
	for name, corrupt := range corruptions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := ledgertest.Start(t, 3)
			server := cluster.Servers[0]
			for round, pattern := range []string{"*.sst", "*.log", "MANIFEST-*", "OPTIONS-*", "marker.*"} {
				saveVerdicts(t, server, 400*round, 400*round+200)
				cluster.StopServer(0) // The restart flushes the write-ahead log to a table.
				cluster.StartServer(0)
				saveVerdicts(t, server, 400*round+200, 400*round+400)
				cluster.StopServer(0)
				paths, _ := filepath.Glob(filepath.Join(server.DataDirectory, "ledger", pattern))
				if len(paths) == 0 {
					t.Fatalf("no file matches %s", pattern)
				}
				for _, path := range paths {
					data, err := os.ReadFile(path)
					testsupport.RequireNoError(t, err)
					testsupport.RequireNoError(t, corrupt(path, data))
				}
				cluster.StartServer(0)
				// A block that Open does not read stops the replica at its first read.
				if err := server.Ledger.Read(ledgertest.NewContext(t), func(view *ledger.View) error { return view.WriteState(io.Discard) }); err != nil {
					testsupport.RequireError(t, server.Ledger.Err(), storage.ErrCorrupt)
					cluster.StopServer(0)
					cluster.StartServer(0)
				}
				requireVerdicts(t, cluster, 0, 400*round+400)
			}
		})
	}
}

func TestEmptyReplicaJoinsAfterAStartWithoutPeers(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	saveVerdicts(t, cluster.Servers[0], 0, 10)
	cluster.StopServer(0)
	server := cluster.Servers[0]
	server.DataDirectory = t.TempDir()
	single := testsupport.RequireValue(ledger.Open(ledger.Config{DataDirectory: server.DataDirectory, Address: server.Address, Peers: []string{server.Address}}))
	testsupport.RequireNoError(t, single.Close())
	cluster.StartServer(0)
	requireVerdicts(t, cluster, 0, 10)
}
