package worker

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestResidentMemoryStaysWithinASmallLimit(t *testing.T) {
	t.Parallel()
	const limitMiB = 16
	cluster := clustertest.Start(t, localcluster.Options{
		ServerCount: 1, WorkerCount: 1, ExtraArguments: map[pki.Role][]string{pki.RoleWorker: {"--memory-mib", fmt.Sprint(limitMiB)}},
	})
	testsupport.RequireValue(cluster.Client.UploadSnapshot(t.Context(), newTestInput(t).snapshot))
	testsupport.WaitUntil(t, "the worker has loaded the snapshot", func() bool {
		status, err := cluster.Client.GetStatus(t.Context())
		return err == nil && len(status.Workers) == 1 && len(status.Workers[0].Snapshots) > 0
	})
	status := testsupport.RequireValue(os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.ListProcesses(pki.RoleWorker)[0].PID)))
	_, peakField, _ := strings.Cut(string(status), "VmHWM:")
	var peakKiB int
	testsupport.RequireValue(fmt.Sscan(peakField, &peakKiB))
	knownbug.Expect(t, "worker-memory-limit-is-not-a-hard-bound", peakKiB > limitMiB<<10, fmt.Sprintf("%d MiB were resident under a limit of %d", peakKiB>>10, limitMiB))
}

// The test is not parallel, because the heap of other tests would raise the collector's limit.
func TestCollectorLeavesRoomForTheExecutable(t *testing.T) {
	const limitBytes = 400 << 20
	var runtimeLimitBytes atomic.Int64
	runtime.GC()
	mappedBytes := readMappedBytes()
	startLeader(t).startWorker(func(config *Config) {
		config.MemoryLimitBytes, config.SetRuntimeLimit = limitBytes, runtimeLimitBytes.Swap
	})
	testsupport.WaitUntil(t, "the collector has a limit", func() bool { return runtimeLimitBytes.Load() > 0 })
	if mappedBytes == 0 || runtimeLimitBytes.Load() > limitBytes-mappedBytes-overshootBytes {
		t.Errorf("the collector's limit is %d bytes, beside %d mapped ones", runtimeLimitBytes.Load(), mappedBytes)
	}
}
