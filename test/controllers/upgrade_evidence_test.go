package controllers_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
)

// rehearseFields rehearses a change of all services locally. It can name the executables ./autoscaler and ./repair, which never act.
func rehearseFields(t *testing.T, fleet, scenario, fields string, expectedExitCode int) api.Rehearsal {
	t.Helper()
	for _, role := range []string{"autoscaler", "repair"} {
		writeFile(t, filepath.Join(fleet, "changes", role), []byte(strings.ReplaceAll(idleAutoscaler, "autoscaler", role)))
	}
	writeFile(t, filepath.Join(fleet, "changes", "change.yaml"), []byte("{services: all, "+fields+"}"))
	scenariosPath := filepath.Join(fleet, "scenarios.yaml")
	writeFile(t, scenariosPath, []byte("scenarios: [{name: test, "+scenario+"}]"))
	return rehearseChange(t, nil, fleet, "change", expectedExitCode, "--scenarios", scenariosPath)
}

func hasReason(result api.Rehearsal, text string) bool {
	return strings.Contains(fmt.Sprint(result.Unverified), text)
}

const idleRepairUpgrade = "controllers: {repair: {executable: ./repair, codec: json}}"

func TestHostValuesMustPassWithTheControllerThatTheirChangeReplaces(t *testing.T) {
	t.Parallel()
	fleet := createSmallFleet(t)
	rehearseFields(t, fleet, "change: staged", "set: {startup_time: 200s}", exitFailed)
	for value, needsApproval := range map[string]bool{"200s": true, "81s": false} {
		result := rehearseFields(t, fleet, "change: staged", "set: {startup_time: "+value+"}, "+idleRepairUpgrade, 0)
		testsupport.AssertEqual(t, "need of an approval at "+value, len(result.Unverified) > 0, needsApproval)
	}
}

func TestAnAutoscalerNeedsTheTelemetryOfItsInputs(t *testing.T) {
	t.Parallel()
	fleet := createSmallFleet(t)
	needsApproval := func(input string) bool {
		return len(rehearseFields(t, fleet, "", "controllers: {autoscaler: {executable: ./autoscaler, codec: json, inputs: ["+input+"]}}", 0).Unverified) > 0
	}
	for input, expected := range map[string]bool{"requests": true, "concurrency": true, "latency": true, "memory": true, "service, ready_ages": false} {
		testsupport.AssertEqual(t, "need of an approval with "+input, needsApproval(input), expected)
	}
	configPath := filepath.Join(fleet, "fleet.yaml")
	writeFile(t, configPath, append(readFile(t, configPath),
		"controllers: {autoscaler: {executable: ./changes/autoscaler, codec: json, inputs: [requests], settings: {autoscaler.rate: 1}}}"...))
	testsupport.AssertEqual(t, "reason of a setting", hasReason(rehearseFields(t, fleet, "", "set: {autoscaler.rate: 2}", 0), "service_metrics.csv"), true)
	writeFile(t, filepath.Join(fleet, "service_metrics.csv"), []byte("service,requests_per_second,latency_p50_ms,latency_p99_ms\nweb,2000,20,40\n"))
	testsupport.AssertEqual(t, "need of an approval with the metrics of the autoscaled service", needsApproval("requests, latency"), false)
}

func TestAnEditDoesNotNarrowTheFaultsThatTestAnUpgrade(t *testing.T) {
	t.Parallel()
	fleet := createSmallFleet(t)
	const scenario = "faults: [{kind: hang, services: changed, at: 1h, duration: 2m}]"
	rehearseFields(t, fleet, scenario, idleRepairUpgrade, exitFailed)
	const editedUpgrade = "edits: [{services: [cache], multiply: {cpu_cost: 0.99}}], " + idleRepairUpgrade
	for text, expectedExitCode := range map[string]int{scenario: exitFailed, "faults: [{kind: traffic_surge, services: changed, factor: 1.01, at: 1h, duration: 2m}]": 0} {
		testsupport.AssertEqual(t, "unverified keys under "+text, len(rehearseFields(t, fleet, text, editedUpgrade, expectedExitCode).Unverified), 0)
	}
}

