package stagesim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/push/evidence"
	"github.com/kobaltline/twin/internal/push/gate"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/push/supervisor"
)

const (
	rolloutID               = "r"
	pushedKey revision.Path = "mode"
	oldValue                = `"old"`
	newValue                = `"new"`
)

// leader runs the production gate, rules and monitors on records in memory. Every rehearsal passes at once.
type leader struct {
	// Its caller sets these inputs. Agents and Recording must be replaced, and never modified.
	Policy         *spec.Policy
	Recording      *rollout.Recording
	Agents         *rollout.Agents
	Lifecycles     rollout.Lifecycles
	Limits         *evidence.Limits
	Signals        *evidence.Signals
	CPUCorrections map[string]evidence.CPUCorrection
	Pusher         controller.Pusher
	// While isStoreHung is true, Signals is not read again.
	isStoreHung bool
	// otherStages are those of rollouts that only the monitors see.
	otherStages []*plan.Stage

	state       *plan.State
	gate        *gate.Gate
	termCount   int
	position    uint64
	connections supervisor.ConnectionTracker
	monitors    map[string]*evidence.Monitor
	// healths holds the judgements of the current step, and surveys what they have yet to send.
	healths map[string]plan.Health
	surveys []*twinv1.Invitation
	// Rollout and targets are the last records of the rollout, also after its end.
	Rollout      *plan.Rollout
	targets      []plan.Target
	closedStages map[string][]*plan.Stage
	// reports holds the last request of each agent, with the values of its file.
	reports map[string]*plan.Report
}

func newLeader() *leader {
	l := &leader{
		Policy: new(spec.NewDefaultPolicy()), Recording: &rollout.Recording{}, Pusher: pusher.Controller{}, state: plan.NewState(),
		Limits:  &evidence.Limits{Services: map[string]evidence.ServiceLimits{}, AutoRollback: true},
		Rollout: &plan.Rollout{}, closedStages: map[string][]*plan.Stage{}, reports: map[string]*plan.Report{},
	}
	l.replaceLeader()
	return l
}

// replaceLeader discards all that the ledger does not store.
func (l *leader) replaceLeader() {
	l.termCount++
	l.monitors = map[string]*evidence.Monitor{}
	l.gate = gate.New(gate.Config{ID: fmt.Sprint(l.termCount), Timeouts: gate.NewDefaultTimeouts(), JudgeStage: l.judgeStage, CallPusher: l.callPusher})
}

func (l *leader) callPusher(_ *plan.Rollout, input *controller.PusherInput) (*controller.Decision, error) {
	decision := &controller.Decision{}
	return decision, l.Pusher.Decide(input, decision)
}

// judgeStage judges each phase of a stage once in a step.
func (l *leader) judgeStage(stage *plan.Stage, clock time.Duration) plan.Health {
	key := fmt.Sprint(stage.ID, stage.PhaseStart, stage.Phase)
	if health, isJudged := l.healths[key]; isJudged {
		return health
	}
	o := &evidence.Observation{
		Clock: clock, Policy: l.Policy, Recording: l.Recording, Agents: l.Agents, Lifecycles: l.Lifecycles,
		Limits: l.Limits, Signals: l.Signals, CPUCorrections: l.CPUCorrections,
	}
	var earlier []*plan.Stage
	if stage.Rollout != "" {
		earlier = l.closedStages[stage.Rollout]
	}
	if o.StageState, _ = l.state.ReadStageState(stage.ID, earlier); l.Signals != nil && !l.isStoreHung {
		l.Signals.ReadAt = clock
	}
	o.OtherStages = append(o.OtherStages, l.otherStages...)
	l.monitors[stage.ID] = cmp.Or(l.monitors[stage.ID], &evidence.Monitor{})
	health, survey := l.monitors[stage.ID].JudgeStage(o)
	if l.healths[key] = health; survey != nil {
		l.surveys = append(l.surveys, survey)
	}
	return health
}

// observeAgents follows a change of Agents or Policy. previousRecordingID is that of the recording at the time of the change.
func (l *leader) observeAgents(now time.Duration, previousRecordingID string) {
	l.state.SetPolicy(plan.Policy{
		MaxStageHosts: l.Policy.MaxStageHosts, MaxActiveHosts: l.Policy.MaxActiveHosts, MaxServicePercent: l.Policy.MaxServicePercent,
		MinBake: l.Policy.MinBake.Standard(), MaxReverseBake: records.DefaultMaxReverseBake,
	})
	l.Lifecycles, _ = l.Lifecycles.ObserveAgents(l.Agents, previousRecordingID, now.Milliseconds())
	// The fixtures modify a presence, where a server gets a new one.
	received := rollout.NewAgents(len(l.Agents.ByName))
	for _, presences := range l.Agents.ByService {
		for _, p := range presences {
			received.AddAgent(&twinv1.HostPresence{Host: p.GetHost(), Service: p.GetService(), Instance: p.GetInstance(), Unavailable: p.GetUnavailable()})
		}
	}
	for host, named := range l.connections.UpdatePresences(received, &rollout.Membership{}, l.Recording, time.Unix(0, int64(now))) {
		l.state.SetPresence(host, named.Service, named.Presence)
	}
}

