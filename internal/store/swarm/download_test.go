package swarm

import (
	"context"
	"errors"
	"io/fs"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	testMachineCount, testChunkCount = 64, 200
	// A machine sends a chunk in sendDuration, and the client uploads one in uploadDuration.
	sendDuration, uploadDuration = 40 * time.Millisecond, 20 * time.Millisecond
	// requestTimeout is how long a server waits for a chunk, and a machine for a failed peer.
	requestTimeout = 2 * time.Second
	// idealDuration is the time in which a machine sends every chunk once.
	idealDuration = testChunkCount * sendDuration
)

// runInVirtualTime uses one thread under the race detector. In Go 1.26 the timers of a synctest bubble share one
// context of that detector, which crashes if two threads fire them at once.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	if hasRaceDetector {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}

// testMachine is a worker in virtual time.
type testMachine struct {
	sendDuration time.Duration
	// lifetime is the time after which the machine fails silently.
	lifetime time.Duration
	// unreachableDuration is the time before it first answers.
	unreachableDuration time.Duration
	isIdle, isCorrupt   bool

	// uplink holds an element while the machine sends a chunk.
	uplink    chan struct{}
	inventory atomic.Pointer[twinv1.ChunkInventory]
	received  [testChunkCount]atomic.Int32
	err       error
}

type testCluster struct {
	machines       map[string]*testMachine
	uploadDuration time.Duration
	// uploadedCount is the number of chunks after which the client abandons its upload.
	uploadedCount    int
	startTime        time.Time
	serverChunkCount atomic.Int64
}

// newTestCluster passes every tenth machine to configure.
func newTestCluster(configure func(*testMachine)) *testCluster {
	c := &testCluster{machines: map[string]*testMachine{}, uploadDuration: uploadDuration, uploadedCount: testChunkCount, startTime: time.Now()}
	for index, address := range listAddresses(testMachineCount) {
		c.machines[address] = &testMachine{sendDuration: sendDuration, lifetime: time.Hour, uplink: make(chan struct{}, 1)}
		if index%10 == 0 {
			configure(c.machines[address])
		}
	}
	return c
}

func (c *testCluster) fetchInventory(_ context.Context, address string) (*twinv1.ChunkInventory, error) {
	if elapsed := time.Since(c.startTime); elapsed >= c.machines[address].lifetime || elapsed < c.machines[address].unreachableDuration {
		time.Sleep(requestTimeout)
		return nil, errors.New("the peer does not answer")
	}
	return c.machines[address].inventory.Load(), nil
}

func (c *testCluster) fetchChunk(ctx context.Context, address string, chunkIndex int) error {
	if address == "" {
		delay := time.Duration(chunkIndex)*c.uploadDuration - time.Since(c.startTime)
		if delay > requestTimeout || chunkIndex >= c.uploadedCount {
			time.Sleep(requestTimeout)
			return fs.ErrNotExist
		}
		time.Sleep(delay)
		c.serverChunkCount.Add(1)
		return nil
	}
	source := c.machines[address]
	if source.isCorrupt || source.received[chunkIndex].Load() == 0 {
		return errors.New("the chunk has another digest")
	}
	source.uplink <- struct{}{}
	time.Sleep(source.sendDuration)
	<-source.uplink
	_, err := c.fetchInventory(ctx, address)
	return err
}

// runDownloads returns the time until the last download has ended.
func (c *testCluster) runDownloads(t *testing.T) time.Duration {
	mesh := NewMesh(listAddresses(testMachineCount))
	var downloads sync.WaitGroup
	for address, machine := range c.machines {
		if machine.isIdle {
			continue
		}
		download := Download{
			Sources: mesh.GetSources(address), IsHeld: make([]bool, testChunkCount), FetchInventory: c.fetchInventory,
			PublishBitmap: func(bitmap []byte) {
				machine.inventory.Store(&twinv1.ChunkInventory{Bitmap: bitmap, Downloading: true})
			},
			FetchChunk: func(ctx context.Context, address string, chunkIndex int) (err error) {
				if err = c.fetchChunk(ctx, address, chunkIndex); err == nil {
					machine.received[chunkIndex].Add(1)
				}
				return err
			},
		}
		downloads.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), machine.lifetime)
			defer cancel()
			machine.err = download.Run(ctx)
			machine.inventory.Store(&twinv1.ChunkInventory{Bitmap: machine.inventory.Load().GetBitmap()})
		})
	}
	downloads.Wait()
	defer time.Sleep(time.Minute) // Lets the abandoned requests end.
	return time.Since(c.startTime)
}