func TestAnUpgradeIsTestedWhereTheFirstPairsFaultMissesAService(t *testing.T) {
	t.Parallel()
	rehearseFields(t, createSmallFleet(t), "faults: [{kind: hang, services: [cache, db], fraction: 0.3, at: 1h, duration: 2m}]", idleRepairUpgrade, exitFailed)
}

func TestAnUpgradeNeedsAReplayThatFollowsTheRecording(t *testing.T) {
	t.Parallel()
	fleet := createSmallFleet(t)
	configPath := filepath.Join(fleet, "fleet.yaml")
	writeFile(t, configPath, bytes.ReplaceAll(readFile(t, configPath), []byte("_hosts: 5"), []byte("_hosts: 3")))
	testsupport.AssertEqual(t, "reason", hasReason(rehearseFields(t, fleet, "", idleRepairUpgrade, 0), "does not follow the recording"), true)
}

func TestAControllersOwnSettingHasTheEvidenceOfItsBuiltInOnes(t *testing.T) {
	t.Parallel()
	fleet := createSmallFleet(t)
	const stated = "autoscaler.enabled: true, autoscaler.min_hosts: 1, startup_time: 80s, platform.provision_time: 4m"
	for _, test := range []struct{ defaults, settings, expectedReason string }{
		{stated, "autoscaler.goal: 2", ""},
		{"autoscaler.enabled: true", "autoscaler.goal: 1", ""},
		{"autoscaler.enabled: true", "autoscaler.goal: 2", "platform.provision_time"},
		{"autoscaler.enabled: false", "autoscaler.goal: 2", ""},
		{stated, "repair.delay: 2", "no scenario exercises the key"},
	} {
		writeFile(t, filepath.Join(fleet, "fleet.yaml"), []byte("defaults: {"+test.defaults+`}
controllers:
  autoscaler: {executable: ./changes/autoscaler, codec: json, settings: {autoscaler.goal: 1}}
  repair: {executable: ./changes/repair, codec: json, settings: {repair.delay: 1}}`))
		result := rehearseFields(t, fleet, "", "set: {"+test.settings+"}", 0)
		if len(result.Unverified) > 0 != (test.expectedReason != "") || !hasReason(result, test.expectedReason) {
			t.Errorf("%+v has the unverified keys %v", test, result.Unverified)
		}
	}
}

// createSmallFleet returns a fleet directory without service metrics and memory. Only web is autoscaled, and has more than one host.
func createSmallFleet(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	testsupport.RequireNoError(t, os.Mkdir(filepath.Join(directory, "changes"), 0o700))
	const startUnixSeconds, sampleCount = 1_767_614_400, 360
	hosts, telemetry := []byte("host,service,zone\n"), []byte("timestamp,host,cpu,up\n")
	for index, service := range []string{"cache", "db", "web", "web", "web", "web", "web", "", ""} {
		hosts = fmt.Appendf(hosts, "host-%d,%s,east\n", index, service)
		for sample := 0; service != "" && sample <= sampleCount; sample++ {
			telemetry = fmt.Appendf(telemetry, "%d,host-%d,0.5,1\n", startUnixSeconds+60*sample, index)
		}
	}
	writeFile(t, filepath.Join(directory, "hosts.csv"), hosts)
	writeFile(t, filepath.Join(directory, "telemetry.csv"), telemetry)
	writeFile(t, filepath.Join(directory, "fleet.yaml"), []byte(`
defaults: {autoscaler.enabled: false, startup_time: 80s, reload: hot, repair.startup_grace: 100s, repair.failure_threshold: 1}
services: {cache: {repair.enabled: false}, web: {reload: restart, autoscaler.enabled: true, autoscaler.min_hosts: 5, autoscaler.max_hosts: 5}}
`))
	return directory
}
