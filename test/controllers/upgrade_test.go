package controllers_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/controllertest"
)

const idleAutoscaler = `#!/usr/bin/env python3
import json, sys
for line in sys.stdin:
    batch = json.loads(line)
    print(json.dumps({"id": batch["id"], "decisions": [{} for _ in batch["autoscaler"]]}), flush=True)
`

// writeUpgrade writes the change with that name, which replaces the autoscaler.
func writeUpgrade(t *testing.T, fleet, name string, executable []byte) {
	writeFile(t, filepath.Join(fleet, "changes", name), executable)
	change := fmt.Appendf(nil, "{name: %s, services: all, controllers: {autoscaler: {executable: ./%[1]s, codec: json}}}", name)
	writeFile(t, filepath.Join(fleet, "changes", name+".yaml"), change)
}

// requireOutput runs a command, which must print expected.
func requireOutput(t *testing.T, cluster *localcluster.Cluster, expected string, arguments ...string) {
	t.Helper()
	if output := clustertest.RunCommand(t, cluster, arguments...); !strings.Contains(output.Stdout+output.Stderr, expected) {
		t.Fatalf("twin %v gave %+v; expected %q", arguments, output, expected)
	}
}

// rehearseUpgrade returns the ID of a passed rehearsal, which it approves because the recording is stale.
func rehearseUpgrade(t *testing.T, cluster *localcluster.Cluster, executable []byte) string {
	fleet := createFleet(t, nil, "")
	writeUpgrade(t, fleet, "next", executable)
	id := rehearseChange(t, cluster, fleet, "next", 0).ID
	clustertest.RunJSON[any](t, cluster, 0, "approve", id, "--reason", "test")
	return id
}

func TestUpgradeIsCommittedWithoutAStageAndCanBeReverted(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1})
	executable := controllertest.GetExecutable(t, controllertest.Stock)
	rehearsalID := rehearseUpgrade(t, cluster, executable)
	requireOutput(t, cluster, "all services: controllers.autoscaler stock -> executable ", "rehearsal", "show", rehearsalID)

	id := clustertest.RunJSON[api.Rollout](t, cluster, 0, "rollout", "start", rehearsalID).ID
	testsupport.AssertEqual(t, "stages", clustertest.RunJSON[api.Rollout](t, cluster, 0, "rollout", "wait", id).StageCount, 0)
	requireOutput(t, cluster, `from "stock" to "executable `, "rollout", "show", id)
	requireOutput(t, cluster, "executable: ./next", "config", "export")

	later := createFleet(t, executable, "autoscaler: {executable: ./custom}")
	replaced := clustertest.RunJSON[api.Snapshot](t, cluster, 0, "snapshot", "create", later).ReplacedControllers
	testsupport.AssertEqual(t, "controllers that a later recording replaces", replaced, nil)
	requireOutput(t, cluster, "executable: ./next", "config", "export")

	clustertest.RunJSON[any](t, cluster, 0, "rollout", "revert", id)
	requireOutput(t, cluster, "reverted (reverse)", "rollout", "wait", id)
	requireOutput(t, cluster, "executable: ./custom", "config", "export")

	later = createFleet(t, []byte(idleAutoscaler), "autoscaler: {executable: ./custom, codec: json}")
	requireOutput(t, cluster, "replaces the autoscaler", "snapshot", "create", later)
}

func TestGateRefusesAnUpgradeThatWasQuarantinedAfterItPassed(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1})
	// The script's first argument selects the behavior.
	executable := controllertest.GetExecutable(t, "${1:-"+controllertest.Stock+"}")
	rehearsalID := rehearseUpgrade(t, cluster, executable)
	fleet := createFleet(t, executable, "autoscaler: {executable: ./custom, args: ["+string(controllertest.ReadsClock)+"]}")
	rehearseChange(t, cluster, fleet, "safe", exitNoAnswer, "--scenario", "no-fault")
	// The latest recording pins no quarantined executable.
	clustertest.RunJSON[any](t, cluster, 0, "snapshot", "create",
		createFleet(t, controllertest.GetExecutable(t, controllertest.Stock), "repair: {executable: ./custom}"))
	requireOutput(t, cluster, "of the change is quarantined", "rollout", "start", rehearsalID)
	fleet = createFleet(t, nil, "")
	writeUpgrade(t, fleet, "next", executable)
	testsupport.AssertEqual(t, "later rehearsal", rehearseChange(t, cluster, fleet, "next", exitNoAnswer).Status, "incomplete")
}

func TestUpgradeToAnAutoscalerThatNeverScalesFails(t *testing.T) {
	t.Parallel()
	fleet := createFleet(t, nil, "")
	writeUpgrade(t, fleet, "idle", []byte(idleAutoscaler))
	writeUpgrade(t, fleet, "stock", controllertest.GetExecutable(t, controllertest.Stock))
	cluster := clustertest.Start(t, localcluster.Options{})
	for _, target := range []*localcluster.Cluster{nil, cluster} {
		rehearseChange(t, target, fleet, "idle", 1)
		rehearseChange(t, target, fleet, "stock", 0)
	}

	token := testsupport.RequireValue(cluster.Client.CreateToken(t.Context(), "ci", api.RoleProposer))
	request := api.RehearsalRequest{ChangeFile: &api.SourceFile{Text: string(readFile(t, filepath.Join(fleet, "changes", "stock.yaml")))}}
	if _, err := cluster.Client.WithToken(token.Token).SubmitRehearsal(t.Context(), request); !api.HasCode(err, api.CodeForbidden) {
		t.Errorf("a proposer's upgrade has the error %v; expected %s", err, api.CodeForbidden)
	}
}

func TestSnapshotThatReplacesAControllerIsReported(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1})
	first := clustertest.RunJSON[api.Snapshot](t, cluster, 0, "snapshot", "create", createFleet(t, nil, ""))
	testsupport.AssertEqual(t, "replaced in the first snapshot", first.ReplacedControllers, nil)
	fleet := createFleet(t, []byte(idleAutoscaler), "autoscaler: {executable: ./custom, codec: json}")
	for expected, output := range map[string]clustertest.Output{
		"replaces the autoscaler": clustertest.RunCommand(t, cluster, "snapshot", "create", fleet),
		"controller executables":  clustertest.RunCommand(t, cluster, "history"),
	} {
		if !strings.Contains(output.Stdout, expected) {
			t.Errorf("output %+v does not contain %q", output, expected)
		}
	}
}
