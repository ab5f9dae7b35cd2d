package endtoend

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestReportsShowThePreviousValuesOfADiffWithoutSecrets(t *testing.T) {
	directory := t.TempDir()
	testsupport.RequireNoError(t, os.CopyFS(directory, os.DirFS("../../examples/incidents/dynamodb-2015")))
	config := "{keys: {license: {secret: true}}, services: {request-router: {mode: current}}}"
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, "fleet.yaml"), []byte(config), 0o600))
	cluster := clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1})
	clustertest.RunJSON[any](t, cluster, 0, "snapshot", "create", directory)
	policyPath := writeTemporaryFile(t, []byte("{max_snapshot_age: 87600h, scenarios: [{name: steady-state}]}"))
	clustertest.RunJSON[any](t, cluster, 0, "policy", "apply", policyPath)

	oldPath := writeTemporaryFile(t, []byte("{image: router-1, mode: outdated, license: old-license}"))
	newPath := writeTemporaryFile(t, []byte("{image: router-2, mode: next, license: new-license}"))
	change := clustertest.RunCommand(t, nil, "change", "diff", oldPath, newPath, "--service=request-router").Stdout
	changePath := writeTemporaryFile(t, []byte(change))
	id := clustertest.RunJSON[api.Rehearsal](t, cluster, 0, "rehearse", changePath).ID
	clustertest.RunJSON[any](t, cluster, 0, "approve", id, "--reason=the fleet states no settings")
	rolloutID := clustertest.RunJSON[api.Rollout](t, cluster, 0, "rollout", "start", id).ID
	for _, arguments := range [][]string{
		{"rehearsal", "show", id}, {"rollout", "show", rolloutID}, {"rehearse", changePath, "--local", directory, "--scenario=steady-state"},
	} {
		output := clustertest.RunCommand(t, cluster, arguments...).Stdout
		if !strings.Contains(output, "router-1") || strings.Contains(output, "outdated") || strings.Contains(output, "-license") {
			t.Errorf("twin %q prints %s: expected the old image, the current config's mode, and no license", arguments, output)
		}
	}
	input := testsupport.RequireValue(cluster.Client.GetRehearsalInput(t.Context(), id))
	testsupport.AssertEqual(t, "stored previous values", input.Change.Previous["request-router"], spec.Settings{"image": "router-1", "mode": "outdated"})
}
