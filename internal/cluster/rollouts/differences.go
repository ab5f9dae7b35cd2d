package rollouts

import (
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// differenceReuseFactor is how many times its own duration a comparison of all hosts stays valid.
	differenceReuseFactor = 20
	// After comparisonTimeout, a large fleet's previous comparison answers, unless it ended over maxComparisonAge ago.
	comparisonTimeout, maxComparisonAge = 500 * time.Millisecond, time.Minute
)

// comparison is the result of one scan of all hosts.
type comparison struct {
	differences api.HostDifferences
	// readCount counts the scan's waits for the store, and readDuration sums the reads without those.
	readCount          int
	readDuration       time.Duration
	startedAt, endedAt time.Time
}

// differenceCache bounds the share of a core that status requests spend on comparing hosts, and their wait for a busy store.
type differenceCache struct {
	mutex  sync.Mutex
	latest comparison
	// scanEnded is nil unless a scan runs.
	scanEnded chan struct{}
}

func (c *differenceCache) getDifferences(compareHosts func() comparison) api.HostDifferences {
	c.mutex.Lock()
	previous := c.latest
	if time.Since(previous.startedAt) < differenceReuseFactor*previous.readDuration {
		c.mutex.Unlock()
		return previous.differences
	}
	if c.scanEnded == nil {
		c.scanEnded = make(chan struct{})
		go c.runScan(compareHosts)
	}
	scanEnded := c.scanEnded
	c.mutex.Unlock()
	var timeout <-chan time.Time
	if previous.readCount > 1 && time.Since(previous.endedAt) < maxComparisonAge {
		timeout = time.After(comparisonTimeout)
	}
	select {
	case <-timeout:
		return previous.differences
	case <-scanEnded:
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latest.differences
}

func (c *differenceCache) runScan(compareHosts func() comparison) {
	startedAt, result := time.Now(), compareHosts()
	result.startedAt, result.endedAt = startedAt, time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.scanEnded)
	c.latest, c.scanEnded = result, nil
}

// CompareAllHosts returns the differences in the local replica, or none while that is recovering.
func (s *Service) CompareAllHosts() api.HostDifferences {
	return s.differences.getDifferences(s.compareHosts)
}

// compareHosts ends each read after maxScannedHostCount hosts, so that permits and rollbacks can pass.
func (s *Service) compareHosts() (result comparison) {
	var services []string
	for err := error(nil); err == nil && (result.readCount == 0 || len(services) > 0); result.readCount++ {
		err = s.push.ReadLocal(func(view *ledger.View, mirror *records.Mirror) error {
			readAt, reader := time.Now(), s.NewDocumentReader(view, mirror)
			if result.readCount == 0 {
				services = mirror.State.ListServiceNames()
			}
			for hostCount := 0; len(services) > 0 && hostCount < maxScannedHostCount; services = services[1:] {
				if service := services[0]; service != "" && service != plan.SpareService {
					reader.CompareHosts(service, &result.differences)
					hostCount += len(mirror.State.ListHosts(service))
				}
			}
			result.readDuration += time.Since(readAt)
			return nil
		})
	}
	return result
}
