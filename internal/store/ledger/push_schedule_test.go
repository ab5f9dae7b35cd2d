package ledger

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
)

var pushScheduleCount = flag.Int("push-schedules", 40, "number of seeded schedules of the live push")

// pushOracle judges applies and stages from the operator's committed commands, not from the
// halt records or the budget counters of the code under test.
type pushOracle struct {
	s *pushSimulation
	// received holds, by host, every halt that has ever reached it.
	received    map[string][]*twinv1.Halt
	committedAt map[*twinv1.Halt]time.Duration
	// isCleared holds halt IDs, and "ID/ROLLOUT" for the reverse direction of one rollout.
	isCleared                         map[string]bool
	abortedAt, reversedAt, releasedAt map[string]time.Duration
	// appliedAt is the time of the forward apply, by "ROLLOUT/HOST".
	appliedAt   map[string]time.Duration
	requestedAt map[uint64]time.Duration
	applyCount  int
}

func newPushOracle(s *pushSimulation) *pushOracle {
	return &pushOracle{
		s: s, received: map[string][]*twinv1.Halt{}, committedAt: map[*twinv1.Halt]time.Duration{}, isCleared: map[string]bool{},
		abortedAt: map[string]time.Duration{}, reversedAt: map[string]time.Duration{}, appliedAt: map[string]time.Duration{},
		requestedAt: map[uint64]time.Duration{}, releasedAt: map[string]time.Duration{},
	}
}

func (o *pushOracle) recordHaltCommit(halt *twinv1.Halt) {
	if _, isRepeated := o.committedAt[halt]; !isRepeated {
		o.committedAt[halt] = o.s.now
	}
	o.followRollout(halt.GetRollout())
}

// followRollout notes a reversal, and that an aborted or reverted rollout has no halts of its own.
func (o *pushOracle) followRollout(id string) {
	r := o.s.getRollout(id)
	if r == nil {
		return
	}
	if _, wasReversing := o.reversedAt[id]; r.IsReversing && !wasReversing {
		o.reversedAt[id] = o.s.now
	}
	for halt := range o.committedAt {
		if halt.GetRollout() == id && r.HasEnded() && r.Outcome != rollout.OutcomeComplete {
			o.isCleared[halt.GetId()] = true
		}
	}
}

func (o *pushOracle) isStopping(halt *twinv1.Halt, rolloutID string, isReverse bool) bool {
	isCleared := o.isCleared[halt.GetId()] || isReverse && o.isCleared[halt.GetId()+"/"+rolloutID]
	return !isCleared && (halt.GetRollout() == "" || halt.GetRollout() == rolloutID)
}

func (o *pushOracle) checkApply(h *simulatedHost, requestID uint64, update *twinv1.PermitStage) {
	s, id := o.s, update.GetRollout()
	const permitLifetime = 3 * time.Second
	forbid := func(isViolated bool, format string, arguments ...any) {
		if isViolated {
			s.Fatalf("at %v, host %s applies {%v} %s", s.now, h.Name, update, fmt.Sprintf(format, arguments...))
		}
	}
	forbid(s.now-o.requestedAt[requestID] >= permitLifetime, "though it asked at %v", o.requestedAt[requestID])
	for _, halt := range o.received[h.Name] {
		forbid(o.isStopping(halt, id, update.GetReverse()), "after it received %v", halt)
	}
	for halt, committedAt := range o.committedAt {
		forbid(o.isStopping(halt, id, update.GetReverse()) && s.now-committedAt >= permitLifetime, "though %v committed at %v", halt, committedAt)
	}
	forbid((h.isSendCut || h.isReceiveCut) && s.now-h.cutAt >= permitLifetime, "though it is cut off since %v", h.cutAt)
	abortedAt, isAborted := o.abortedAt[id]
	forbid(isAborted && s.now-abortedAt >= permitLifetime, "after the abort at %v", abortedAt)
	reversedAt, isReversed := o.reversedAt[id]
	forbid(isReversed && !update.GetReverse() && s.now-reversedAt >= permitLifetime, "after the reversal at %v", reversedAt)
	listed := readState(s.stateMachine, func(view *View) []string { return view.ListStageHosts(id, int(update.GetStage())) })
	forbid(!slices.Contains(listed, h.Name), "though the stage lists %v", listed)
	if r := s.getRollout(id); r.Charged == nil && !r.HasEnded() {
		forbid(s.now-o.releasedAt[id] >= permitLifetime, "though its budget was released at %v", o.releasedAt[id])
	}
	o.appliedAt[id+"/"+h.Name] = s.now
	o.applyCount++
}

