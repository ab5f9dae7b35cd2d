package mix

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// testFleet takes the steps of package plan without a gate. A test may edit the recording's config at any time.
type testFleet struct {
	t         testing.TB
	recording *snapshot.Snapshot
	inferred  Inferred
	state     *plan.State
	// now advances by a millisecond with each decision. It starts after the recording.
	now   time.Time
	ended map[string]endedRollout
}

type endedRollout struct {
	*plan.Rollout
	targets []plan.Target
}

func newTestFleet(t testing.TB, description snapshottest.Fleet) *testFleet {
	recording := snapshottest.New(t, description)
	return &testFleet{t: t, recording: recording, state: plan.NewState(), now: recording.SampleTime(recording.SampleCount + 1), ended: map[string]endedRollout{}}
}

func newSmallFleet(t testing.TB) *testFleet {
	return newTestFleet(t, snapshottest.Fleet{
		Services:   []snapshottest.Service{{Name: "api", HostCount: 4, CPU: 0.4}, {Name: "web", HostCount: 3, CPU: 0.4}},
		ConfigYAML: "{defaults: {threads: 16, db.pool.max: 10}}",
	})
}

// setSample moves the clock to just before a sample.
func (f *testFleet) setSample(sample int) {
	f.now = f.recording.SampleTime(sample).Add(-2 * time.Second)
}

func parseChange(fields string) *spec.Change {
	return new(testsupport.RequireValue(spec.ParseChange("change", []byte("{"+fields+"}"))))
}

func (f *testFleet) commitDecision(decide func(*plan.Decision) error) {
	f.t.Helper()
	f.state.SetRecording(ReadRecording(f.recording))
	f.now = f.now.Add(time.Millisecond)
	decision := f.state.BeginDecision(f.now)
	testsupport.RequireNoError(f.t, decide(decision))
	f.state.SetProgress(decision.Progress)
	for _, service := range decision.Services {
		f.state.SetService(service)
	}
	for name, host := range decision.Hosts {
		f.state.SetHost(name, host)
	}
	for id, rollout := range decision.Rollouts {
		if rollout.Status.IsOpen() {
			f.state.SetRollout(id, rollout, decision.Targets[id])
		} else {
			f.state.SetRollout(id, nil, nil)
			f.ended[id] = endedRollout{rollout, decision.Targets[id]}
		}
	}
}

func (f *testFleet) takeStep(kind plan.StepKind, id string) {
	f.t.Helper()
	f.commitDecision(func(d *plan.Decision) error {
		return d.TakeStep(&plan.Step{Kind: kind, Rollout: id}, f.recording.ID, nil)
	})
}

func (f *testFleet) resolveEdits(change *spec.Change) Edits {
	return testsupport.RequireValue(ResolveEdits(&f.pinCommitted().Fleet, f.inferred, change))
}

func (f *testFleet) startChange(change *spec.Change, request plan.Request) (id string) {
	f.t.Helper()
	targets := testsupport.RequireValue(f.resolveEdits(change).BuildTargets(func(_ string, value spec.Value) (spec.Value, error) { return value, nil }))
	request.ID, request.Plan, request.ApprovedDrift = fmt.Sprint("rollout-", f.state.GetProgress().Number), change.GetStages(), f.recording.ServiceNames()
	f.commitDecision(func(d *plan.Decision) error { return d.QueueRollout(request, targets) })
	f.takeStep(plan.StepStart, request.ID)
	return request.ID
}

func (f *testFleet) startRollout(fields string) (id string) {
	return f.startChange(parseChange(fields), plan.Request{})
}

func (f *testFleet) commitRollout(id string) string {
	f.takeStep(plan.StepCommit, id)
	return id
}

func (f *testFleet) commitChange(fields string) (id string) {
	return f.commitRollout(f.startRollout(fields))
}

func (f *testFleet) abortRollout(id string) {
	f.commitDecision(func(d *plan.Decision) error { return d.AbortRollout(id, "operator") })
}

func (f *testFleet) adoptDrift(service string) {
	f.commitDecision(func(d *plan.Decision) error {
		_, err := d.AdoptDrift(service, "operator")
		return err
	})
}

func (f *testFleet) setMeasurement(id, service string, measurement plan.Measurement) {
	rollout, _ := f.state.GetRollout(id)
	rollout.Measurements, rollout.StagedAt = map[string]plan.Measurement{service: measurement}, f.now
}

// revertRollout leaves the hosts' files as they are.
func (f *testFleet) revertRollout(id string) {
	f.t.Helper()
	reverted, found := f.ended[id]
	if !found {
		reverted.Rollout, reverted.targets = f.state.GetRollout(id)
	}
	f.commitDecision(func(d *plan.Decision) error {
		return d.RevertRollout(reverted.Rollout, reverted.targets, "operator", nil)
	})
	if rollout, _ := f.state.GetRollout(id); rollout.Status == plan.StatusRevertQueued {
		f.takeStep(plan.StepRevert, id)
	}
	f.state.SetRollout(id, nil, nil)
}

