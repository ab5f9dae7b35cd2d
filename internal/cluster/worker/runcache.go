package worker

import (
	"sync"

	"github.com/kobaltline/twin/internal/rehearsal"
)

// runCaches holds the cache of the runs that have started since the latest determinism alarm. Nothing shows which
// stored run was wrong, so an alarm evicts all. Unfinished tasks keep the previous cache, which no later task reads.
type runCaches struct {
	maxBytes int64

	mutex         sync.Mutex
	alarmUnixNano int64
	current       *rehearsal.ControlCache
}

// getCache returns a cache that has no run from before the alarm at alarmUnixNano.
func (c *runCaches) getCache(alarmUnixNano int64) *rehearsal.ControlCache {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || alarmUnixNano > c.alarmUnixNano {
		c.alarmUnixNano, c.current = alarmUnixNano, rehearsal.NewControlCache(c.maxBytes)
	}
	return c.current
}

func (c *runCaches) getCurrentCache() *rehearsal.ControlCache { return c.getCache(0) }
