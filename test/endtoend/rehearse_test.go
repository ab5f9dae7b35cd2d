// Package endtoend drives the twin binary against clusters of real processes.
package endtoend

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// testFleet is a generated fleet directory.
type testFleet struct{ directory, safeChange, harmfulChange string }

func generateFleet(t *testing.T) testFleet {
	directory := filepath.Join(t.TempDir(), "fleet")
	clustertest.RunJSON[any](t, nil, 0, "fleet", "generate", "--hosts=400", "--services=30", "--calls=120",
		"--seed=1", "--end=2027-01-05T18:00:00Z", "--out", directory)
	return testFleet{directory, filepath.Join(directory, "changes/safe.yaml"), filepath.Join(directory, "changes/slow-start.yaml")}
}

func startClusterWithSnapshot(t *testing.T) (*localcluster.Cluster, testFleet) {
	cluster, fleet := clustertest.Start(t, localcluster.Options{}), generateFleet(t)
	clustertest.RunJSON[any](t, cluster, 0, "snapshot", "create", fleet.directory)
	return cluster, fleet
}

func TestSampleChangesGetSavedVerdictsThatSurviveARestart(t *testing.T) {
	cluster, fleet := startClusterWithSnapshot(t)
	safe := clustertest.RunJSON[api.Rehearsal](t, cluster, 0, "rehearse", fleet.safeChange)
	if len(safe.Verdicts) != 50 || len(safe.MissingRequired) > 0 || slices.ContainsFunc(safe.Verdicts, func(v api.Verdict) bool { return !v.Saved }) {
		t.Fatalf("expected 50 saved verdicts: %+v", safe)
	}
	harmful := clustertest.RunCommand(t, cluster, "rehearse", fleet.harmfulChange)
	if harmful.ExitCode != 1 || !strings.Contains(harmful.Stdout, "repair.restart -> autoscaler.scale_up -> pusher.push") {
		t.Errorf("expected exit code 1 and the controller loop: %+v", harmful)
	}
	cluster.Stop()
	reopened := clustertest.Start(t, localcluster.Options{DataDirectory: string(cluster.Directory)})
	if shown := clustertest.RunJSON[api.Rehearsal](t, reopened, 0, "rehearsal", "show", safe.ID); !reflect.DeepEqual(shown.Verdicts, safe.Verdicts) {
		t.Error("the verdicts changed across the restart")
	}
}

func TestRolloutStartWarnsOfMissingAgents(t *testing.T) {
	cluster, directory := clustertest.Start(t, localcluster.Options{WorkerCount: 1}), t.TempDir()
	clustertest.RunJSON[any](t, nil, 0, "fleet", "generate", "--hosts=60", "--out", directory)
	clustertest.RunJSON[any](t, cluster, 0, "snapshot", "create", directory)
	changePath := filepath.Join(directory, "unchanged.yaml")
	if err := os.WriteFile(changePath, []byte("{services: [catalog], set: {crash: never}}"), 0o600); err != nil {
		t.Fatal(err)
	}
	passed := clustertest.RunJSON[api.Rehearsal](t, cluster, 0, "rehearse", changePath)
	if started := clustertest.RunCommand(t, cluster, "rollout", "start", passed.ID); started.ExitCode != 0 || !strings.Contains(started.Stdout, "no agent is connected") {
		t.Errorf("expected exit code 0 and a warning: %+v", started)
	}
}

func TestVerdictsDoNotDependOnEngineOrPartitioning(t *testing.T) {
	cluster, fleet := startClusterWithSnapshot(t)
	rehearse := func(flags ...string) api.Rehearsal {
		arguments := []string{"rehearse", fleet.harmfulChange, "--scenario=zone-loss-1", "--scenario=changed-restart", "--scenario=rollback"}
		return clustertest.RunJSON[api.Rehearsal](t, cluster, 1, append(arguments, flags...)...)
	}
	expected := rehearse("--local="+fleet.directory, "--engine=sequential")
	for _, location := range []string{"--local=" + fleet.directory, "--priority=normal"} {
		var rollbackCount int64
		for _, execution := range []string{"--engine=sequential", "--partitions=1", "--partitions=4", "--partitions=16"} {
			for index, actual := range rehearse(location, execution, "--no-reuse").Verdicts {
				if !reflect.DeepEqual(actual.Verdict, expected.Verdicts[index].Verdict) {
					t.Errorf("%s %s: verdict = %+v; expected %+v", location, execution, actual.Verdict, expected.Verdicts[index].Verdict)
				}
				rollbackCount += actual.Stats.Rollbacks
			}
		}
		if rollbackCount == 0 {
			t.Errorf("%s: no run rolled back", location)
		}
	}
}

func TestExitCodesAndErrorDocuments(t *testing.T) {
	cluster, fleet := startClusterWithSnapshot(t)
	assertError := func(exitCode int, code api.ErrorCode, message string, arguments ...string) {
		t.Helper()
		failure := clustertest.RunJSON[api.ErrorDocument](t, cluster, exitCode, arguments...).Error
		if failure == nil || failure.Code != code || !strings.Contains(failure.Message, message) {
			t.Errorf("twin %q: error = %#v; expected code %s and %q", arguments, failure, code, message)
		}
	}
	mistyped := filepath.Join(t.TempDir(), "mistyped.yaml")
	if err := os.WriteFile(mistyped, []byte("services: [checkout]\nset: {startup_tme: 1s}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	assertError(2, api.CodeInvalidInput, "mistyped.yaml:2:", "rehearse", mistyped)
	assertError(2, api.CodeInvalidInput, `did you mean "startup_time"?`, "rehearse", mistyped, "--local", fleet.directory)
	assertError(2, api.CodeInvalidInput, "unknown flag", "rehearse", fleet.safeChange, "--fast")
	assertError(2, api.CodeInvalidInput, "unknown command", "snapshot", "make")
	assertError(3, api.CodeTimeout, "", "rehearse", fleet.safeChange, "--speed=1", "--timeout=1s")
	assertError(3, api.CodeTimeout, "", "rehearse", fleet.safeChange, "--speed=1", "--timeout=1s", "--local", fleet.directory)

	paced := clustertest.RunJSON[api.Rehearsal](t, cluster, 0, "rehearse", fleet.harmfulChange, "--speed=1", "--detach")
	assertError(3, api.CodeIncomplete, "still", "rehearsal", "show", paced.ID)
	clustertest.RunJSON[any](t, cluster, 0, "rehearsal", "cancel", paced.ID)
	assertError(3, api.CodeCanceled, "", "rehearsal", "wait", paced.ID)

	t.Setenv("TWIN_TOKEN", clustertest.RunJSON[api.Token](t, cluster, 0, "token", "create", "--name=dashboard", "--role=viewer").Token)
	assertError(4, api.CodeForbidden, "", "rehearse", fleet.safeChange)
}

func TestDemoRunsToCompletion(t *testing.T) {
	result := clustertest.RunJSON[struct {
		Safe, Harmful api.Rehearsal
		Rollout       api.Rollout
	}](t, nil, 0, "demo")
	if result.Safe.Status != api.StatusPass || result.Harmful.Status != api.StatusFail {
		t.Errorf("safe = %s, harmful = %s", result.Safe.Status, result.Harmful.Status)
	}
	if pushed := result.Rollout; pushed.Status != api.RolloutComplete || pushed.UpdatedHostCount != pushed.TargetHostCount {
		t.Errorf("rollout = %+v", pushed)
	}
}
