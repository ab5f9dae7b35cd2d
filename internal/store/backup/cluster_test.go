package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/store/backup"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

// The backup reads every chunk, so it also shows that the snapshot survived the wipes.
func TestProcessesSurviveWipesAndTotalLoss(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	servers, directory := cluster.ListProcesses(pki.RoleServer), t.TempDir()
	fleet, path := filepath.Join(directory, "fleet"), filepath.Join(directory, "backup.zip")
	clustertest.RunJSON[any](t, cluster, 0, "fleet", "generate", "--hosts", "400", "--services", "30", "--calls", "120", "--out", fleet)
	clustertest.RunJSON[any](t, cluster, 0, "snapshot", "create", fleet)
	rehearse := []string{"rehearse", filepath.Join(fleet, "changes", "safe.yaml"), "--scenario", "no-fault"}
	original := clustertest.RunJSON[api.Rehearsal](t, cluster, 0, rehearse...)

	for _, server := range servers {
		server.Kill()
		testsupport.RequireNoError(t, os.RemoveAll(server.DataDirectory))
		testsupport.RequireNoError(t, server.Start())
		testsupport.RequireNoError(t, cluster.WaitUntilReady(ledgertest.NewContext(t)))
	}
	created := clustertest.RunJSON[backup.Summary](t, cluster, 0, "backup", "create", path)
	clustertest.RunJSON[any](t, nil, 0, "backup", "verify", path)
	clustertest.RunJSON[any](t, nil, 2, "backup", "verify", filepath.Join(fleet, "hosts.csv"))

	for _, server := range servers {
		server.Kill()
		restore := []string{"backup", "restore", path, "--data-dir", server.DataDirectory}
		clustertest.RunJSON[any](t, nil, 2, restore...)
		testsupport.RequireNoError(t, os.RemoveAll(server.DataDirectory))
		clustertest.RunJSON[any](t, nil, 0, restore...)
	}
	for _, server := range servers {
		testsupport.RequireNoError(t, server.Start())
	}
	testsupport.RequireNoError(t, cluster.WaitUntilReady(ledgertest.NewContext(t)))
	restored := clustertest.RunJSON[api.Rehearsal](t, cluster, 0, "rehearsal", "show", original.ID)
	if len(restored.Verdicts) != 1 || restored.Verdicts[0].TraceDigest != original.Verdicts[0].TraceDigest {
		t.Errorf("restored rehearsal = %+v, expected %+v", restored, original)
	}
	if second := clustertest.RunJSON[backup.Summary](t, cluster, 0, "backup", "create", path); second.ChunkBytes != created.ChunkBytes || created.ChunkCount == 0 {
		t.Errorf("backup of the restored cluster = %+v, expected the chunks of %+v", second, created)
	}
}
