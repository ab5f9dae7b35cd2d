package rollouts

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestStatusOfALargeFleetDoesNotWaitForABusyStore(t *testing.T) {
	const scanTime = 20 * time.Second
	for name, test := range map[string]struct {
		readCount, expectedScan int
		age, expectedWait       time.Duration
	}{
		"large fleet":         {24, 1, time.Second, comparisonTimeout},
		"outdated comparison": {24, 2, time.Hour, scanTime},
		"small fleet":         {1, 2, time.Second, scanTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			var cache differenceCache
			scanCount := 0
			compareHosts := func() comparison {
				time.Sleep(scanTime)
				scanCount++
				return comparison{differences: api.HostDifferences{DriftCount: scanCount}, readCount: test.readCount}
			}
			cache.getDifferences(compareHosts)
			time.Sleep(test.age)
			startTime := time.Now()
			testsupport.AssertEqual(t, "scan that answers, "+name, cache.getDifferences(compareHosts).DriftCount, test.expectedScan)
			testsupport.AssertEqual(t, "wait, "+name, time.Since(startTime), test.expectedWait)
			time.Sleep(2 * scanTime)
		})
	}
}
