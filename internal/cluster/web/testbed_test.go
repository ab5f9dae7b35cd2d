package web

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/test/testbed"
	"github.com/kobaltline/twin/test/testbed/appserver"
	"github.com/kobaltline/twin/test/testsupport"
)

// startImportedFleet runs real application servers with real agents until the test ends. The cluster's
// snapshot is imported from their Prometheus.
func startImportedFleet(t *testing.T) *testbed.System {
	const recordingDuration, stepDuration = testbed.Duration(time.Minute), testbed.Duration(10 * time.Second)
	fleet := &testbed.Fleet{
		Defaults: testbed.Settings{"repair.probe_timeout": "9s", "request_timeout": "20s"},
		Services: []testbed.Service{
			{Name: "web", HostCount: 2, Utilization: 0.2, ExternalRate: 8, WorkShape: "narrow", Calls: []appserver.Call{{Callee: "api", Fraction: 1}}},
			{Name: "api", HostCount: 6, Utilization: 0.35, WorkShape: "narrow"},
		},
	}
	directory := testsupport.RequireValue(os.MkdirTemp("", "testbed")) // t.TempDir is too long for a socket's path.
	t.Cleanup(func() { testsupport.RequireNoError(t, os.RemoveAll(directory)) })
	tools := testsupport.RequireValue(testbed.BuildTools(t.Context(), t.TempDir()))
	system := testsupport.RequireValue(testbed.Start(t.Context(), testbed.Options{Tools: tools, Fleet: fleet, Directory: directory, Speed: 10}))
	t.Cleanup(system.Close)
	fleetDirectory := filepath.Join(directory, "fleet")
	testsupport.RequireValue(system.Record(t.Context(), recordingDuration, fleetDirectory))
	policy := map[string]any{
		"min_bake": "5s", "signals": system.GetSignals(), "scenarios": []any{map[string]any{"name": "no-fault", "change": "staged"}},
	}
	testsupport.RequireNoError(t, system.StartCluster(t.Context(), fleetDirectory, policy))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		var err error
		for err == nil && t.Context().Err() == nil {
			_, err = system.Run(t.Context(), stepDuration)
		}
		if t.Context().Err() == nil {
			t.Errorf("run the fleet: %v", err)
		}
	})
	return system
}

func TestRolloutPageExplainsARollbackOnAnImportedFleet(t *testing.T) {
	tab, system := openBrowser(t), startImportedFleet(t)
	changePath := filepath.Join(t.TempDir(), "change.yaml")
	testsupport.RequireNoError(t, testbed.WriteJSON(changePath, map[string]any{
		"name": "release", "services": []string{"api"}, "set": testbed.Settings{"version": appserver.VersionErrors, "crash_after": "700h"},
		"rollout": []any{map[string]any{"budget": 1, "bake": "8s"}},
	}))
	var rehearsal api.Rehearsal
	testsupport.RequireNoError(t, system.CallTwin(t.Context(), &rehearsal, "rehearse", changePath))
	var link client.SignInLink
	testsupport.RequireNoError(t, system.CallTwin(t.Context(), &link, "console"))
	tab.loadURL(link.URL)
	tab.clickText("release")
	tab.waitForText("[aria-label='What the answer rests on']", "The effect of some keys is unknown")
	tab.waitForText("[aria-label='What the answer rests on']", "api: crash_after: ") // No scenario of the policy exercises it.
	tab.checkAppearance("imported-rehearsal")
	tab.clickText("Approve")
	tab.enterText("dialog input", "the hosts are replaced weekly")
	tab.clickText("Confirm")
	tab.confirmAction("Start rollout")
	tab.waitForText(".page-header .badge", "reverted")
	tab.waitForText(".notice", "error rate")
	tab.waitForText("[aria-label=Measurements] tr:has(.error)", "error rate")
	tab.waitForText("[aria-label=History] tr", "revert finishedtwin")
	tab.checkAppearance("imported-rollout")
	tab.clickText("^api$")
	tab.waitForText("[aria-label=Callers]", "web")
	tab.enterText("[type=search]", "timeout")
	tab.waitForText("[aria-label='Current config']", "request_timeout")
	tab.checkAppearance("imported-service")
}
