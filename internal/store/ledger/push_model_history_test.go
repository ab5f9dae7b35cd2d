package ledger

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

const historyImage = `{"a":0,"b":0,"c":0}`

var historyKeys = []string{"a", "b", "c"}

// historyModel interleaves single stages of rollouts, reverts and catch-ups with halts, failures and changes of the hosts.
// Rollout rN gives its keys the value N.
type historyModel struct {
	*fileFleet
	*historyOracle
	random *rand.Rand
	log    []string
}

func (m *historyModel) logOperation(format string, arguments ...any) {
	m.log = append(m.log, fmt.Sprintf(format, arguments...))
}

func (m *historyModel) watchHost(h *fileHost, zone string) {
	host := m.addOracleHost(h.request.GetHost(), zone)
	h.onWrite = func(ids string, previous map[string]string) {
		m.logOperation("    %s writes %s on %s", ids, h.readFile(), host.name)
		last := m.getRollout(strings.Trim(ids[strings.LastIndex(ids, "+")+1:], "~!"))
		hasHalt := slices.ContainsFunc(m.rollouts, func(r *historyRollout) bool { return r.isCommitted && r.haltID != "" })
		if hasHalt && last != nil && !last.HasEnded() && !last.IsReversing && len(last.MergedRollouts) > 0 && last.Charged["api"] == 1 {
			host.fixIDs = append(host.fixIDs, last.ID)
		}
		m.checkHostWrite(host, strings.Split(ids, "+"), previous, h.readLeaves())
	}
}

// drawRollout returns one of the rollouts that isEligible accepts, or nil. It prefers the newer ones.
func (m *historyModel) drawRollout(isEligible func(*rollout.Rollout) bool) *historyRollout {
	eligible := slices.DeleteFunc(slices.Clone(m.rollouts), func(r *historyRollout) bool { return !isEligible(m.getRollout(r.id)) })
	if len(eligible) == 0 {
		return nil
	}
	return eligible[max(m.random.IntN(len(eligible)), m.random.IntN(len(eligible)))]
}

func (m *historyModel) startChange() *historyRollout {
	r := &historyRollout{value: fmt.Sprint(len(m.rollouts) + 1), zone: []string{"", "", "", "", "", "zone-0"}[m.random.IntN(6)]}
	var settings []rollout.Setting
	for _, index := range m.random.Perm(len(historyKeys))[:1+m.random.IntN(3)/2] {
		r.keys = append(r.keys, historyKeys[index])
		settings = append(settings, rollout.Setting{Key: historyKeys[index], Zone: r.zone, Value: rollout.Value(r.value)})
	}
	if config := readState(m.stateMachine, getAPIConfig); len(config.ListLocks(settings)) > 0 {
		return nil
	}
	r.id, m.rollouts = m.startSettings(settings...), append(m.rollouts, r)
	m.logOperation("start %s: %v %s", r.id, r.keys, r.zone)
	m.recordRehearsedStates()
	return r
}

// buildNextProposal returns a proposal without hosts, in which the listed hosts that cannot apply their stage depart.
func (m *historyModel) buildNextProposal(id string, action rollout.Action) (proposal rollout.Proposal, candidates []rollout.Member) {
	r, proposal := m.getRollout(id), m.buildProposal(id, action)
	proposal.ServiceSizes, proposal.Checkpoint.IsStageOpen = map[string]int{"api": 1000}, action == rollout.ActionStage
	records := readState(m.stateMachine, func(view *View) map[string]rollout.HostRecord { return view.ListRolloutHosts(id) })
	isBlocked := m.findBlockedHosts(r)
	for _, h := range m.hosts {
		name := h.request.GetHost()
		switch record := records[name]; {
		case (h.isOffline || isBlocked[name]) && record.Status == rollout.HostListed:
			proposal.Departed = append(proposal.Departed, name)
		case !h.isOffline && !isBlocked[name] && record.NeedsStage(r.IsReversing) && (!r.HasEnded() || record.Status == rollout.HostBehind):
			candidates = append(candidates, rollout.Member{Name: name, Service: "api"})
		}
	}
	return proposal, candidates
}

// advanceRollout starts a stage of at most maxHostCount new hosts, or ends the rollout or its catch-up if it has no candidate.
func (m *historyModel) advanceRollout(r *historyRollout, maxHostCount int) {
	before := m.getRollout(r.id)
	if r.haltID != "" || r.hasFailed || before.HasEnded() && !before.IsCatchingUp {
		return
	}
	proposal, candidates := m.buildNextProposal(r.id, rollout.ActionStage)
	m.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	proposal.Hosts = candidates[:min(maxHostCount, len(candidates))]
	err := m.commitProposal(proposal)
	for errors.Is(err, ErrGateRefused) && len(proposal.Hosts) > 0 { // A merged rollout has lowered the budget.
		proposal.Hosts = proposal.Hosts[1:]
		err = m.commitProposal(proposal)
	}
	if len(candidates) > 0 || !errors.Is(err, ErrInvalid) {
		m.requireError(err, nil)
		m.logOperation("stage of %s: %v", r.id, proposal.Hosts)
		return
	}
	proposal, _ = m.buildNextProposal(r.id, rollout.ActionFinish)
	m.requireError(m.commitProposal(proposal), nil)
	m.logOperation("end %s", r.id)
	if !before.HasEnded() {
		r.isCommitted, r.isReverted = !before.IsReversing, before.IsReversing
		m.recordRehearsedStates()
	}
}

