// Package controllers_test rehearses with process controllers through the twin binary.
package controllers_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/controllertest"
)

const exitFailed, exitInvalidInput, exitNoAnswer = 1, 2, 3

const nondeterministic = "is nondeterministic"

func TestMain(m *testing.M) {
	controllertest.ServeIfChild()
	m.Run()
}

// createFleet generates a fleet directory in which ./custom is executable, and
// whose fleet.yaml has the given controllers mapping.
func createFleet(t *testing.T, executable []byte, controllersYAML string) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "fleet")
	clustertest.RunJSON[any](t, nil, 0, "fleet", "generate", "--hosts", "200", "--services", "20", "--calls", "60",
		"--seed", "1", "--end", "2026-01-05T18:00:00Z", "--out", directory)
	configPath := filepath.Join(directory, "fleet.yaml")
	writeFile(t, configPath, fmt.Appendf(readFile(t, configPath), "controllers: {%s}\n", controllersYAML))
	writeFile(t, filepath.Join(directory, "custom"), executable)
	writeFile(t, filepath.Join(directory, "changes", "crash.yaml"), []byte("name: crash\nservices: [checkout]\nset: {crash: always}\n"))
	return directory
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func writeFile(t *testing.T, path string, content []byte) {
	t.Helper()
	if err := os.WriteFile(path, content, 0o700); err != nil {
		t.Fatal(err)
	}
}

// rehearseChange rehearses on cluster, or locally if it is nil.
func rehearseChange(t *testing.T, cluster *localcluster.Cluster, fleet, change string, expectedExitCode int, flags ...string) api.Rehearsal {
	t.Helper()
	source := []string{"--local", fleet}
	if cluster != nil {
		source = []string{"--snapshot", clustertest.RunJSON[struct{ ID string }](t, cluster, 0, "snapshot", "create", fleet).ID}
		// Workers must use the pinned copy.
		writeFile(t, filepath.Join(fleet, "custom"), nil)
	}
	arguments := slices.Concat([]string{"rehearse", filepath.Join(fleet, "changes", change+".yaml")}, source, flags)
	return clustertest.RunJSON[api.Rehearsal](t, cluster, expectedExitCode, arguments...)
}

func TestVerdictsAreEqualLinkedOrAsProcesses(t *testing.T) {
	t.Parallel()
	flags := []string{"--partitions", "4", "--scenario", "no-fault", "--scenario", "rollback", "--scenario", "zone-loss-1"}
	expected := rehearseChange(t, nil, createFleet(t, nil, ""), "crash", exitFailed, flags...)
	fleet := createFleet(t, readFile(t, clustertest.BuildExecutable(t)),
		"autoscaler: {executable: ./custom, args: [controller, serve, autoscaler]}, repair: {executable: ./custom, args: [controller, serve, repair], codec: json}, "+
			"pusher: {executable: ./custom, args: [controller, serve, pusher]}")
	for _, cluster := range []*localcluster.Cluster{nil, clustertest.Start(t, localcluster.Options{})} {
		actual := rehearseChange(t, cluster, fleet, "crash", exitFailed, flags...)
		if len(actual.Verdicts) != 3 || !slices.EqualFunc(actual.Verdicts, expected.Verdicts, func(a, b api.Verdict) bool { return reflect.DeepEqual(a.Verdict, b.Verdict) }) {
			t.Errorf("rehearsal %s has verdicts %+v, expected %+v", actual.ID, actual.Verdicts, expected.Verdicts)
		}
	}
}

func TestPythonExamplePassesSafeChange(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	fleet := createFleet(t, readFile(t, "../../examples/controllers/step_autoscaler.py"), "autoscaler: {executable: ./custom, codec: json}")
	if result := rehearseChange(t, nil, fleet, "safe", 0, "--scenario", "zone-loss-1"); result.Status != api.StatusPass {
		t.Errorf("status is %s, expected pass", result.Status)
	}
}

func TestFaultyControllerIsNamedAndYieldsNoVerdict(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	for behavior, expected := range map[controllertest.Behavior]string{
		controllertest.ReadsClock:    nondeterministic,
		controllertest.UsesMapOrder:  nondeterministic,
		controllertest.HiddenState:   nondeterministic,
		controllertest.Crashes:       "injected crash",
		controllertest.Hangs:         "hangs",
		controllertest.PrintsGarbage: "wrote invalid output",
		controllertest.Panics:        "injected panic",
		controllertest.InvalidAction: "invalid action",
	} {
		for name, target := range map[string]*localcluster.Cluster{"local": nil, "cluster": cluster} {
			t.Run(name+"/"+string(behavior), func(t *testing.T) {
				t.Parallel()
				checkFaultyRehearsal(t, target, behavior, expected)
			})
		}
	}
}

func checkFaultyRehearsal(t *testing.T, cluster *localcluster.Cluster, behavior controllertest.Behavior, expected string) {
	t.Helper()
	fleet := createFleet(t, controllertest.GetExecutable(t, behavior), "autoscaler: {executable: ./custom}")
	result := rehearseChange(t, cluster, fleet, "safe", exitNoAnswer, "--scenario", "zone-loss-1", "--partitions", "4")
	if result.Status != api.StatusIncomplete || len(result.Verdicts) > 0 ||
		!strings.Contains(result.Error.Message, "autoscaler controller") || !strings.Contains(result.Error.Message, expected) {
		t.Fatalf("status %s, %d verdicts, error %v; expected an error containing %q", result.Status, len(result.Verdicts), result.Error, expected)
	}
	if cluster == nil {
		return
	}
	quarantines := clustertest.RunJSON[api.Status](t, cluster, 0, "status").Quarantines
	isQuarantined := slices.ContainsFunc(quarantines, func(quarantine api.Quarantine) bool {
		return strings.Contains(result.Error.Message, quarantine.ControllerDigest[:12])
	})
	if isQuarantined != (expected == nondeterministic) {
		t.Errorf("quarantined is %t after the error %v", isQuarantined, result.Error)
	}
}

func TestControllerCheckExitCodes(t *testing.T) {
	t.Parallel()
	for expected, command := range map[int][]string{
		0:                {clustertest.BuildExecutable(t), "controller", "serve", "pusher"},
		exitFailed:       controllertest.GetCommand(t, controllertest.ReadsClock),
		exitInvalidInput: {filepath.Join(t.TempDir(), "missing")},
	} {
		if output := clustertest.RunCommand(t, nil, append([]string{"controller", "check", "--"}, command...)...); output.ExitCode != expected {
			t.Errorf("check of %q gave %+v, expected exit code %d", command, output, expected)
		}
	}
}
