package verdict_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestOnlyEditsThatDependOnUnmodelledBehaviorAreUnverified(t *testing.T) {
	const scaled, fixed = "autoscaler: {enabled: true, min_hosts: 12, max_hosts: 30, target_cpu: 0.6}, ", "autoscaler.enabled: false, "
	const slowScaleUp, slowStart = scaled + "unmodelled.scale_up: a cause", fixed + "unmodelled.start: a cause"
	// Twice the load saturates 9.6 of the 12 hosts of db.
	for _, test := range []struct {
		imported, change string
		isUnverified     bool
	}{
		{slowScaleUp, "services: [db], set: {image: next}", false},
		{slowScaleUp, "services: [db], set: {image: next}, envelope: {cpu_cost: 1.6}", true},
		{slowScaleUp, "services: [db], set: {autoscaler.min_hosts: 11}", false},
		{slowScaleUp, "services: [db], set: {autoscaler.min_hosts: 8}", true},
		{slowScaleUp, "services: [db], set: {autoscaler.min_hosts: 14}", false},
		{slowScaleUp, "services: [db], multiply: {cpu_cost: 1.5}", true},
		{slowScaleUp, "services: [web], multiply: {call_factor: 1.5}", true},
		{slowScaleUp, "services: [web], multiply: {call_factor: 1.1}", false},
		{slowScaleUp + "}}, services: {db: {unmodelled.scale_up: false", "services: [db], set: {autoscaler.min_hosts: 8}", false},
		{slowStart, "services: [db], set: {replicas: 8}", true},
		{slowStart, "services: [db], set: {replicas: 16}", false},
		{scaled + "unmodelled.scale_down: a cause", "services: [db], set: {autoscaler.scale_down_window: 1m}", true},
		{scaled + "unmodelled.scale_down: a cause", "services: [db], set: {autoscaler.min_hosts: 8}", false},
		{scaled + "unmodelled.target: a cause", "services: [db], multiply: {autoscaler.target_cpu: 0.9}", true},
		{scaled + "unmodelled.target: a cause", "services: [db], set: {autoscaler.target_cpu: 0.5}", false},
		{fixed + "unmodelled.autoscaler: a cause", "services: [db], set: {replicas: 16}", true},
		{fixed + "unmodelled.autoscaler: a cause", "services: [db], set: {image: next}", false},
		{fixed + "unmodelled.cpu: a cause", "services: [db], set: {replicas: 11}", true},
		{fixed + "unmodelled.new_hosts: a cause", "services: [db], set: {image: next}", true},
		{fixed + "unmodelled.new_hosts: a cause", "services: [web], multiply: {call_factor: 1.1}", false},
		{fixed + "unmodelled.host_limit: 14", "services: [db], set: {replicas: 14}", false},
		{fixed + "unmodelled.host_limit: 14", "services: [db], set: {replicas: 15}", true},
		{scaled + "unmodelled.host_limit: 13", "services: [db], multiply: {cpu_cost: 1.1}", false},
		{scaled + "unmodelled.host_limit: 13", "services: [db], multiply: {cpu_cost: 1.5}", true},
	} {
		fleet := newShop(t, 12, 0.4, "{imported: {db: {"+test.imported+"}}}")
		result := rehearseChange(t, fleet, parseChange(fleet, test.change), "no-fault")
		if strings.Contains(fmt.Sprint(result.Unverified), "set unmodelled.") != test.isUnverified {
			t.Errorf("%+v: unverified is %+v", test, result.Unverified)
		}
	}
}
