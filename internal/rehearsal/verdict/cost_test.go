package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

// Each new host of db is slow for hours, which makes the autoscaler add further ones.
func TestAScalingSettingDoesNotRequestTheHostsOfALoop(t *testing.T) {
	const slowWarmup = "warmup_cpu_cost: 14, warmup_time: 6h, membership_push: false, "
	for _, test := range []struct {
		config, edit string
		isCharged    bool
	}{
		{slowWarmup + "autoscaler: {target_cpu: 0.044, tolerance: 0.3, max_hosts: 50}", "autoscaler.tolerance: 0.01", true},
		{slowWarmup + "autoscaler: {target_cpu: 0.05, tolerance: 0.1, max_hosts: 50}", "autoscaler.target_cpu: 0.04", true},
		{slowWarmup + "autoscaler: {target_cpu: 0.044, tolerance: 0.01, max_hosts: 13}", "autoscaler.max_hosts: 50", true},
		{slowWarmup + "autoscaler: {target_cpu: 0.044, tolerance: 0.01, max_hosts: 50, enabled: false}", "autoscaler.enabled: true", true},
		{"autoscaler: {target_cpu: 0.05, max_hosts: 50}", "autoscaler.target_cpu: 0.02", false},
		{"autoscaler: {target_cpu: 0.05, max_hosts: 50}", "autoscaler.min_hosts: 40", false},
		{"autoscaler: {target_cpu: 0.02, max_hosts: 12}", "autoscaler.max_hosts: 50", false},
		{"autoscaler: {target_cpu: 0.02, max_hosts: 50, enabled: false}", "autoscaler.enabled: true", false},
		{"autoscaler.enabled: false", "replicas: 40", false},
	} {
		fleet := newShop(t, 12, 0.05, "services: {db: {"+test.config+"}}")
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+test.edit+"}"), "steady-state")
		name := "{" + test.edit + "} on {" + test.config + "}"
		testsupport.AssertEqual(t, "failures of "+name, len(result.failed), 0)
		testsupport.AssertEqual(t, "approval for the cost of "+name, strings.Contains(fmt.Sprint(result.Unverified), "violates cost"), test.isCharged)
	}
}

// The autoscaler is at rest until a restart makes hosts of db cold.
func TestAHigherSizeLimitDoesNotRequestTheHostsOfALoopThatAFaultStarts(t *testing.T) {
	for edit, autoscaler := range map[string]string{"autoscaler.max_hosts: 50": "max_hosts: 13", "autoscaler.enabled: true": "max_hosts: 50, enabled: false"} {
		fleet := newShop(t, 12, 0.05, "services: {db: {warmup_cpu_cost: 14, warmup_time: 6h, membership_push: false, autoscaler: {target_cpu: 0.05, "+autoscaler+"}}}")
		for scenarioName, isCharged := range map[string]bool{"steady-state": false, "restart-zone": true} {
			result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+edit+"}"), scenarioName)
			name := "{" + edit + "} in " + scenarioName
			testsupport.AssertEqual(t, "approval for the cost of "+name, strings.Contains(fmt.Sprint(result.Unverified), "violates cost"), isCharged)
		}
	}
}

func TestAHigherMaxHostsRequestsTheHostsOfASurge(t *testing.T) {
	fleet := newShop(t, 12, 0.3, "services: {db: {autoscaler: {target_cpu: 0.3, max_hosts: 12}}}")
	result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {autoscaler.max_hosts: 50}"), "changed-surge", "changed-load-ramp", "surge-fleet")
	testsupport.AssertEqual(t, "failures", len(result.failed), 0)
	testsupport.AssertEqual(t, "approval for the cost", strings.Contains(fmt.Sprint(result.Unverified), "violates cost"), false)
}

func TestAnApprovalNamesTheEarlierPushesThatCauseIt(t *testing.T) {
	recorded := newShop(t, 12, 0.55, "services: {db: {autoscaler.target_cpu: 0.55, autoscaler.max_hosts: 60}}")
	fleet := pushEdit(recorded, "db", "set: {cpu_cost: 1.6}")
	reasons := fmt.Sprint(rehearseChange(t, fleet, parseChange(fleet, "services: [db], multiply: {cpu_cost: 1.1}"), "steady-state").Unverified)
	for _, expected := range []string{"together with earlier pushes", "cost of db", "twin config export"} {
		if !strings.Contains(reasons, expected) {
			t.Errorf("the reasons %s lack %q", reasons, expected)
		}
	}
}