func (m *historyModel) runToEnd(r *historyRollout) {
	for range 2 {
		m.advanceRollout(r, len(m.hosts))
		m.pollHosts()
	}
}

func (m *historyModel) revertChange(r *historyRollout) bool {
	var err error = ErrRevertNeedsVerdicts
	omissions := m.planOmissions(m.getRollout(r.id))
	restored := readState(m.stateMachine, func(view *View) rollout.ServiceConfig { return view.GetRestoredConfigs(r.id)["api"] })
	if !omissions.NeedsRehearsal {
		err = commitCommand(m.stateMachine, revertRolloutCommand, Intervention{Rollout: r.id, Halts: []string{r.haltID}})
	}
	isRehearsed := errors.Is(err, ErrRevertNeedsVerdicts)
	if isRehearsed {
		err = m.startRevert(r.id, r.haltID)
	}
	if err != nil {
		m.requireError(err, ErrGateRefused)
		return false
	}
	m.logOperation("revert %s; rehearsed: %t", r.id, isRehearsed)
	r.isCommitted, r.isReversing, r.hasFailed, r.haltID = false, true, false, ""
	m.recordRehearsedStates()
	for index, h := range m.hosts {
		if isRehearsed {
			// The server rehearses the revert with the aborted values that it gives back, and then with the omissions.
			host := m.oracleHosts[index]
			overrides := slices.Collect(maps.Values(restored.ResolveHost(host.name, host.zone)))
			m.recordRehearsedRevert(r, host, h.readLeaves(), append(overrides, omissions.Settings[host.name]...))
		}
	}
	return true
}

func (m *historyModel) abortChange(r *historyRollout) {
	m.logOperation("abort %s", r.id)
	m.requireError(commitCommand(m.stateMachine, abortRolloutCommand, Intervention{Rollout: r.id}), nil)
	m.requireError(m.commitProposal(m.buildProposal(r.id, rollout.ActionFinish)), nil)
	r.haltID = ""
}

func (m *historyModel) haltChange(r *historyRollout) {
	if r.haltID == "" {
		m.logOperation("halt %s", r.id)
		r.haltID = fmt.Sprint("halt-", len(m.log))
		m.requireError(commitCommand(m.stateMachine, haltCommand, rollout.HaltRecord{ID: r.haltID, Rollout: r.id, CreatedBy: "operator"}), nil)
	}
}

func (m *historyModel) failCatchUp(r *historyRollout) {
	m.logOperation("fail the catch-up of %s", r.id)
	proposal := m.buildProposal(r.id, rollout.ActionRelease)
	proposal.WaitingFor, proposal.Checkpoint.IsStageOpen, proposal.Checkpoint.Failure.Reason = "recovery: failed", true, "failed"
	m.requireError(m.commitProposal(proposal), nil)
	r.hasFailed = true
}

func (m *historyModel) resumeChange(r *historyRollout) {
	if r.haltID != "" {
		m.logOperation("resume %s", r.id)
		m.requireError(commitCommand(m.stateMachine, resumeCommand, Intervention{Rollout: r.id, Halts: []string{r.haltID}}), nil)
	}
	if r.hasFailed {
		m.logOperation("continue the catch-up of %s", r.id)
		m.requireError(commitCommand(m.stateMachine, resumeCommand, Intervention{Rollout: r.id}), nil)
	}
	r.haltID, r.hasFailed = "", false
}

func (m *historyModel) changeHost() {
	index := m.random.IntN(len(m.hosts))
	switch h, roll := m.hosts[index], m.random.IntN(10); {
	case roll < 7:
		h.isOffline = !h.isOffline
		m.logOperation("%s is offline: %t", h.request.GetHost(), h.isOffline)
	case roll < 9 && len(m.hosts) < 7:
		h = m.addHost(fmt.Sprint("api-", len(m.hosts)), historyImage)
		m.logOperation("add %s", h.request.GetHost())
		m.watchHost(h, "")
	case !h.isOffline:
		h.request.Unavailable = m.random.IntN(2) == 0
		m.oracleHosts[index].takesAllValues = m.oracleHosts[index].zone == "" || h.request.GetUnavailable()
		m.logOperation("reimage %s; unhealthy: %t", h.request.GetHost(), h.request.GetUnavailable())
		h.eraseAgent()
		m.writeFile(h, historyImage)
		m.pollHost(h)
	}
}

