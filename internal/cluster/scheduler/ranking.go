package scheduler

import (
	"cmp"
	"slices"
)

const (
	// maxComparedWorkers free workers, besides the holders, are ranked for one task.
	maxComparedWorkers = 32
	// A snapshot is being distributed while one in loadingDivisor of the free workers still loads it.
	loadingDivisor = 4
)

// workerRank orders the free workers for one task; less is better.
type workerRank struct {
	worker *worker
	// penalty has one bit for each of: failed the task, is slow, lacks the snapshot, lacks the control run.
	penalty int
	// heldSecondsPerCore spreads the affinity groups, and keeps other work off their holders.
	heldSecondsPerCore float64
	utilization        float64
	rendezvousScore    uint64
}

const (
	lacksControlPenalty = 1 << iota
	lacksSnapshotPenalty
	slowPenalty
	failedPenalty
)

func (t *task) rankWorker(w *worker) workerRank {
	rank := workerRank{worker: w, utilization: w.computeUtilization(), heldSecondsPerCore: t.group.snapshot.heldSeconds[w] / float64(w.countCores())}
	if w.speed.isSlow {
		rank.penalty |= slowPenalty
	}
	if !w.hasSnapshot(t.input) {
		rank.penalty |= lacksSnapshotPenalty
	}
	return rank
}

// compareRanks orders workers for a task that becomes a holder, or with !becomesHolder for any other work.
func compareRanks(a, b *workerRank, becomesHolder bool) int {
	first, second := cmp.Compare(a.utilization, b.utilization), cmp.Compare(a.heldSecondsPerCore, b.heldSecondsPerCore)
	if becomesHolder {
		first, second = second, first
	}
	return cmp.Or(cmp.Compare(a.penalty, b.penalty), first, second,
		cmp.Compare(a.worker.load.cpuSeconds, b.worker.load.cpuSeconds), cmp.Compare(a.rendezvousScore, b.rendezvousScore))
}

// ranking holds the workers that were free for the tasks of one snapshot when a step first needed one, best first.
type ranking struct {
	ranks []workerRank
	// maxHoldings is 0 unless the snapshot is being distributed. It keeps the first workers from taking every group.
	maxHoldings int
}

func (p *placement) getRanking(t *task) *ranking {
	current := p.rankings[t.input.SnapshotID]
	if current == nil {
		current = &ranking{ranks: make([]workerRank, 0, len(p.free))}
		for _, w := range p.free {
			if !w.isLoading(t.input) {
				current.ranks = append(current.ranks, t.rankWorker(w))
			}
		}
		slices.SortFunc(current.ranks, func(a, b workerRank) int { return compareRanks(&a, &b, false) })
		if (len(p.free)-len(current.ranks))*loadingDivisor > len(p.free) {
			current.maxHoldings = (len(t.group.snapshot.groups) + len(p.free) - 1) / len(p.free)
		}
		p.rankings[t.input.SnapshotID] = current
	}
	for len(current.ranks) > 0 && !current.ranks[0].worker.hasFreeSlot() {
		current.ranks = current.ranks[1:]
	}
	return current
}

// selectWorker returns the best free worker that has room for t, or nil.
func (p *placement) selectWorker(t *task) *worker {
	current, hasAffinity := p.getRanking(t), t.hasAffinity()
	var best workerRank
	compareWorker := func(w *worker) bool {
		needsControl := hasAffinity && w.holdings[t.group] == nil
		if !t.canStartOn(w) || needsControl && current.maxHoldings > 0 && w.countHoldings(t.group.snapshot) >= current.maxHoldings {
			return false
		}
		rank := t.rankWorker(w)
		rank.rendezvousScore = t.group.computeRendezvousScore(w)
		if needsControl || !hasAffinity && !t.prefersHolder(w) {
			rank.penalty |= lacksControlPenalty
		}
		if w == t.lastFailedWorker {
			rank.penalty |= failedPenalty
		}
		if best.worker == nil || compareRanks(&rank, &best, needsControl) < 0 {
			best = rank
		}
		return true
	}
	current.visitBest(compareWorker)
	for index := 0; !t.isPrewarm() && len(current.ranks) > maxComparedWorkers && index < len(t.group.holdings); index++ {
		compareWorker(t.group.holdings[index].worker)
	}
	return best.worker
}

// prefersHolder reports whether w holds t's control run, and would keep a free core for the tasks that need its log.
// A full candidate run there fetches no result, and finds the control's decisions in the cache of process controllers.
func (t *task) prefersHolder(w *worker) bool {
	return w.holdings[t.group] != nil && w.usedSlots[coreSlot]+1 < w.countCores() && !t.input.Options.NoReuse
}

// selectIdleCore returns a worker of normal speed that has t's snapshot and a free core, or nil.
func (p *placement) selectIdleCore(t *task, excludedAddress string) (best *worker) {
	p.getRanking(t).visitBest(func(w *worker) bool {
		isUsable := !w.speed.isSlow && w.address != excludedAddress && w.hasSnapshot(t.input)
		if isUsable && (best == nil || w.computeUtilization() < best.computeUtilization()) {
			best = w
		}
		return true
	})
	return best
}

// visitBest passes the workers with a free slot to compare, until that has accepted maxComparedWorkers.
func (r *ranking) visitBest(compare func(*worker) bool) {
	for index, count := 0, 0; index < len(r.ranks) && count < maxComparedWorkers; index++ {
		if w := r.ranks[index].worker; w.hasFreeSlot() && compare(w) {
			count++
		}
	}
}

func (w *worker) computeUtilization() float64 {
	return float64(len(w.attempts)+w.leaseCount-w.usedSlots[waitingSlot]) / float64(w.countCores())
}

func (w *worker) countHoldings(snapshot *snapshotAffinity) (count int) {
	for group := range w.holdings {
		if group.snapshot == snapshot {
			count++
		}
	}
	return count
}
