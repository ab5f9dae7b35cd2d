package verdict_test

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestAnEntryPointWithFewCalleesGetsASurge(t *testing.T) {
	entries, _ := listServices("entry", 4, 6, 0.15)
	databases, _ := listServices("db", 4, 12, 0.4)
	description := snapshottest.Fleet{Services: append(append(entries, databases...), snapshottest.Service{Name: "log", HostCount: 6, CPU: 0.1})}
	for index, entry := range entries {
		description.Calls = append(description.Calls, snapshottest.Call{Caller: entry.Name, Callee: databases[index].Name, Share: 1})
		if index < 3 {
			description.Calls = append(description.Calls, snapshottest.Call{Caller: entry.Name, Callee: "log", Share: 0.3})
		}
	}
	fleet := newStatedFleet(t, description)
	first, last := rehearseChange(t, fleet, parseChange(fleet, "services: [db0], set: {replicas: 10}")), rehearseChange(t, fleet, parseChange(fleet, "services: [db3], set: {replicas: 10}"))
	testsupport.AssertEqual(t, "plain pass behind the first entry point", first.isPlainPass(), false)
	knownbug.Expect(t, "surge-omits-small-entry-points", last.isPlainPass(), "the same change passes behind the entry point with the fewest callees")
}

func TestAnyOfManyServicesWithoutAnAutoscalerFailsTheRamp(t *testing.T) {
	services, _ := listServices("service", 12, 12, 0.5)
	fleet := newStatedFleet(t, snapshottest.Fleet{Services: services, ConfigYAML: "services: {" + listAutoscaled(services) + "}"})
	alone := rehearseChange(t, fleet, parseChange(fleet, "services: [service0], set: {autoscaler.enabled: false}"), "changed-load-ramp")
	together := rehearseChange(t, fleet, parseChange(fleet, "services: all, set: {autoscaler.enabled: false}"), "changed-load-ramp")
	testsupport.AssertEqual(t, "failures alone, and plain pass together", [2]bool{len(alone.failed) > 0, together.isPlainPass()}, [2]bool{true, false})
	knownbug.Expect(t, "wide-loss-of-scaling-only-needs-approval", len(together.failed) == 0, "the change is unverified, and does not fail")
}

func listAutoscaled(services []snapshottest.Service) (entries string) {
	for _, service := range services {
		entries += service.Name + ": {autoscaler.enabled: true, autoscaler.max_hosts: 24, autoscaler.target_cpu: 0.5}, "
	}
	return entries
}

// In one of two real runs of this change, a burst started a lasting overload of the callee.
func TestAShortQueueBeforeADeepOneIsBlocked(t *testing.T) {
	built, _, err := snapshot.Build(t.Context(), "../../../test/testbed/testdata/recordings/deep-queue")
	testsupport.RequireNoError(t, err)
	fleet := testsupport.RequireValue(rehearsal.NewFleet(built))
	result := rehearseChange(t, fleet, parseChange(fleet, "services: [portal], set: {queue_limit: 5}"))
	knownbug.Expect(t, "model-misses-collapse-by-burst", result.isPlainPass(), "deep-queue/short-queue@5 passes all scenarios")
}
