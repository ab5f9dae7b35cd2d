package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

// faultyDisk is an in-memory disk that can report low free space, or fail or stall writes to the WAL.
type faultyDisk struct {
	vfs.FS
	memory                        *vfs.MemFS
	lowSpace, failsWAL, stallsWAL atomic.Bool
}

func newFaultyDisk(memory *vfs.MemFS) *faultyDisk {
	disk := &faultyDisk{memory: memory}
	disk.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for disk.stallsWAL.Load() && strings.HasSuffix(operation.Path, ".log") {
			time.Sleep(tickInterval)
		}
		if disk.failsWAL.Load() && strings.HasSuffix(operation.Path, ".log") {
			return syscall.ENOSPC
		}
		return nil
	}))
	return disk
}

func (d *faultyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.lowSpace.Load() {
		return vfs.DiskUsage{AvailBytes: minFreeBytes - 1}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

// nodeCluster is three nodes on faulty disks. It implements http.RoundTripper for them.
type nodeCluster struct {
	t     *testing.T
	ctx   context.Context
	disks [3]*faultyDisk
	nodes [3]atomic.Pointer[Node]
}

var nodeAddresses = []string{"replica-0", "replica-1", "replica-2"}

func (c *nodeCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	node := c.nodes[slices.Index(nodeAddresses, request.URL.Host)].Load()
	if node == nil {
		return nil, syscall.ECONNREFUSED
	}
	recorder := httptest.NewRecorder()
	node.Handler().ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func startNodeCluster(t *testing.T) *nodeCluster {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &nodeCluster{t: t, ctx: ctx}
	for index := range c.nodes {
		memory := vfs.NewCrashableMem()
		if err := storage.Create(storage.Options{Directory: "/ledger", FS: memory}, storage.ClusterID{1}, func(*storage.Batch) error { return nil }); err != nil {
			t.Fatal(err)
		}
		c.startNode(index, memory)
	}
	for index := range c.nodes {
		c.commitCommands(index, 1, 1)
	}
	return c
}

func (c *nodeCluster) startNode(index int, memory *vfs.MemFS) {
	c.disks[index] = newFaultyDisk(memory)
	node, err := Start(Config{
		Storage: storage.Options{Directory: "/ledger", FS: c.disks[index], RetainedLogBytes: 200},
		Peers:   nodeAddresses, Index: index, Client: &http.Client{Transport: c}, Logger: slog.New(slog.DiscardHandler), Apply: applyNumbering,
	})
	if err != nil {
		c.t.Fatal(err)
	}
	c.nodes[index].Store(node)
	c.t.Cleanup(func() {
		if err := node.Close(); err != nil && !errors.Is(err, storage.ErrWriteFailed) {
			c.t.Error(err)
		}
	})
}

// commitCommands commits the commands first to last through one node, and checks their numbers.
func (c *nodeCluster) commitCommands(index, first, last int) {
	c.t.Helper()
	for number := first; number <= last; number++ {
		result, err := c.nodes[index].Load().Propose(c.ctx, fmt.Append(nil, "command-", number))
		if err != nil || string(result) != strconv.Itoa(number) {
			c.t.Fatalf("command %d through replica %d = %q, %v", number, index, result, err)
		}
	}
}

func TestFullDiskSuspendsReplicaUntilSpaceIsFree(t *testing.T) {
	c := startNodeCluster(t)
	node := c.nodes[0].Load()
	changed, unsubscribe := node.Subscribe(nil)
	defer unsubscribe()
	c.disks[0].lowSpace.Store(true)
	for node.GetStatus().State != StateDiskFull {
		select {
		case <-changed:
		case <-c.ctx.Done():
			t.Fatalf("status = %+v, expected state %s", node.GetStatus(), StateDiskFull)
		}
	}
	lastIndex := node.GetStatus().LastIndex
	c.commitCommands(1, 2, 100) // The log is compacted, so replica 0 needs a state transfer.
	if err := node.ReadLocal(func(*storage.Reader) error { return nil }); !errors.Is(err, ErrUnavailable) || node.GetStatus().LastIndex != lastIndex {
		t.Errorf("the suspended replica has status %+v and read error %v", node.GetStatus(), err)
	}
	c.disks[0].lowSpace.Store(false)
	c.commitCommands(0, 101, 101)
}

func TestFailedWriteStopsReplica(t *testing.T) {
	c := startNodeCluster(t)
	node := c.nodes[0].Load()
	c.disks[0].failsWAL.Store(true)
	if _, err := node.Propose(c.ctx, []byte("command-2")); !errors.Is(err, ErrUnavailable) || !errors.Is(node.Err(), storage.ErrWriteFailed) {
		t.Fatalf("Propose error = %v, node error = %v; expected a failed write", err, node.Err())
	}
	c.commitCommands(1, 2, 5)
	c.startNode(0, c.disks[0].memory.CrashClone(vfs.CrashCloneCfg{}))
	c.commitCommands(0, 6, 6)
}

func encodeBatch(t testing.TB, m message) []byte {
	data, err := encodeMessage(m)
	if err != nil {
		t.Fatal(err)
	}
	return protowire.AppendBytes(nil, data)
}

func newSampleMessage() message {
	return message{
		header:  header{Version: wireVersion, Kind: kindRaft, From: 1, ReplicaCount: 3},
		bootIDs: make([]storage.BootID, 3),
		payload: &raftpb.Message{Entries: []*raftpb.Entry{{Data: []byte("command")}}},
	}
}

func TestMessageForAnotherPeerListIsRejected(t *testing.T) {
	for _, receiver := range []struct{ index, replicaCount int }{{2, 3}, {0, 5}} {
		if _, err := decodeBatch(encodeBatch(t, newSampleMessage()), receiver.index, receiver.replicaCount); err == nil {
			t.Errorf("receiver %+v accepted a message for replica 0 of 3", receiver)
		}
	}
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add(encodeBatch(f, newSampleMessage()))
	f.Fuzz(func(t *testing.T, batch []byte) {
		messages, _ := decodeBatch(batch, 0, 3)
		for _, m := range messages {
			decoded, err := decodeBatch(encodeBatch(t, m), 0, 3)
			if err != nil || decoded[0].header != m.header || !slices.Equal(decoded[0].bootIDs, m.bootIDs) || !proto.Equal(decoded[0].payload, m.payload) {
				t.Errorf("round trip of %+v = %+v, %v", m, decoded, err)
			}
		}
	})
}

func TestLeaderWithAStalledDiskStopsReportingItselfAsLeader(t *testing.T) {
	c := startNodeCluster(t)
	leader := 0
	testsupport.WaitUntil(t, "a leader exists", func() bool {
		leader = (leader + 1) % len(c.nodes)
		return c.nodes[leader].Load().GetStatus().IsLeader()
	})
	c.disks[leader].stallsWAL.Store(true)
	defer c.disks[leader].stallsWAL.Store(false)
	c.commitCommands((leader+1)%len(c.nodes), 2, 2)
	stalled := c.nodes[leader].Load()
	testsupport.WaitUntil(t, "the stall is published", func() bool { return stalled.GetStatus().State == StateStalled })
	testsupport.RequireError(t, stalled.WaitForReadIndex(c.ctx), ErrUnavailable)
	c.disks[leader].stallsWAL.Store(false)
	testsupport.WaitUntil(t, "the stall ends", func() bool { return stalled.GetStatus().State != StateStalled })
	c.commitCommands(leader, 3, 3)
}
