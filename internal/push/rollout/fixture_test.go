package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/push/health"
	"github.com/kobaltline/twin/test/testsupport"
)

// testFleet plays the ledger and the agents for a planner. The rollout targets the services api and
// web, which have 12 hosts in 3 zones each, and every bake lasts two minutes.
type testFleet struct {
	*testing.T
	Observation
	pusher  controller.Pusher
	planner *Planner
	// agents holds the connected hosts, and reports the answers of those that are not simply healthy.
	agents  map[string]*twinv1.HostPresence
	reports map[string]*twinv1.HealthReport
	// A frozen host stays connected and answers no survey. While isCutOff is true, no permit arrives.
	isFrozen map[string]bool
	isCutOff bool
	// While isStoreHung is true, Signals is not read again.
	isStoreHung bool
	// isStopped becomes Agents.IsStopped.
	isStopped map[string]bool
	// onApply is called for each host that applies a forward stage.
	onApply func(host string)
	seconds int
}

func newTestFleet(t *testing.T, budgets ...int) *testFleet {
	f := &testFleet{
		T: t, pusher: pusher.Controller{}, onApply: func(string) {}, isFrozen: map[string]bool{},
		agents: map[string]*twinv1.HostPresence{}, reports: map[string]*twinv1.HealthReport{},
	}
	f.Rollout = &Rollout{Definition: Definition{ID: "r", Services: []string{"api", "web"}, Pusher: controller.PusherSettings{AutoRollback: true}}}
	for _, budget := range budgets {
		f.Rollout.Stages = append(f.Rollout.Stages, spec.Stage{Budget: spec.Budget{Hosts: budget}})
	}
	f.Records, f.Policy, f.Recording = map[string]HostRecord{}, new(spec.NewDefaultPolicy()), &Recording{}
	limits := ServiceLimits{Limits: health.Limits{MaxErrorRate: spec.One / 50, Envelope: f.Policy.Envelope}}
	f.Limits = &Limits{Services: map[string]ServiceLimits{"api": limits, "web": limits}}
	for index := range 24 {
		service := f.Rollout.Services[index/12]
		f.Recording.AddMember(Member{Name: fmt.Sprint(service, index%12), Service: service, Zone: fmt.Sprint(index % 3)})
		f.connectHost(service, index%12)
	}
	return f
}

func (f *testFleet) connectHost(service string, index int) {
	name := fmt.Sprint(service, index)
	f.agents[name] = &twinv1.HostPresence{Host: name, Service: service, Instance: "i", DiskId: "first"}
}

// failHost makes a host unhealthy. wasHealthy is its health before its stage.
func (f *testFleet) failHost(host string, wasHealthy bool) {
	f.agents[host].Unavailable, f.reports[host] = true, &twinv1.HealthReport{WasHealthy: wasHealthy, FailingMillis: 60_000}
}

// runFor returns a transcript of the accepted stages, reversals and ends, each with its second.
func (f *testFleet) runFor(seconds int) string {
	var lines []string
	for end := f.seconds + seconds; f.seconds < end && (!f.Rollout.HasEnded() || f.Rollout.IsCatchingUp); f.seconds++ {
		if f.planner == nil {
			f.planner = NewPlanner(f.pusher, f.Rollout)
		}
		f.Rollout.Revision++
		f.Agents, f.Recording = NewAgents(0), new(*f.Recording)
		f.Agents.IsStopped = f.isStopped
		for _, agent := range f.agents {
			f.Agents.AddAgent(agent)
		}
		if f.Signals != nil {
			f.Policy.Signals = cmp.Or(f.Policy.Signals, &spec.Signals{ErrorRate: "errors"})
			if !f.isStoreHung {
				f.Signals.ReadAt = f.planner.GetSignalWindow(&f.Observation).Now
			}
		}
		f.Lifecycles, _ = f.Lifecycles.ObserveAgents(f.Agents, f.Recording.ID, 0)
		// Every second has a new recording.
		f.Recording.ID = fmt.Sprint(f.seconds)
		if line := f.commitProposal(f.planner.PlanStep(1000, &f.Observation)); line != "" {
			lines = append(lines, fmt.Sprintf("%ds %s", f.seconds, line))
		}
		f.answerSurvey(f.planner.TakeSurvey())
		f.applyStage()
	}
	return strings.Join(lines, ", ")
}

func (f *testFleet) commitProposal(proposal Proposal) string {
	r := f.Rollout
	r.Checkpoint, r.WaitingFor = proposal.Checkpoint, proposal.WaitingFor
	switch proposal.Action {
	case ActionWait:
	case ActionRelease:
		r.Charged = nil
	case ActionReverse:
		r.IsReversing, r.Reason = true, proposal.Reason
		return "reverse"
	case ActionFinish:
		r.Outcome, r.IsCatchingUp, r.Charged = OutcomeComplete, false, nil
		return "finish"
	case ActionStage:
		return fmt.Sprint("stage ", f.startStage(&proposal))
	}
	return ""
}

func (f *testFleet) startStage(proposal *Proposal) (hostCount int) {
	r, listed := f.Rollout, proposal.Hosts
	for name, record := range f.Records {
		if slices.Contains(proposal.Departed, name) {
			record.Status = HostDeparted
			f.Records[name] = record
		} else if record.Status == HostListed {
			listed = append(slices.Clip(listed), record.Member)
		}
	}
	budget := NewBudget(r, f.Policy, proposal, f.Open, nil)
	r.Charged = map[string]int{}
	for _, member := range listed {
		testsupport.RequireNoError(f, budget.ChargeHost(member.Service))
		f.Records[member.Name] = HostRecord{Member: member, Status: HostListed, IsReverse: r.IsReversing, Stage: r.CountStages()}
		r.Charged[member.Service]++
	}
	if r.IsReversing {
		r.ReverseStageCount++
	} else {
		r.ForwardStageCount++
	}
	return len(listed)
}

func (f *testFleet) answerSurvey(survey *twinv1.Invitation) {
	for _, name := range survey.GetHosts() {
		report := &twinv1.HealthReport{Healthy: true, CpuMillicores: 500, PastCpuMillicores: 500}
		if f.reports[name] != nil {
			report = proto.CloneOf(f.reports[name])
		}
		report.Rollout, report.Stage, report.ClockMillis = survey.GetRollout(), survey.GetStage(), survey.GetSurvey().GetClockMillis()
		if !f.isFrozen[name] {
			f.agents[name].Reports = []*twinv1.HealthReport{report}
		}
	}
}

func (f *testFleet) applyStage() {
	for _, name := range slices.Sorted(maps.Keys(f.Records)) {
		record, agent := f.Records[name], f.agents[name]
		if !f.Rollout.IsPermitted(&record) || f.IsHalted || f.isCutOff || agent == nil || agent.GetError() != "" {
			continue
		}
		f.Records[name], _ = ApplyReport(f.Rollout, record, Report{IsReverse: record.IsReverse, IsApplied: true})
		if record.IsReverse {
			agent.Unavailable, f.reports[name] = false, nil
		} else {
			f.onApply(name)
		}
	}
}

// expectRun checks the transcript of a run, and that the rollout's reason or wait then contains cause.
func (f *testFleet) expectRun(seconds int, expected, cause string) {
	f.Helper()
	if actual := f.runFor(seconds); actual != expected || !strings.Contains(f.Rollout.Reason+f.Rollout.WaitingFor, cause) {
		f.Errorf("transcript %q, reason %q, waiting for %q\nexpected   %q and %q", actual, f.Rollout.Reason, f.Rollout.WaitingFor, expected, cause)
	}
}
