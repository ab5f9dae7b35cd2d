package verdict_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// Real servers collapsed in 10 of 16 runs of this surge, and in 6 of 16 with a shorter queue in portal.
func TestABurstCollapsesADeepQueueInManyReplicates(t *testing.T) {
	const replicateCount = 32
	built, _, err := snapshot.Build(t.Context(), "../../../test/testbed/testdata/recordings/deep-queue")
	testsupport.RequireNoError(t, err)
	fleet := testsupport.RequireValue(rehearsal.NewFleet(built))
	portal, _ := built.FindService("portal")
	surge := model.Fault{Kind: spec.FaultTrafficSurge, Services: []int{portal}, At: 5 * spec.Minute, Duration: 9 * spec.Minute, Factor: spec.One * 155 / 100}
	collapseCount := 0
	for replicate := range replicateCount {
		result := testsupport.RequireValue(rehearsal.ReferenceExecutor.ExecuteRun(t.Context(), fleet, model.RunSpec{Faults: []model.Fault{surge}, Replicate: replicate}))
		spans := fleet.Prepared.DecodeService(portal, result.GetRecords(portal)).Spans
		if slices.ContainsFunc(spans, func(span model.SpanMetrics) bool { return 5*span.FailedRequests > span.Requests }) {
			collapseCount++
		}
	}
	knownbug.Expect(t, "model-misses-collapse-by-burst", collapseCount < replicateCount/4, fmt.Sprintf("%d of %d replicates collapse", collapseCount, replicateCount))
}

// One failed host among 25 does not stop a stage, and the crash run ends before that stage, at the flag's first host.
func TestAnotherVersionDoesNotClearTheCrashOfAValueOnOneHost(t *testing.T) {
	description := snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "app", HostCount: 24, CPU: 0.1}, {Name: "db", HostCount: 1, CPU: 0.1}, {Name: "cron", HostCount: 1, CPU: 0.1}},
	}
	countFailures := func() int {
		fleet := newStatedFleet(t, description)
		change := parseChange(fleet, "edits: [{services: [db], set: {image: v2}}, {services: [app, cron], set: {banner: sale}}], rollout: [{budget: 1}, {budget: 100%}]")
		return len(rehearseChange(t, fleet, change, "no-fault").failed)
	}
	opaqueCount := countFailures()
	description.ConfigYAML = "keys: {banner: {inert: true}}"
	testsupport.AssertEqual(t, "failures with an inert flag", countFailures(), 1)
	knownbug.Expect(t, "other-version-clears-one-host-crash", opaqueCount == 0, "the change passes with an opaque flag")
}
