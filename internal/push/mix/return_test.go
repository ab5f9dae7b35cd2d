package mix

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAReturnIsNotRehearsedWithASavingThatTheRecordingLacks(t *testing.T) {
	f, policyEnvelope := newSmallFleet(t), spec.NewDefaultPolicy().Envelope
	f.commitChange("services: [api], set: {version: 1}")
	f.commitRollout(f.startMeasured("set: {version: 2}", plan.Measurement{CPUCost: spec.One / 2}))
	change := f.recording.Config.StartFit(parseChange("services: [api], set: {version: 1}"), policyEnvelope)
	returns := FindReturns(f.state, &f.recording.Fleet, change, f.now)
	change = f.recording.Config.AddReturns(change, returns, []string{"api"})
	rehearsed := change.GetEnvelope("api").CPUCost
	factors := []spec.Ratio{returns["api"].Effect.CPUCost, rehearsed, rehearsed * change.GetTolerance("api", policyEnvelope).CPUCost / spec.One}
	testsupport.AssertEqual(t, "measured, rehearsed and live factors", factors, []spec.Ratio{2 * spec.One, spec.One, 2 * policyEnvelope.CPUCost})
}

func TestALiveMixLacksPushedReplicasThatALaterRecordingLacks(t *testing.T) {
	for sampleOffset, expected := range map[int]spec.Value{-10: "4", 10: "12"} {
		f := newSmallFleet(t)
		f.setSample(f.recording.SampleCount + sampleOffset)
		f.commitChange("services: [api], set: {replicas: 12}")
		live, committed := f.pinStage(f.startRollout("services: [api], set: {version: 2}"), "api-0000")
		actual := []spec.Value{resolveValue(live, nil, nil, "replicas"), resolveValue(committed, nil, nil, "replicas")}
		testsupport.AssertEqual(t, "live and committed replicas", actual, []spec.Value{expected, "12"})
	}
}

// Stages measure no startup time below half of the stated one.
func TestAReturnHasItsStartupTimeAfterAPushOfAShorterOne(t *testing.T) {
	for pushed, expected := range map[string]spec.Ratio{"60s": spec.One, "10s": 6 * spec.One} {
		f := newSmallFleet(t)
		f.commitChange("services: [api], set: {startup_time: 60s}")
		f.commitRollout(f.startMeasured("set: {version: 1}", plan.Measurement{StartupTime: spec.Minute, StatedStartupTime: spec.Minute}))
		f.commitChange("services: [api], set: {version: 2}")
		f.commitChange("services: [api], set: {startup_time: " + pushed + ", drain_time: 11s}")
		returns := FindReturns(f.state, &f.pinCommitted().Fleet, parseChange("services: [api], set: {version: 1}"), f.now)
		testsupport.AssertEqual(t, "factor at "+pushed, returns["api"].Effect.StartupTime, expected)
	}
}