func (f *testFleet) getHost(name string) *snapshot.Host {
	for _, service := range f.recording.Services {
		if index := slices.IndexFunc(service.Slots, func(slot snapshot.Slot) bool { return slot.Name == name }); index >= 0 {
			return &service.Slots[index].Host
		}
	}
	return nil
}

// reportValues reports a file with settings for the recorded hosts of service with the given indexes, or for all.
func (f *testFleet) reportValues(service, settings string, indexes ...int) {
	serviceIndex, _ := f.recording.FindService(service)
	for index, slot := range f.recording.Services[serviceIndex].Slots {
		if len(indexes) == 0 || slices.Contains(indexes, index) {
			f.reportFile(plan.Identity{Name: slot.Name, Service: service, Zone: f.recording.Zones[slot.Zone].Name}, settings)
		}
	}
}

func (f *testFleet) reportFile(identity plan.Identity, settings string) {
	var leaves []revision.Leaf
	if settings != "" {
		set := parseChange("services: all, set: {" + settings + "}").Edits[0].Set
		for _, key := range slices.Sorted(maps.Keys(set)) {
			leaves = append(leaves, revision.Leaf{Path: revision.Path(key), Value: revision.NewValue(set[key])})
		}
	}
	identity.Trust = plan.TrustVerified
	f.state.SetRecording(ReadRecording(f.recording))
	f.state.SetPresence(identity.Name, identity.Service, plan.PresenceHealthy)
	report := &plan.Report{Identity: identity, Instance: "instance", DiskID: "disk", Values: map[revision.Path]string{}, Time: f.now}
	if previous := f.state.GetHost(identity.Name); previous != nil {
		report.RequestID = previous.RequestID + 1
	}
	for _, path := range f.state.AnswerReport(report).Keys {
		report.Values[path] = revision.NewValues(leaves...).FormatJSON(path)
	}
	if answer := f.state.AnswerReport(report); answer.Host != nil {
		answer.Host.JoinNumber, answer.Host.Permitted = 0, nil
		f.state.SetHost(identity.Name, answer.Host)
	}
}

func (f *testFleet) pinMix(mix snapshot.Mix, err error) *snapshot.Snapshot {
	f.t.Helper()
	testsupport.RequireNoError(f.t, err)
	return testsupport.RequireValue(f.recording.DeriveMix(mix))
}

func (f *testFleet) pinCommitted() *snapshot.Snapshot {
	return f.pinMix(BuildCommitted(&f.recording.Fleet, f.state.GetCommittedConfig()))
}

// pinStage returns the snapshots of the live and the committed mix of a stage with the given hosts of api.
func (f *testFleet) pinStage(id string, hosts ...string) (live, committed *snapshot.Snapshot) {
	step := &plan.Step{Kind: plan.StepStage, Rollout: id}
	for _, host := range hosts {
		step.Writes = append(step.Writes, plan.Write{Scope: revision.Scope{Host: host}, Service: "api"})
	}
	mixes := testsupport.RequireValue(f.state.ListRequiredMixes(step))
	return f.pinMix(BuildStage(&f.recording.Fleet, step, &mixes[0])), f.pinMix(BuildStage(&f.recording.Fleet, step, &mixes[1]))
}

// pinRevert returns the snapshot and the valid change of the revert of an ended rollout.
func (f *testFleet) pinRevert(id string) (*snapshot.Snapshot, *spec.Change, *plan.Mix) {
	f.t.Helper()
	f.state.SetRecording(ReadRecording(f.recording))
	queued := *f.ended[id].Rollout
	queued.Status = plan.StatusRevertQueued
	f.state.SetRollout(id, &queued, f.ended[id].targets)
	defer f.state.SetRollout(id, nil, nil)
	required := &testsupport.RequireValue(f.state.ListRequiredMixes(&plan.Step{Kind: plan.StepRevert, Rollout: id}))[1]
	difference, err := BuildRevert(&f.recording.Fleet, required, nil)
	pinned := f.pinMix(difference.Mix, err)
	testsupport.RequireNoError(f.t, pinned.NewChangeValidator().ValidateChange(difference.Change))
	return pinned, difference.Change, required
}

// resolveValue returns the value of a key of api in the control on a host, which may be nil, or in the candidate if change is not nil.
func resolveValue(pinned *snapshot.Snapshot, change *spec.Change, host *snapshot.Host, key string) spec.Value {
	edits := pinned.ListCurrentEdits("api", host)
	if edit, isTarget := pinned.GetChangeEdit(change, "api", host); isTarget {
		edits = append(edits, edit)
	}
	return testsupport.RequireValue(pinned.Config.ResolveValues("api", spec.Inferred{}, edits...))[key].Value
}

// describeValues returns resolveValue for each recorded host of api, and then for an added one.
func describeValues(pinned *snapshot.Snapshot, change *spec.Change, key string) string {
	var values []spec.Value
	for _, slot := range pinned.Services[0].Slots {
		values = append(values, resolveValue(pinned, change, &slot.Host, key))
	}
	return fmt.Sprint(append(values, resolveValue(pinned, change, nil, key)))
}
