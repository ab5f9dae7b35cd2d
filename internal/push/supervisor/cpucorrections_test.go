package supervisor

import (
	"context"
	"testing"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// newStageOfHost returns a stage in the service api. The ID of its rollout is the edit of that rollout's change.
func newStageOfHost(rolloutID, host string, listedSeconds int64, isReverse bool) *plan.Stage {
	source := plan.Source{Source: revision.Source{Rollout: rolloutID}, IsReverse: isReverse}
	write := plan.Write{Scope: revision.Scope{Host: host}, Service: "api", Sources: []plan.Source{source}}
	return &plan.Stage{Rollout: rolloutID, Writes: []plan.Write{write}, StartedAt: time.Unix(listedSeconds, 0)}
}

// computeCorrections returns those of a stage of the rollout "cpu_cost: 0.5" at 1,100 s, which has started at 1,000 s.
func computeCorrections(t *testing.T, replaced map[string]replacedValues, others ...*plan.Stage) map[string]evidence.CPUCorrection {
	topology, policy := snapshottest.New(t, snapshottest.Fleet{Services: []snapshottest.Service{{Name: "api", HostCount: 4, CPU: 0.1}}}), spec.NewDefaultPolicy()
	s := &Supervisor{limits: testsupport.RequireValue(lru.New[limitsKey, *evidence.Limits](1))}
	s.LoadRehearsal = func(_ context.Context, id string) (*Rehearsal, error) {
		change, err := spec.ParseChange("", []byte("{services: [api], set: {"+id+"}}"))
		return newRehearsal(topology.Config.PinEnvelope(&change, policy.Envelope), topology), err
	}
	own := newStageOfHost("cpu_cost: 0.5", "costly", 1000, false)
	for index, stage := range append(others, own) {
		stage.ID = plan.FormatStageID(uint64(index))
		s.writes.addStages([]*plan.Stage{stage, stage})
	}
	return testsupport.RequireValue(s.computeCPUCorrections(t.Context(), own, replaced, &policy, time.Unix(1100, 0)))
}

func TestPastCPUIsCorrectedForTheValuesOfAnAbortedRollout(t *testing.T) {
	stage := &plan.Stage{Rollout: "r"}
	for host, value := range map[string]revision.Value{"a": "0.5", "b": "4", "c": ""} {
		changes := []revision.Change{{Path: "cpu_cost", From: value, To: "0.25"}}
		stage.Writes = append(stage.Writes, plan.Write{Scope: revision.Scope{Host: host}, Service: "api", Changes: changes})
	}
	testsupport.AssertEqual(t, "corrections", computeCorrections(t, listReplacedValues(plan.NewState(), stage)),
		map[string]evidence.CPUCorrection{"a": {Factor: 2 * spec.One}, "b": {Factor: spec.One}})
}

func TestPastCPUIsCorrectedForConcurrentRolloutsWithAnEffect(t *testing.T) {
	corrections := computeCorrections(t, nil,
		newStageOfHost("cpu_cost: 3", "costly", 1000, false), newStageOfHost("cpu_cost: 4", "earlier", 850, false),
		newStageOfHost("cpu_cost: 0.25", "reverted", 1050, true), newStageOfHost("cpu_cost: 0.75", "saving", 1050, false),
		newStageOfHost("version: v2", "opaque", 1000, false), newStageOfHost("cpu_cost: 7", "half included", 950, false))
	testsupport.AssertEqual(t, "corrections", corrections, map[string]evidence.CPUCorrection{
		"half included": {Factor: 7 * spec.One / 4, IsUpperBound: true},
		"costly":        {Factor: 3 * spec.One, IsUpperBound: true}, "reverted": {Factor: 4 * spec.One, IsUpperBound: true}, "saving": {Factor: spec.One, IsUpperBound: true},
	})
}
