package distributed

import (
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestPartitionIsHotOnlyAfterAllHaveReported(t *testing.T) {
	a, reviewedStats := &attempt{run: &run{}, stats: make([]sim.Stats, 8)}, make([]sim.Stats, 8)
	a.stats[0] = sim.Stats{GVTRounds: 1, EventsExecuted: 1000}
	testsupport.AssertEqual(t, "hot after one report", a.hasHotPartition(reviewedStats), false)
	for index := 1; index < len(a.stats); index++ {
		a.stats[index] = sim.Stats{GVTRounds: 1, EventsExecuted: 10}
	}
	testsupport.AssertEqual(t, "hot after all reports", a.hasHotPartition(reviewedStats), true)
}
