package verdict_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

// db has 12 hosts, and the fleet has 45 spares.
func TestHostsThatAChangeRequestsAndDoesNotGetNeedAnApproval(t *testing.T) {
	const fixed, scaled = "autoscaler.enabled: false", "autoscaler: {enabled: true, target_cpu: 0.3, max_hosts: 200}"
	const statedSize, autoscalerRequest = "requests 100 hosts, and without any fault the service gets only 57", "hosts that its autoscaler requests"
	for _, test := range []struct{ config, edit, expectedReason string }{
		{fixed, "replicas: 100", statedSize},
		{fixed, "shards: 50", statedSize},
		{fixed, "replicas: 58", "requests 58 hosts"},
		{fixed, "replicas: 50", ""},
		{scaled, "autoscaler.min_hosts: 100", statedSize},
		{scaled, "autoscaler.min_hosts: 50", ""},
		{scaled, "autoscaler.target_cpu: 0.04", autoscalerRequest},
		{scaled, "autoscaler.target_cpu: 0.1", ""},
		{"autoscaler: {enabled: true, target_cpu: 0.04, max_hosts: 12}", "autoscaler.max_hosts: 200", autoscalerRequest},
		{"autoscaler: {enabled: false, target_cpu: 0.04, max_hosts: 200}", "autoscaler.enabled: true", autoscalerRequest},
		{scaled, "autoscaler.max_hosts: 400", ""},
	} {
		fleet := newShop(t, 12, 0.3, "keys: {shards: {effects: {replicas: 2 * value}}}\nservices: {db: {membership_push: false, "+test.config+"}}")
		for _, scenarioName := range []string{"steady-state", "no-fault"} {
			result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+test.edit+"}"), scenarioName)
			name, reasons := "{"+test.edit+"} in "+scenarioName, fmt.Sprint(result.Unverified)
			testsupport.AssertEqual(t, "failures of "+name, len(result.failed), 0)
			if strings.Contains(reasons, "add spares") != (test.expectedReason != "") || !strings.Contains(reasons, test.expectedReason) {
				t.Errorf("%s has the reasons %s, expected %q", name, reasons, test.expectedReason)
			}
		}
	}
}