func (o *pushOracle) checkProposal(proposal rollout.Proposal) {
	s, r := o.s, o.s.getRollout(proposal.Rollout)
	o.followRollout(r.ID)
	if proposal.Action == rollout.ActionRelease {
		o.releasedAt[r.ID] = s.now
	}
	if proposal.Action != rollout.ActionStage {
		return
	}
	for halt := range o.committedAt {
		if o.isStopping(halt, r.ID, r.IsReversing) {
			s.Fatalf("stage %+v started under %v", proposal, halt)
		}
	}
	o.checkBudgets()
	if !r.IsReversing {
		o.checkBake(r, proposal)
	}
}

// checkBake requires that every host had its bake, and that no stage follows one whose hosts mostly turned
// unhealthy, other than the one repetition.
func (o *pushOracle) checkBake(r *rollout.Rollout, proposal rollout.Proposal) {
	s, previousCounts := o.s, map[bool]int{}
	for name, record := range readState(s.stateMachine, func(view *View) map[string]rollout.HostRecord { return view.ListRolloutHosts(r.ID) }) {
		if appliedAt := o.appliedAt[r.ID+"/"+name]; record.Status == rollout.HostConfirmed && s.now-appliedAt < time.Second {
			s.Fatalf("at %v, a stage started though %+v applied at %v: %+v", s.now, record, appliedAt, proposal)
		}
		if record.Stage == proposal.ExpectedStage-1 && record.Status == rollout.HostConfirmed {
			previousCounts[record.IsUnhealthy]++
		}
	}
	if previousCounts[true] > previousCounts[false] && !proposal.Checkpoint.IsRepeat && !r.HasEnded() {
		s.Fatalf("at %v, a stage started though %d hosts of the previous one are unhealthy: %+v", s.now, previousCounts[true], proposal)
	}
}

// checkBudgets counts the hosts of the current stages, and every unconfirmed host.
func (o *pushOracle) checkBudgets() {
	s, counts := o.s, map[string]int{}
	for _, id := range simulatedRollouts {
		r := s.getRollout(id)
		if r.Charged == nil {
			continue
		}
		listed := readState(s.stateMachine, func(view *View) []string { return view.ListStageHosts(id, r.CountStages()-1) })
		for name, record := range readState(s.stateMachine, func(view *View) map[string]rollout.HostRecord { return view.ListRolloutHosts(id) }) {
			if service, _, _ := strings.Cut(name, "-"); record.Status == rollout.HostListed || slices.Contains(listed, name) {
				counts[id]++
				counts[service]++
			}
		}
	}
	if counts["a"] > 3 || counts["b"] > 3 || counts["api"] > 4 || counts["web"] > 2 || counts["a"]+counts["b"] > 5 {
		s.Fatalf("at %v, the active hosts by rollout and by service are %v", s.now, counts)
	}
}

func (s *pushSimulation) injectFault() {
	h := s.hosts[s.random.IntN(len(s.hosts))]
	switch roll := s.random.IntN(60); {
	case roll < 10:
		s.restartHost(h)
	case roll < 16:
		h.isSendCut, h.isReceiveCut, h.cutAt = roll%3 != 0, roll%3 != 1, s.now
	case roll < 40:
		h.isSendCut, h.isReceiveCut = false, false
	case roll < 46:
		s.servers[roll%2] = rollout.HaltSet{}
	case roll < 52:
		s.relays[roll%2] = rollout.HaltSet{}
	case roll < 55:
		s.servers, s.relays = [2]rollout.HaltSet{}, [2]rollout.HaltSet{}
	case roll < 59:
		// A new leader, whose wall clock may be off by an hour.
		clear(s.planners)
		s.wallTime = s.wallTime.Add(time.Duration(s.random.IntN(3)-1) * time.Hour)
	default:
		generation, _ := h.machine.GetGeneration()
		h.isUnhealthy = !h.isUnhealthy
		h.machine.SetHealth(generation, !h.isUnhealthy)
	}
}

// buildIntervention names the halts that the operator sees now. The command may commit much later.
func (s *pushSimulation) buildIntervention(id string, isNamed func(rollout.HaltRecord) bool) Intervention {
	intervention := Intervention{Rollout: id}
	for _, halt := range readState(s.stateMachine, (*View).ListHalts) {
		if isNamed(halt) {
			intervention.Halts = append(intervention.Halts, halt.ID)
		}
	}
	return intervention
}