func (m *historyModel) runOperation() {
	applyToOne := func(isEligible func(*rollout.Rollout) bool, operation func(*historyRollout)) {
		if r := m.drawRollout(isEligible); r != nil {
			operation(r)
		}
	}
	isOpen := func(r *rollout.Rollout) bool { return !r.HasEnded() || r.IsCatchingUp }
	continueRollout := func(r *historyRollout) {
		if m.random.IntN(2) == 0 {
			m.runToEnd(r)
		} else {
			m.advanceRollout(r, 1+m.random.IntN(len(m.hosts)))
		}
	}
	switch roll := m.random.IntN(40); {
	case roll < 9:
		if r := m.startChange(); r != nil {
			continueRollout(r)
		}
	case roll < 17:
		applyToOne(isOpen, continueRollout)
	case roll < 22:
		applyToOne(func(r *rollout.Rollout) bool { return r.Outcome != rollout.OutcomeReverted }, func(r *historyRollout) {
			if m.revertChange(r) {
				continueRollout(r)
			}
		})
	case roll < 23:
		applyToOne(func(r *rollout.Rollout) bool { return !r.HasEnded() }, m.abortChange)
	case roll < 26:
		applyToOne(func(r *rollout.Rollout) bool { return isOpen(r) || r.Outcome == rollout.OutcomeComplete }, m.haltChange)
	case roll < 28:
		applyToOne(func(r *rollout.Rollout) bool { return r.IsCatchingUp && !r.IsReversing }, m.failCatchUp)
	case roll < 29:
		applyToOne(func(r *rollout.Rollout) bool { return m.findRollout(r.ID).isStopped() }, m.resumeChange)
	default:
		m.changeHost()
	}
	// A host that does not ask now misses a stage, or learns of several operations at once.
	for _, h := range m.hosts {
		if roll := m.random.IntN(12); roll > 0 && !h.isOffline {
			h.dropsPermits = roll == 1
			m.pollHost(h)
			h.dropsPermits = false
		}
	}
}

// convergeHosts removes all obstacles and aborted values, and then requires the committed config on every host.
func (m *historyModel) convergeHosts() {
	m.logOperation("converge")
	m.random = rand.New(rand.NewPCG(0, 0))
	for _, h := range m.hosts {
		h.isOffline = false
	}
	for _, r := range m.rollouts {
		m.resumeChange(r)
	}
	for round, logLength := 0, 0; logLength < len(m.log); round++ {
		if logLength = len(m.log); round > 4*len(m.rollouts) {
			m.reportViolation("the stages do not end")
			return
		}
		m.pollHosts()
		for _, r := range m.rollouts {
			if m.getRollout(r.id).Outcome == rollout.OutcomeAborted {
				m.revertChange(r)
			}
			m.advanceRollout(r, len(m.hosts))
		}
	}
	for index, h := range m.hosts {
		if expected := m.predictState(m.oracleHosts[index].zone, nil); !maps.Equal(h.readLeaves(), expected) {
			m.reportViolation("final state: %s has %s; expected %v", h.request.GetHost(), h.readFile(), expected)
		}
	}
	if differences := m.describeDifferences(); differences != "" {
		m.reportViolation("final differences: %s", differences)
	}
}

// runHistory runs one operation for each of seeds. It returns the first violation, or "", and the log.
func runHistory(t *testing.T, seeds []uint64) (violation string, log []string) {
	m := &historyModel{fileFleet: newFileFleet(t, nil, historyImage, historyImage, historyImage), historyOracle: newHistoryOracle()}
	for index, h := range m.hosts {
		m.watchHost(h, fmt.Sprint("zone-", index%2))
	}
	for _, seed := range seeds {
		m.random = rand.New(rand.NewPCG(seed, 0))
		if m.runOperation(); m.violation != "" {
			return m.violation, m.log
		}
	}
	m.convergeHosts()
	return m.violation, m.log
}

func drawOperationSeeds(seed uint64) []uint64 {
	random, seeds := rand.New(rand.NewPCG(seed, 2)), make([]uint64, 50)
	for index := range seeds {
		seeds[index] = random.Uint64()
	}
	return seeds
}

func TestRevertOfAnAbortedRolloutGivesARehearsedState(t *testing.T) {
	violation, _ := runHistory(t, drawOperationSeeds(400104))
	testsupport.AssertEqual(t, "violation", violation, "")
}

func TestHostsGetOnlyRehearsedStates(t *testing.T) {
	// In the further histories, a revert omits rollouts on a host that is still joining, and on one that gets back an aborted value.
	// In the third, a host that is still joining under a halt holds the values of an aborted rollout. In the last two, an omission meets a missed revert.
	for _, seed := range append(listModelSeeds(5), 400234, 700340, 55001360, 55001927, 55002480) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			seeds := drawOperationSeeds(seed)
			violation, log := runHistory(t, seeds)
			if violation == "" {
				return
			}
			// The report omits each operation without which a violation remains.
			for index := range slices.Backward(seeds) {
				shorter := slices.Delete(slices.Clone(seeds), index, index+1)
				if otherViolation, otherLog := runHistory(t, shorter); otherViolation != "" {
					seeds, violation, log = shorter, otherViolation, otherLog
				}
			}
			t.Errorf("%s\n%s", violation, strings.Join(log, "\n"))
		})
	}
}
