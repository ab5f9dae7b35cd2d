package scheduler

import "slices"

// placeRunsOfDrainingWorkers gives the idle cores of each draining worker the pairs that its verdicts need, and that no other worker
// has taken. It would otherwise idle until its timeout, and lose those verdicts.
func (p *placement) placeRunsOfDrainingWorkers() {
	for _, w := range p.workers {
		// A divided fleet's runs need the worker's group.
		if !w.heartbeat.GetDraining() || w.heartbeat.GetModelVersion() != p.config.ModelVersion || w.isStraggler || w.holdsOneRecording {
			continue
		}
		for _, a := range slices.Clone(w.attempts) {
			for _, t := range a.requestedRuns {
				isOverdue := t.queue == &t.owner.queues[neededQueue] && p.now.Sub(t.readyAt).Seconds() >= t.predictControlSeconds()
				if isOverdue && !t.isControl() && w.computeLoad(lastLevel) < 1 && p.mayExecute(t, w) {
					p.assignTask(t, w)
				}
			}
		}
	}
}
