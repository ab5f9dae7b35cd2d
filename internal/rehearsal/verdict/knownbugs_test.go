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

// With twelve services of one host, one failure does not reverse a stage, and the crash run ends before that stage, at the flag's first host.
func TestAnotherVersionDoesNotClearTheCrashOfAValueOnOneOfManySingleHosts(t *testing.T) {
	inertCount, opaqueCount := countSingleHostCrashFailures(t, 12)
	testsupport.AssertEqual(t, "failures with an inert flag", inertCount, 1)
	knownbug.Expect(t, "other-version-clears-one-host-crash", opaqueCount == 0, "the change passes with an opaque flag")
}