// decide commits an operator's command.
func (l *leader) decide(command func(*plan.Decision) error) {
	decision := l.state.BeginDecision(time.Time{})
	if err := command(decision); err != nil {
		panic(err)
	}
	l.commitDecision(decision)
}

// queueRollout pushes newValue to services, in the zones that each has in zones, or else in all.
func (l *leader) queueRollout(stages []spec.Stage, services []string, zones map[string]string) {
	var targets []plan.Target
	for _, service := range services {
		targets = append(targets, plan.Target{Service: service, Edits: []plan.Edit{{Path: pushedKey, Value: newValue, Zone: zones[service]}}})
	}
	l.decide(func(decision *plan.Decision) error {
		return decision.QueueRollout(plan.Request{ID: rolloutID, Plan: stages}, targets)
	})
}

func (l *leader) commitDecision(decision *plan.Decision) {
	l.state.SetProgress(decision.Progress)
	for _, service := range decision.Services {
		l.state.SetService(service)
	}
	for name, host := range decision.Hosts {
		l.storeHost(name, host)
	}
	// A superseding rollout has a later ID, and becomes l.Rollout.
	for _, id := range slices.Sorted(maps.Keys(decision.Rollouts)) {
		record := decision.Rollouts[id]
		if id >= l.Rollout.ID {
			if l.Rollout = record; decision.Targets[id] != nil {
				l.targets = decision.Targets[id]
			}
		}
		if !record.Status.IsOpen() {
			record = nil
		}
		l.state.SetRollout(id, record, decision.Targets[id])
	}
	for _, stage := range decision.Stages {
		l.state.SetStage(stage.ID, stage)
	}
	for _, stage := range decision.ClosedStages {
		l.state.SetStage(stage.ID, nil)
		l.closedStages[stage.Rollout] = append(l.closedStages[stage.Rollout], stage)
	}
}

func (l *leader) storeHost(name string, host *plan.Host) {
	l.position++
	host.Version = l.position
	l.state.SetHost(name, host)
	l.state.SetPosition(l.position)
}

// stepGate takes decisions at now until none is left, or onDecision returns false. It returns the invited hosts.
func (l *leader) stepGate(now time.Duration, onDecision func(*plan.Decision) bool) (invited []string) {
	l.healths, l.surveys = map[string]plan.Health{}, nil
	for isActive := true; isActive; {
		output := l.gate.Step(l.state, now, time.Unix(0, int64(now)))
		for _, rehearsal := range output.Rehearsals {
			l.gate.FinishRehearsal(rehearsal.ID, gate.Result{Evidence: []plan.Rehearsed{{}}})
		}
		for _, invitation := range output.Invitations {
			invited = append(invited, invitation.Hosts...)
		}
		isActive = len(output.Rehearsals) > 0
		if decision := output.Decision; decision != nil {
			if decision.Charge != nil {
				decision.Charge.Stage.LifecycleClock = l.Lifecycles.Clock
			}
			l.commitDecision(decision)
			l.gate.FinishProposal(gate.OutcomeCommitted)
			isActive = onDecision(decision)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(invited)))
}

// getReport returns the request of a host's agent, which is new unless it has asked before.
func (l *leader) getReport(member rollout.Member) *plan.Report {
	if l.reports[member.Name] == nil {
		l.reports[member.Name] = &plan.Report{Instance: "first", DiskID: "first", Values: map[revision.Path]string{pushedKey: oldValue}}
	}
	report := l.reports[member.Name]
	report.Identity = plan.Identity{Name: member.Name, Service: member.Service, Zone: member.Zone, Trust: plan.TrustVerified}
	return report
}

// sendReport returns the write that the host may apply, or nil.
func (l *leader) sendReport(report *plan.Report) *plan.Write {
	report.RequestID++
	answer := l.state.AnswerReport(report)
	if answer.Host != nil {
		l.storeHost(report.Name, answer.Host)
	}
	return answer.Write
}

// applyWrite changes the file of a host, which then has yet to confirm it.
func applyWrite(report *plan.Report, write *plan.Write) {
	report.Values, report.HasWritten = maps.Clone(report.Values), true
	for _, change := range write.Changes {
		report.Values[change.Path] = string(change.To)
	}
}

// eraseDisk gives a host its old file and a new data directory.
func eraseDisk(report *plan.Report) {
	report.Values, report.HasWritten, report.IsUnhealthy, report.DiskID = map[revision.Path]string{pushedKey: oldValue}, false, false, report.DiskID+"'"
}

func (l *leader) hasEnded() bool { return !l.Rollout.Status.IsOpen() }
