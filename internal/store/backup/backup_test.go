package backup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/store/backup"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

var verdict = ledger.Verdict{
	Key: ledger.VerdictKey{Change: "change", Snapshot: "snapshot", Scenario: "scenario"}, Result: ledger.ResultFail, Canonical: []byte("{}"),
}

// createArchive starts a cluster with one verdict and one snapshot, and backs it up.
func createArchive(t testing.TB, serverCount int) (cluster *ledgertest.Cluster, digests []string, archive []byte) {
	cluster = ledgertest.Start(t, serverCount)
	ctx, source := ledgertest.NewContext(t), cluster.Servers[serverCount-1]
	digests = cluster.Servers[0].AddSnapshot(t, "snapshot", "first chunk", "second chunk")
	_, err := ledgertest.SaveVerdict(ctx, cluster.Servers[0].Ledger, verdict)
	testsupport.RequireNoError(t, err)
	var output bytes.Buffer
	testsupport.RequireNoError(t, backup.Write(ctx, &output, source.Ledger, source.Blobs))
	return cluster, digests, output.Bytes()
}

func writeArchive(t *testing.T, archive []byte) string {
	path := filepath.Join(t.TempDir(), "backup.zip")
	testsupport.RequireNoError(t, os.WriteFile(path, archive, 0o600))
	return path
}

func TestRestoreOnMajorityOfLargerCluster(t *testing.T) {
	t.Parallel()
	_, digests, archive := createArchive(t, 3)
	path, restored := writeArchive(t, archive), ledgertest.New(t, 5)
	for index, server := range restored.Servers {
		if index < 3 {
			if summary, err := backup.Restore(path, server.DataDirectory); err != nil || summary.ChunkCount != 2 {
				t.Fatalf("Restore = %+v, %v; expected two chunks", summary, err)
			}
		}
		restored.StartServer(index)
	}
	for index, server := range restored.Servers {
		testsupport.RequireNoError(t, server.Blobs.Reconcile(ledgertest.NewContext(t), server.Ledger, false))
		restored.Read(index, func(view *ledger.View) {
			saved, _ := view.GetVerdict(verdict.Key)
			_, authenticated := view.AuthenticateToken(ledgertest.OperatorSecret)
			if saved.Result != verdict.Result || !authenticated || server.CountChunks(digests) != 2 {
				t.Errorf("server %d: verdict %+v, authenticated %t, %d chunks", index, saved, authenticated, server.CountChunks(digests))
			}
		})
	}
}

func TestRestoredReplicaDoesNotJoinOriginalCluster(t *testing.T) {
	t.Parallel()
	cluster, _, archive := createArchive(t, 3)
	path, server := writeArchive(t, archive), cluster.Servers[0]
	_, err := backup.Restore(path, server.DataDirectory)
	testsupport.RequireError(t, err, ledger.ErrAlreadyBootstrapped)
	cluster.StopServer(0)
	testsupport.RequireNoError(t, os.RemoveAll(server.DataDirectory))
	_, err = backup.Restore(path, server.DataDirectory)
	testsupport.RequireNoError(t, err)
	cluster.StartServer(0)
	testsupport.WaitUntil(t, "the replica reports the conflict", func() bool {
		return strings.Contains(server.Ledger.GetStatus().WaitingFor, "belongs to another cluster")
	})
}

func TestDamagedArchiveRestoresNothing(t *testing.T) {
	t.Parallel()
	_, _, archive := createArchive(t, 1)
	damagedState := bytes.Clone(archive)
	damagedState[100] ^= 1
	for _, damaged := range [][]byte{nil, archive[:len(archive)-1], damagedState, bytes.Replace(archive, []byte("first"), []byte("third"), 1)} {
		directory := t.TempDir()
		_, err := backup.Restore(writeArchive(t, damaged), directory)
		testsupport.RequireError(t, err, backup.ErrInvalidArchive)
		testsupport.RequireNoError(t, ledger.CheckNotBootstrapped(directory))
	}
}

func TestReplicasWithDifferentOperatorTokensFormNoCluster(t *testing.T) {
	t.Parallel()
	_, _, archive := createArchive(t, 1)
	path, restored, secret := writeArchive(t, archive), ledgertest.New(t, 3), ledger.NewTokenSecret()
	for index, secrets := range [][]string{{secret}, {secret}, nil} {
		testsupport.RequireValue(backup.Restore(path, restored.Servers[index].DataDirectory, secrets...))
		restored.StartServer(index)
	}
	testsupport.WaitUntil(t, "the replica reports the conflict", func() bool {
		return strings.Contains(restored.Servers[2].Ledger.GetStatus().WaitingFor, "belongs to another cluster")
	})
}
