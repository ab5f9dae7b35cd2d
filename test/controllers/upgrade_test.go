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

func TestUpgradeToAnAutoscalerThatNeverScalesFails(t *testing.T) {
	t.Parallel()
	fleet := createFleet(t, nil, "")
	for name, executable := range map[string][]byte{"idle": []byte(idleAutoscaler), "stock": controllertest.GetExecutable(t, controllertest.Stock)} {
		writeFile(t, filepath.Join(fleet, "changes", name), executable)
		change := fmt.Appendf(nil, "{name: %s, services: all, controllers: {autoscaler: {executable: ./%[1]s, codec: json}}}", name)
		writeFile(t, filepath.Join(fleet, "changes", name+".yaml"), change)
	}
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
