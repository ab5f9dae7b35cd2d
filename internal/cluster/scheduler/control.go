package scheduler

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kobaltline/twin/internal/rpc/workerlink"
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
	// minPairSeconds is the least CPU time of its finished differential pairs, or 0.
	minPairSeconds float64
	// lastStart is when a holder last got one of the tasks.
	lastStart time.Time
	// fullIn is the last placement that found no holder with room. holderCoreCount is valid during it.
	fullIn          *placement
	holderCoreCount int
	// fetchCount rotates the holders that serve the result.
	fetchCount int
}

// computeControlKey names the first control run of a scenario. That of a relative scenario depends on the change. For a
// narrow change it is a difference from the fault-free control, and most wide changes have the same one.
func computeControlKey(input *Input, scenario Scenario) uint64 {
	if scenario.IsFaultFree || scenario.IsRelative && !input.IsWide {
		return workerlink.ComputeFaultFreeKey(input.getRecordingID(), 0)
	}
	return xxhash.Sum64String(input.getRecordingID() + scenario.Digest)
}

// attachControl sets t.control from t.reuse.
func (s *Scheduler) attachControl(t *task) {
	if t.reuse == nil {
		return
	}
	t.control = s.getControl(t.reuse.GetControlKey())
	t.control.taskCount++
	if t.isControl() && t.copyIndex == 0 {
		t.control.task = t
	}
}

func (s *Scheduler) detachControl(t *task) {
	if t.control == nil {
		return
	}
	t.control.taskCount--
	if t.control.task == t {
		t.control.task = nil
	}
	s.removeControlIfUnused(t.control)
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

// isReportedBy reports whether w has finished the log.
func (c *control) isReportedBy(w *worker) bool {
	return slices.Contains(w.heartbeat.GetControlKeys(), c.key)
}

func (c *control) isFinished() bool { return slices.ContainsFunc(c.holders, c.isReportedBy) }

// findHolder returns the oldest holder that takes tasks, which is the most likely to have finished the run, or nil.
func (c *control) findHolder() *worker {
	if index := slices.IndexFunc(c.holders, (*worker).takesTasks); index >= 0 {
		return c.holders[index]
	}
	return nil
}

// hasMoreHoldersThan counts the holders that take tasks.
func (c *control) hasMoreHoldersThan(count int) bool {
	if len(c.holders) <= count {
		return false
	}
	for _, w := range c.holders {
		if w.takesTasks() {
			count--
		}
	}
	return count < 0
}

// selectSource returns the holder from which the next full run fetches the result, or nil. Those that have reported
// the log take turns.
func (c *control) selectSource() *worker {
	for range c.holders {
		c.fetchCount++
		w := c.holders[c.fetchCount%len(c.holders)]
		if w.takesTasks() && c.isReportedBy(w) {
			return w
		}
	}
	return c.findHolder()
}

// awaitsItsTask reports whether the run has no holder, and a queued task of the given level or a more urgent one.
func (c *control) awaitsItsTask(level int) bool {
	return c.task != nil && c.task.queue != nil && c.task.getLevelIn(c.task.owner) <= level && c.findHolder() == nil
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
