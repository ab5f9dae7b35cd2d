package scheduler

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// control is one control run, on any config of its recording. A worker that has or is computing its log is a holder.
type control struct {
	key     uint64
	holders []*worker
	// task computes only this run. It may be nil.
	task *task
	// taskCount counts the tasks that use the run. queuedSeconds is the predicted cost of the queued differential ones.
	taskCount     int
	queuedSeconds float64
	// lastStart is when a holder last got one of the tasks.
	lastStart time.Time
	// fullIn is the last placement that found no holder with room. holderCoreCount is valid during it.
	fullIn          *placement
	holderCoreCount int
}

// computeControlKey names the first control run of a scenario. That of a relative scenario depends on the change,
// but is a difference from the fault-free control, which all relative scenarios share.
func computeControlKey(recordingID string, scenario Scenario) uint64 {
	if scenario.IsRelative {
		return xxhash.Sum64String(recordingID)
	}
	return xxhash.Sum64String(recordingID + scenario.Digest)
}

func (s *Scheduler) getControl(key uint64) *control {
	if s.controls[key] == nil {
		s.controls[key] = &control{key: key}
	}
	return s.controls[key]
}

func (s *Scheduler) removeControlIfUnused(c *control) {
	if c.taskCount+len(c.holders) == 0 {
		delete(s.controls, c.key)
	}
}

func (c *control) addHolder(w *worker) {
	if !w.controls[c] {
		w.controls[c] = true
		c.holders = append(c.holders, w)
		c.holderCoreCount += w.countCores()
		c.fullIn = nil
	}
}

// findHolder returns the oldest holder that takes tasks, which is the most likely to have finished the run, or nil.
func (c *control) findHolder() *worker {
	if index := slices.IndexFunc(c.holders, (*worker).takesTasks); index >= 0 {
		return c.holders[index]
	}
	return nil
}

// awaitsItsTask reports whether the run has no holder, and a queued task of the given priority or a more urgent one.
func (c *control) awaitsItsTask(priority int) bool {
	return c.task != nil && c.task.queue != nil && c.task.owner.flow.priority <= priority && c.findHolder() == nil
}

// setHeldControls makes w a holder of exactly the controls with the given keys, and those of its attempts.
func (s *Scheduler) setHeldControls(w *worker, keys []uint64) {
	isHeld := make(map[*control]bool, len(keys))
	for _, key := range keys {
		isHeld[s.getControl(key)] = true
	}
	for _, a := range w.attempts {
		if a.holdsControl {
			isHeld[a.task.control] = true
		}
	}
	for held := range isHeld {
		held.addHolder(w)
	}
	for former := range w.controls {
		if !isHeld[former] {
			delete(w.controls, former)
			former.holders = removeElement(former.holders, w)
			s.removeControlIfUnused(former)
		}
	}
}
