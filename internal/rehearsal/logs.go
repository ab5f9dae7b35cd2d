package rehearsal

import (
	"slices"

	"github.com/kobaltline/twin/internal/rehearsal/engine"
)

// ListLogs returns the stored logs of a run, on any snapshots of its recording, the latest first.
func (c *ControlCache) ListLogs(run RunID) (logs []*engine.Log) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	controls := slices.DeleteFunc(c.controls.Values(), func(stored *storedControl) bool { return stored.key.run != run || stored.log == nil })
	slices.SortStableFunc(controls, func(a, b *storedControl) int { return b.storedAt.Compare(a.storedAt) })
	for _, stored := range controls {
		logs = append(logs, stored.log)
	}
	return logs
}