func (s *pushSimulation) sendResume(id string) {
	intervention := s.buildIntervention(id, func(halt rollout.HaltRecord) bool { return halt.Rollout == id })
	s.sendMessage(func() {
		if commitCommand(s.stateMachine, resumeCommand, intervention) == nil {
			for _, halt := range intervention.Halts {
				s.oracle.isCleared[halt] = true
			}
		}
	})
}

func (s *pushSimulation) sendOperatorCommand() {
	scope, id := []string{"", "a", "b"}[s.random.IntN(3)], simulatedRollouts[s.random.IntN(2)]
	switch roll := s.random.IntN(200); {
	case roll < 20:
		notice := &twinv1.HaltNotice{Halt: &twinv1.Halt{Id: fmt.Sprint("halt-", s.now.Nanoseconds()), Rollout: scope}}
		for index := range s.servers {
			s.sendMessage(func() { s.broadcastNotice(&s.servers[index], notice) })
		}
	case roll < 22:
		intervention := s.buildIntervention(id, func(rollout.HaltRecord) bool { return true })
		s.sendMessage(func() {
			s.requireError(commitCommand(s.stateMachine, revertRolloutCommand, intervention), nil)
			delete(s.oracle.abortedAt, id)
			for _, halt := range intervention.Halts {
				s.oracle.isCleared[halt+"/"+id] = true
			}
			s.oracle.followRollout(id)
		})
	case roll < 23:
		s.sendMessage(func() {
			if !s.getRollout(id).HasEnded() && commitCommand(s.stateMachine, abortRolloutCommand, Intervention{Rollout: id}) == nil {
				s.oracle.abortedAt[id] = s.now
				s.oracle.followRollout(id)
			}
		})
	default:
		s.sendResume(scope)
	}
}

// commitRechecks does what the server's gate does after a revert. The verdicts of each rollout's start pass.
func (s *pushSimulation) commitRechecks() {
	for _, id := range simulatedRollouts {
		if r := s.getRollout(id); r.RecheckRevision != 0 {
			mix := RehearsedMix{Snapshot: r.Snapshot, MixRevision: readState(s.stateMachine, (*View).MixRevision)}
			s.requireError(commitCommand(s.stateMachine, recordMixVerdictCommand, MixVerdict{RehearsedMix: mix, Rollout: id, BuiltIn: testBuiltIn, IsRecheck: true}), nil)
		}
	}
}

// describeDivergence returns "" once every rollout has ended, every host has its final version,
// and nobody holds a halt.
func (s *pushSimulation) describeDivergence() string {
	for _, id := range simulatedRollouts {
		r := s.getRollout(id)
		for _, h := range s.hosts {
			isUpdated := h.machine.GetValues()[id] != ""
			if !r.HasEnded() || r.Outcome != rollout.OutcomeAborted && isUpdated != (r.Outcome == rollout.OutcomeComplete) || len(h.machine.ListHalts()) > 0 {
				return fmt.Sprintf("rollout %+v; host %s: %v", r, h.Name, h.durable)
			}
		}
	}
	return ""
}

func TestSeededPushSchedulesAreSafeAndConverge(t *testing.T) {
	applyCount, outcomes := 0, map[rollout.Outcome]int{}
	for seed := range uint64(*pushScheduleCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newPushSimulation(t, seed)
			s.hasPolls = true
			for s.isFaulty = true; s.now < 40*time.Second; s.runTick() {
				s.scheduleAction(tickInterval, s.injectFault)
				s.scheduleAction(tickInterval, s.sendOperatorCommand)
			}
			for _, h := range s.hosts {
				h.isSendCut, h.isReceiveCut = false, false
			}
			for s.isFaulty = false; s.describeDivergence() != ""; s.runTick() {
				if s.now > 3*time.Minute {
					t.Fatalf("no convergence after the faults ended: %s", s.describeDivergence())
				}
				s.sendResume([]string{"", "a", "b"}[s.random.IntN(3)])
				s.commitRechecks()
			}
			applyCount += s.oracle.applyCount
			outcomes[s.getRollout("a").Outcome]++
		})
	}
	t.Logf("%d applies; outcomes of the first rollout: %v", applyCount, outcomes)
}
