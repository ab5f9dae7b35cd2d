package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kobaltline/twin/controller"
)

// stageTimeout is how long a stage waits for connected hosts to confirm it. After that its
// bake starts without them, and they are listed again in the next stage.
const stageTimeout controller.Millis = 2 * 60 * 1000

// Checkpoint is the planner's state in the ledger, from which a new leader continues. Its
// clock is a sum of monotonic intervals, so neither a failover nor a jump of any wall clock
// shortens a bake.
type Checkpoint struct {
	Now controller.Millis `json:"now"`
	// StageStartedAt and AppliedAt are valid for StageCount stages and ConfirmedCount hosts.
	StageCount     int               `json:"stage_count"`
	ConfirmedCount int               `json:"confirmed_count"`
	StageStartedAt controller.Millis `json:"stage_started_at"`
	AppliedAt      controller.Millis `json:"applied_at"`
	PusherState    []byte            `json:"pusher_state,omitempty"`
}

// Action is what a Proposal asks of the ledger.
type Action string

// Actions.
const (
	// ActionWait stores only the checkpoint and WaitingFor.
	ActionWait    Action = "wait"
	ActionStage   Action = "stage"
	ActionReverse Action = "reverse"
	ActionFinish  Action = "finish"
)

// Proposal is the output of one planning step. The ledger decides whether it takes effect.
type Proposal struct {
	Rollout string `json:"rollout"`
	Action  Action `json:"action"`
	// ExpectedStage is the index of the next stage. With ExpectedRevision it makes a proposal
	// void once anything that it was planned from has changed, a health report included.
	ExpectedStage    int    `json:"expected_stage"`
	ExpectedRevision uint64 `json:"expected_revision"`
	// Hosts are newly listed. The ledger adds the unconfirmed hosts other than Departed.
	Hosts    []Member `json:"hosts,omitempty"`
	Departed []string `json:"departed,omitempty"`
	// ServiceSizes are the target services' sizes in the recording with the ID Recording.
	Recording    string         `json:"recording,omitempty"`
	ServiceSizes map[string]int `json:"service_sizes,omitempty"`
	Reason       string         `json:"reason,omitempty"`
	WaitingFor   string         `json:"waiting_for,omitempty"`
	Checkpoint   Checkpoint     `json:"checkpoint"`
}

// Planner turns the pusher's decisions for one rollout into proposals.
type Planner struct {
	pusher     controller.Pusher
	checkpoint Checkpoint
	// wake is nil if the next step must call the pusher.
	wake                      *controller.Wake
	wasInFlight, wasReversing bool
	waitingFor                string
}

// NewPlanner returns a planner that continues from r's checkpoint. The decisions of pusher
// must satisfy the controller contract.
func NewPlanner(pusher controller.Pusher, r *Rollout) *Planner {
	return &Planner{pusher: pusher, checkpoint: r.Checkpoint, wasReversing: r.IsReversing}
}

// PlanStep advances the rollout's clock by elapsed, which the caller measures with a
// monotonic clock after it has made the observation, and returns the next proposal.
func (p *Planner) PlanStep(elapsed controller.Millis, observation *Observation) Proposal {
	r, hosts := observation.Rollout, takeCensus(observation)
	isChanged := p.advanceClock(elapsed, hosts)
	proposal := Proposal{
		Rollout: r.ID, Action: ActionWait, ExpectedStage: r.CountStages(), ExpectedRevision: r.Revision, Checkpoint: p.checkpoint,
	}
	if r.HasEnded() {
		p.planCatchUp(hosts, &proposal)
		return proposal
	}
	if _, errorIncrease := hosts.findWorstService(); p.wake == nil || p.wake.IsDue(p.checkpoint.Now, isChanged, errorIncrease) {
		p.callPusher(hosts, &proposal)
		p.waitingFor = proposal.WaitingFor
	}
	proposal.WaitingFor = p.waitingFor
	return proposal
}

// ConvertToWait returns the proposal that records why refused had no effect. It keeps the
// pusher's state from before the refused decision.
func (p *Planner) ConvertToWait(refused Proposal, waitingFor string) Proposal {
	return Proposal{
		Rollout: refused.Rollout, Action: ActionWait, ExpectedStage: refused.ExpectedStage, ExpectedRevision: refused.ExpectedRevision,
		Checkpoint: p.checkpoint, WaitingFor: waitingFor,
	}
}