// checkDistribution requires each live machine to receive each chunk once. The duration is virtual.
func (c *testCluster) checkDistribution(t *testing.T, maxDuration time.Duration, maxServerCopyCount float64) {
	t.Helper()
	duration := c.runDownloads(t)
	copyCount := float64(c.serverChunkCount.Load()) / testChunkCount
	t.Logf("%v, %.1f copies from the servers", duration, copyCount)
	if duration > maxDuration || copyCount > maxServerCopyCount {
		t.Errorf("expected at most %v and %v copies", maxDuration, maxServerCopyCount)
	}
	for address, machine := range c.machines {
		for index := 0; index < testChunkCount && !machine.isIdle && machine.lifetime > duration; index++ {
			if count := machine.received[index].Load(); count != 1 || machine.err != nil {
				t.Fatalf("%s received chunk %d %d times; error: %v", address, index, count, machine.err)
			}
		}
	}
}

func TestFaultyMachinesHardlyDelayTheOthers(t *testing.T) {
	for name, configure := range map[string]func(*testMachine){
		"no fault":            func(*testMachine) {},
		"slow":                func(m *testMachine) { m.sendDuration *= 4 },
		"failed at the start": func(m *testMachine) { m.lifetime = 0 },
		"failed midway":       func(m *testMachine) { m.lifetime = idealDuration / 3 },
		"not loading":         func(m *testMachine) { m.isIdle = true },
		"corrupt":             func(m *testMachine) { m.isCorrupt = true },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) { newTestCluster(configure).checkDistribution(t, idealDuration*3/2, maxSeedCount+1) })
		})
	}
}

func TestFewLoadingMachinesReplaceTheMissingSeeds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(func(*testMachine) {})
		for index, address := range listAddresses(testMachineCount) {
			cluster.machines[address].isIdle = index%2 != 0
		}
		cluster.checkDistribution(t, 2*idealDuration, 2*maxSeedCount)
	})
}

func TestPeersAreUsedOnceTheyAreReachable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(func(*testMachine) {})
		for _, machine := range cluster.machines {
			machine.unreachableDuration = time.Second
		}
		cluster.uploadDuration = 100 * time.Millisecond
		cluster.checkDistribution(t, testChunkCount*cluster.uploadDuration+requestTimeout, testMachineCount/3)
	})
}

func TestDownloadsFollowASlowUpload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(func(*testMachine) {})
		cluster.uploadDuration = 200 * time.Millisecond
		cluster.checkDistribution(t, testChunkCount*cluster.uploadDuration+requestTimeout, 2*maxSeedCount)
	})
}

func TestDownloadsEndAfterAnAbandonedUpload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(func(*testMachine) {})
		cluster.uploadedCount = testChunkCount - 1
		if duration := cluster.runDownloads(t); duration > 2*idealDuration {
			t.Errorf("the downloads ended after %v", duration)
		}
		for address, machine := range cluster.machines {
			if !errors.Is(machine.err, fs.ErrNotExist) {
				t.Errorf("%s ended with %v; expected the servers' error", address, machine.err)
			}
		}
	})
}

// A partition's source is its coordinator, and a restarted coordinator's source is its gateway.
func TestWorkersThatAreEachOthersOnlySourceFinish(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		inventories := map[string]*atomic.Pointer[twinv1.ChunkInventory]{"host:1": {}, "host:2": {}}
		var downloads sync.WaitGroup
		for address, sources := range map[string]*twinv1.ChunkSources{
			"host:1": {Addresses: []string{"host:2"}},
			"host:2": NewMesh([]string{"host:1", "host:2"}).GetSources("host:2"),
		} {
			download := Download{
				Sources: sources, IsHeld: make([]bool, 10),
				FetchInventory: func(_ context.Context, peer string) (*twinv1.ChunkInventory, error) {
					return inventories[peer].Load(), nil
				},
				FetchChunk: func(context.Context, string, int) error { return nil },
				PublishBitmap: func(bitmap []byte) {
					inventories[address].Store(&twinv1.ChunkInventory{Bitmap: bitmap, Downloading: true})
				},
			}
			downloads.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				if err := download.Run(ctx); err != nil {
					t.Errorf("%s: %v", address, err)
				}
			})
		}
		downloads.Wait()
	})
}

func TestPeerThatHoldsItsRequestsIsReplaced(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		startTime := time.Now()
		download := Download{
			Sources: &twinv1.ChunkSources{Addresses: []string{"slow"}, MachineIndex: 1, MachineCount: 2}, IsHeld: make([]bool, 8), PublishBitmap: func([]byte) {},
			FetchInventory: func(context.Context, string) (*twinv1.ChunkInventory, error) {
				return &twinv1.ChunkInventory{Bitmap: []byte{0xff}}, nil
			},
			FetchChunk: func(ctx context.Context, address string, _ int) error {
				if address == "" {
					return nil
				}
				ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
				defer cancel()
				<-ctx.Done()
				return context.Cause(ctx)
			},
		}
		if err := download.Run(t.Context()); err != nil || time.Since(startTime) > 10*time.Second {
			t.Errorf("the download took %v of virtual time, with error %v", time.Since(startTime), err)
		}
	})
}
