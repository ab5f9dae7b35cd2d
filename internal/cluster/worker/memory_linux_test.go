package worker

import (
	"fmt"
	"os"
	"strings"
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