// advanceClock reports whether the pusher's change condition holds.
func (p *Planner) advanceClock(elapsed controller.Millis, hosts *census) bool {
	r, checkpoint := hosts.Rollout, &p.checkpoint
	checkpoint.Now += elapsed
	if checkpoint.StageCount != r.CountStages() || p.wasReversing != r.IsReversing {
		checkpoint.StageCount, checkpoint.PusherState = r.CountStages(), r.Checkpoint.PusherState
		checkpoint.StageStartedAt, checkpoint.AppliedAt = checkpoint.Now, checkpoint.Now
		p.wake, p.wasReversing = nil, r.IsReversing
	}
	if checkpoint.Now-checkpoint.StageStartedAt >= stageTimeout {
		hosts.inFlightCount = 0
	}
	// A late confirmation restarts the bake, so that every host gets all of it.
	if hosts.inFlightCount > 0 || hosts.confirmedCount != checkpoint.ConfirmedCount {
		checkpoint.AppliedAt, checkpoint.ConfirmedCount = checkpoint.Now, hosts.confirmedCount
	}
	isChanged := p.wasInFlight && hosts.inFlightCount == 0
	p.wasInFlight = hosts.inFlightCount > 0
	return isChanged
}

// callPusher fills in proposal. A decision with actions is repeated until the ledger accepts it.
func (p *Planner) callPusher(hosts *census, proposal *Proposal) {
	r, sizes := hosts.Rollout, hosts.Recording.CountTargets(hosts.Rollout)
	budget := NewBudget(r, hosts.Policy, sizes, hosts.Open, hosts.unconfirmed)
	for service, contact := range hosts.serviceContact {
		budget.serviceCounts[service] += contact.silent
	}
	observed := budget.plan
	var groups []*hostGroup
	groups, observed.Groups = hosts.listGroups(budget)
	observed.InFlight, observed.AppliedAt = hosts.inFlightCount, p.checkpoint.AppliedAt
	observed.MaxStageHosts = max(1, budget.countRemainingHosts())
	worstService, errorIncrease := hosts.findWorstService()
	if !r.IsReversing {
		observed.ErrorIncrease = errorIncrease
	}
	input := controller.PusherInput{
		Now: p.checkpoint.Now, Seed: uint32(r.Sequence), State: p.checkpoint.PusherState, Settings: r.Pusher,
		Observation: controller.PusherObservation{Rollout: &observed},
	}
	var decision controller.Decision
	p.wake = nil
	failure := fmt.Sprintf("%.1f%% of the updated hosts of service %q turned unhealthy", float64(errorIncrease)/1e4, worstService)
	switch err := p.pusher.Decide(&input, &decision); {
	case err != nil:
		proposal.WaitingFor = fmt.Sprintf("a decision of the pusher: %v", err)
	case len(decision.Actions) == 0:
		p.wake, p.checkpoint.PusherState = &decision.Wake, decision.State
		proposal.Checkpoint = p.checkpoint
		if observed.ErrorIncrease > r.Pusher.MaxErrorRate {
			proposal.WaitingFor = "recovery: " + failure
		} else if !isBaking(input.Now, &observed) {
			proposal.WaitingFor = "the pusher's next stage; other rollouts or silent hosts may hold the budget"
		}
	case decision.Actions[0].Kind == controller.Rollback:
		proposal.Action, proposal.Reason = ActionReverse, failure
	case !r.IsReversing && hosts.stageContact.isMostlySilent():
		proposal.WaitingFor = fmt.Sprintf("health reports: %d of the %d hosts of stage %d are unconfirmed or disconnected",
			hosts.stageContact.silent, hosts.stageContact.silent+hosts.stageContact.reporting, r.CountStages()-1)
	case decision.Actions[0].Kind == controller.Complete:
		hosts.proposeFinish(proposal, NewBudget(r, hosts.Policy, sizes, nil, nil))
	default:
		hosts.proposeStage(proposal, decision.Actions, groups, budget)
	}
	// Unconfirmed hosts without permits need a reverse stage, also if it has no other host.
	if proposal.Action == ActionWait && r.IsReversing && len(hosts.unconfirmed) > 0 && !r.IsPermitted(&hosts.unconfirmed[0]) {
		proposal.Action, proposal.WaitingFor = ActionStage, ""
	} else if proposal.Action != ActionWait {
		proposal.Checkpoint.PusherState = decision.State
	}
	if proposal.Action != ActionWait {
		proposal.Departed, proposal.Recording, proposal.ServiceSizes = hosts.departed, hosts.Recording.ID, sizes
	}
}

