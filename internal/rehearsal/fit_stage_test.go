package rehearsal

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/rehearsal/fitting"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestAFittedVersionPassesOnTheHostsOfEachStage(t *testing.T) {
	const service, hostCount = "geo-index", 6
	recording := testsupport.RequireValue(generator.GenerateSnapshot(t.Context(), generator.Options{
		Profile: generator.ProfileBusy, HostCount: 400, ServiceCount: 30, CallCount: 120, Seed: 4242, End: time.Unix(1799566560, 0),
	}))
	change := testsupport.RequireValue(spec.ParseChange("change", []byte("{services: ["+service+"], set: {image: v2}}")))
	scenarios := testsupport.RequireValue(spec.SelectScenarios(scenario.ListBuiltIn(), []string{"zone-loss-1"}))
	fitted, outcomes, err := Executor{}.FitAndRehearse(t.Context(), testsupport.RequireValue(NewFleet(recording)),
		recording.Config.StartFit(&change, spec.NewDefaultPolicy().Envelope), scenarios, nil)
	testsupport.RequireNoError(t, err)
	if result := outcomes[0].Verdict; fitting.ExceedsMargin(result) {
		t.Fatalf("the fitted change has the estimate %+v; expected one within the margin", result.Estimate)
	}

	stage, hasFailed := snapshot.Push{Service: service, Edit: fitted.GetEdit(service, "")}, false
	for !hasFailed && len(stage.Hosts) < hostCount {
		stage.Hosts = append(stage.Hosts, fmt.Sprintf("%s-%04d", service, len(stage.Hosts)+1))
		mix := testsupport.RequireValue(recording.DeriveMix(snapshot.Mix{Stage: []snapshot.Push{stage}, LacksApproval: true}))
		outcome := testsupport.RequireValue(Executor{}.Evaluate(t.Context(), testsupport.RequireValue(NewFleet(mix)), fitted, &scenarios[0]))
		hasFailed = outcome.Verdict.Result == verdict.Fail
	}
	knownbug.Expect(t, "fitted-envelope-fails-a-stage", hasFailed, fmt.Sprintf("the envelope %+v fails on the hosts %v", fitted.Envelope, stage.Hosts))
}
