package controllers_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestChangeThatHangsAControllerFailsNoOtherChange(t *testing.T) {
	t.Parallel()
	script := strings.Replace(idleAutoscaler, "    batch =", `    if '"max_hosts":7777' in line: sys.stdin.read()`+"\n    batch =", 1)
	fleet := createFleet(t, []byte(script), "autoscaler: {executable: ./custom, codec: json}")
	otherPath := filepath.Join(fleet, "changes", "other.yaml")
	writeFile(t, filepath.Join(fleet, "changes", "hanging.yaml"), []byte("{services: all, set: {autoscaler.max_hosts: 7777}}"))
	writeFile(t, otherPath, []byte("{services: all, set: {autoscaler.max_hosts: 5555}}"))
	cluster := clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1})
	rehearseChange(t, cluster, fleet, "hanging", exitNoAnswer, "--scenario", "no-fault")
	requireOutput(t, cluster, "1 of 1 scenarios passed", "rehearse", otherPath, "--scenario", "no-fault")
}

func TestHangOfAControlIsNotAwaitedForEachChange(t *testing.T) {
	t.Parallel()
	script := strings.Replace(idleAutoscaler, "    batch =", `    if '"max_hosts"' in line: sys.stdin.read()`+"\n    batch =", 1)
	fleet := createFleet(t, []byte(script), "autoscaler: {executable: ./custom, codec: json}")
	otherPath := filepath.Join(fleet, "changes", "other.yaml")
	writeFile(t, otherPath, []byte("{services: all, set: {autoscaler.max_hosts: 5555}}"))
	cluster := clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1})
	// The timeout is shortened after two changes have hung.
	writeFile(t, filepath.Join(fleet, "changes", "second.yaml"), []byte("{services: all, set: {autoscaler.max_hosts: 6666}}"))
	rehearseChange(t, cluster, fleet, "crash", exitNoAnswer, "--scenario", "no-fault")
	clustertest.RunJSON[struct{}](t, cluster, exitNoAnswer, "rehearse", filepath.Join(fleet, "changes", "second.yaml"), "--scenario", "no-fault")
	// Two more hangs would take 20 s.
	output := clustertest.RunCommand(t, cluster, "rehearse", otherPath, "--scenario", "no-fault", "--timeout", "19s")
	if !strings.Contains(output.Stdout+output.Stderr, "no json response") {
		t.Errorf("the output is %+v; expected the hang as the cause", output)
	}
}