// isBaking reports whether the current stage is still in flight or within its bake.
func isBaking(now controller.Millis, observed *controller.Rollout) bool {
	var bake controller.Millis
	if observed.Reversing && observed.ReverseStagesStarted > 0 {
		bake = observed.ReverseBake
	} else if !observed.Reversing && observed.StagesStarted > 0 {
		bake = observed.Stages[min(observed.StagesStarted, len(observed.Stages))-1].Bake
	}
	return observed.InFlight > 0 || now < observed.AppliedAt+bake
}

// proposeFinish leaves out hosts that are down only as far as they fit into the empty budget
// catchUp, because they may all return at once.
func (c *census) proposeFinish(proposal *Proposal, catchUp *Budget) {
	for _, service := range slices.Sorted(maps.Keys(c.serviceContact)) {
		if c.serviceContact[service].isMostlySilent() {
			proposal.WaitingFor = fmt.Sprintf("health reports: most updated hosts of service %q are disconnected", service)
			return
		}
	}
	missing := slices.Clone(c.unreachable)
	slices.SortFunc(c.down, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	for _, member := range c.down {
		if catchUp.ChargeHost(member.Service) != nil {
			missing = append(missing, member.Name)
		}
	}
	for _, record := range c.unconfirmed {
		missing = append(missing, record.Name)
	}
	switch {
	case len(missing) > 0:
		proposal.WaitingFor = fmt.Sprintf("the agents of %d hosts, such as %q", len(missing), slices.Min(missing))
	case c.confirmedCount == 0 && !c.Rollout.IsReversing:
		proposal.WaitingFor = "a target host: the latest recording has none, and none is connected"
	default:
		proposal.Action = ActionFinish
	}
}

func (c *census) proposeStage(proposal *Proposal, actions []controller.Action, groups []*hostGroup, budget *Budget) {
	var refusal error
	for _, action := range actions {
		for _, candidate := range groups[action.Target].selectCandidates(action.Count) {
			if refusal = budget.ChargeHost(candidate.Service); refusal == nil {
				proposal.Hosts = append(proposal.Hosts, candidate.Member)
			}
		}
	}
	if len(proposal.Hosts) > 0 {
		proposal.Action = ActionStage
	} else {
		proposal.WaitingFor = fmt.Sprintf("budget: %v", refusal)
	}
}

// planCatchUp lists the connected hosts that lack an ended rollout's final values, with its last budget and bake.
func (p *Planner) planCatchUp(hosts *census, proposal *Proposal) {
	r, sizes := hosts.Rollout, hosts.Recording.CountTargets(hosts.Rollout)
	budget := NewBudget(r, hosts.Policy, sizes, hosts.Open, hosts.unconfirmed)
	if len(r.Charged) > 0 && (hosts.inFlightCount > 0 || p.checkpoint.Now < p.checkpoint.AppliedAt+int64(budget.Bake)) {
		return
	}
	proposal.Action = ActionFinish
	for _, name := range slices.Sorted(maps.Keys(hosts.Records)) {
		record := hosts.Records[name]
		if record.Status != HostBehind || !hosts.Connected.HasMember(name) {
			continue
		}
		if err := budget.ChargeHost(record.Service); err == nil {
			proposal.Hosts = append(proposal.Hosts, record.Member)
		} else {
			proposal.Action, proposal.WaitingFor = ActionWait, fmt.Sprintf("budget: %v", err)
		}
	}
	if len(proposal.Hosts) > 0 {
		proposal.Action, proposal.WaitingFor = ActionStage, ""
		proposal.Departed, proposal.Recording, proposal.ServiceSizes = hosts.departed, hosts.Recording.ID, sizes
	}
}
