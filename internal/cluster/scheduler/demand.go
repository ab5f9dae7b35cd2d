package scheduler

import (
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// A task demands a worker for each full run that it can delegate. The leader names the worker that has
// the run, or leases a core that no queued task takes. See journal/critical-path.md.

const (
	// maxRunHolderEntries bounds the number of shared runs whose holder is remembered.
	maxRunHolderEntries = 1 << 14
	// A change with violations in minViolatedScenarios scenarios is expected to have them in the others.
	minViolatedScenarios = 3
	// Speculative runs leave a free core on one in reserveDivisor workers.
	reserveDivisor = 4
)

// runHolder is the worker process that has, or is computing, a shared run.
type runHolder struct {
	worker *worker
	bootID uint64
	hasLog bool
}

// demand is the leader's state of one of an attempt's RunDemands.
type demand struct {
	*twinv1.RunDemand
	isAnswered, isSettled bool
	// lease is the worker of which the demand occupies a core, or nil.
	lease *worker
}

func (d *demand) isOpen() bool { return !d.isSettled }

func (d *demand) releaseLease() {
	if d.lease != nil {
		d.lease.usedSlots[coreSlot]--
		d.lease.leaseCount--
		d.lease = nil
	}
}

// recordDemands makes a's demands and slot agree with a.progress.
func (s *Scheduler) recordDemands(a *attempt) {
	listed := a.progress.GetRunDemands()
	a.setWaiting(a.progress.GetWaiting())
	a.demands = slices.DeleteFunc(a.demands, func(d *demand) bool {
		isListed := slices.ContainsFunc(listed, func(other *twinv1.RunDemand) bool { return other.GetId() == d.GetId() })
		if !isListed {
			d.releaseLease()
		}
		return !isListed
	})
	for _, reported := range listed {
		index := slices.IndexFunc(a.demands, func(d *demand) bool { return d.GetId() == reported.GetId() })
		if index < 0 {
			index = len(a.demands)
			s.addDemand(a, reported)
		}
		d := a.demands[index]
		d.RunDemand = reported
		a.recordViolation(reported)
		d.isSettled = d.isSettled || reported.GetState() != twinv1.DemandState_DEMAND_STATE_UNSPECIFIED
		if reported.GetState() == twinv1.DemandState_DEMAND_STATE_LOCAL {
			d.releaseLease()
			s.recordRunHolder(d, a.worker)
		}
	}
}

func (s *Scheduler) addDemand(a *attempt, reported *twinv1.RunDemand) {
	if !a.isDemanding {
		s.demanding, a.isDemanding = append(s.demanding, a), true
	}
	a.demands, a.hasDelegated = append(a.demands, &demand{RunDemand: reported}), true
}

func (a *attempt) recordViolation(reported *twinv1.RunDemand) {
	// Only the candidate of a replicate is differential or of no use to other changes.
	isReplicate := reported.GetNeedsLog() || !reported.GetShared()
	if isReplicate && !reported.GetSpeculative() && !a.hasViolation && !a.task.input.Options.NoReuse {
		a.hasViolation = true
		for _, r := range a.task.rehearsals {
			r.violatedCount++
		}
	}
}

// setWaiting frees the slot of an attempt while it waits for other workers' runs.
func (a *attempt) setWaiting(isWaiting bool) {
	if a.slot == pacedSlot || isWaiting == (a.slot == waitingSlot) {
		return
	}
	if isWaiting {
		a.moveToSlot(waitingSlot)
	} else {
		a.moveToSlot(coreSlot)
	}
}

// dropDemands releases the leases of an attempt that ends. A further attempt demands its replicates at once.
func (a *attempt) dropDemands() {
	for _, d := range a.demands {
		d.releaseLease()
	}
	a.demands = nil
	a.task.expectsViolation = a.task.expectsViolation || a.hasViolation && a.task.canDelegate()
}

// canDelegate reports whether t's first control run may execute on another worker.
func (t *task) canDelegate() bool { return t.input.Options.Partitions == 0 && !t.isPaced() }

func (t *task) isLikelyViolated() bool {
	return len(t.rehearsals) > 0 && t.rehearsals[0].violatedCount >= minViolatedScenarios && t.canDelegate()
}

// unblockAttempts serves the demands for which attempts wait, ahead of the queued tasks.
func (p *placement) unblockAttempts() {
	for _, a := range p.scheduler.demanding {
		if a.slot == waitingSlot {
			p.answerDemands(a, (*demand).GetBlocking)
		}
	}
}

// grantDemands answers the open demands, oldest attempt first. It leases only the cores in p.free.
func (p *placement) grantDemands() {
	s := p.scheduler
	s.demanding = slices.DeleteFunc(s.demanding, func(a *attempt) bool {
		p.answerDemands(a, (*demand).isOpen)
		a.isDemanding = slices.ContainsFunc(a.demands, (*demand).isOpen)
		return !a.isDemanding
	})
}

func (p *placement) answerDemands(a *attempt, isSelected func(*demand) bool) {
	var grants []*twinv1.RunGrant
	for _, d := range a.demands {
		if d.isSettled || !isSelected(d) {
			continue
		}
		if target := p.placeDemand(a.task, d); target != nil {
			d.isSettled = true
			grants = append(grants, &twinv1.RunGrant{DemandId: d.GetId(), Address: target.address, HasCore: d.lease != nil})
		} else if !d.isAnswered {
			grants = append(grants, &twinv1.RunGrant{DemandId: d.GetId()})
		}
		d.isAnswered = true
	}
	if len(grants) > 0 {
		p.scheduler.sendMessage(a.worker, &twinv1.SessionResponse{Message: &twinv1.SessionResponse_RunGrants{
			RunGrants: &twinv1.RunGrants{TaskId: a.task.identity.GetId(), Grants: grants},
		}})
	}
}

// placeDemand returns the holder of a run, or else a worker with an idle core, or nil.
func (p *placement) placeDemand(t *task, d *demand) *worker {
	target := p.scheduler.findRunHolder(t, d)
	if target == nil {
		if d.GetSpeculative() && len(p.free)*reserveDivisor <= p.scheduler.activeWorkerCount {
			return nil
		}
		if target = p.selectIdleCore(t, d.GetFailedAddress()); target == nil {
			return nil
		}
		p.scheduler.recordRunHolder(d, target)
	}
	if target.hasFreeSlot() {
		d.lease = target
		target.usedSlots[coreSlot]++
		target.leaseCount++
		p.removeIfFull(target)
	}
	return target
}

func (s *Scheduler) recordRunHolder(d *demand, w *worker) {
	if d.GetShared() {
		s.runHolders.Add(string(d.GetKey()), runHolder{w, w.heartbeat.GetBootId(), d.GetNeedsLog()})
	}
}

func (s *Scheduler) findRunHolder(t *task, d *demand) *worker {
	if !d.GetShared() {
		return nil
	}
	if d.GetFirstControl() {
		if w := t.findControlHolder(d.GetFailedAddress()); w != nil {
			return w
		}
	}
	holder, isKnown := s.runHolders.Get(string(d.GetKey()))
	if !isKnown || !holder.worker.isResponsive() || holder.worker.address == d.GetFailedAddress() ||
		holder.worker.heartbeat.GetBootId() != holder.bootID || d.GetNeedsLog() && !holder.hasLog {
		return nil
	}
	return holder.worker
}

// findControlHolder returns the worker from which a task without affinity gets its control's result, or nil.
func (t *task) findControlHolder(excludedAddress string) (holder *worker) {
	if t.hasAffinity() || t.input.Options.NoReuse {
		return nil
	}
	for _, held := range t.group.holdings {
		switch {
		case !held.worker.isResponsive() || held.worker.address == excludedAddress:
		case held.isReady:
			return held.worker
		case holder == nil:
			holder = held.worker
		}
	}
	return holder
}

func (w *worker) isResponsive() bool { return w.takesTasks() && !w.speed.isSlow }
