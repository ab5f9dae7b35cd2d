package telemetry

import (
	"fmt"
	"sync/atomic"
)

// maxReplicaDifference is the largest CPU difference that two measurements of one host at one time, such as
// those of two Prometheus replicas, are expected to have.
const maxReplicaDifference = CPUScale / 20

// conflictCounts counts the rows of a host whose CPU differs from that of the chosen row with the same timestamp.
type conflictCounts struct{ all, large atomic.Int32 }

// countConflicts returns the counts by host, or nil if no two samples share a cell. It compares with the
// finished grid, so that the result does not depend on the order of rows.
func (g *grid) countConflicts(batches []batch) []conflictCounts {
	if !g.hasCollision.Load() {
		return nil
	}
	counts := make([]conflictCounts, g.hostCount)
	runInParallel(len(batches), func(index int) {
		for _, packed := range batches[index].samples {
			s := batches[index].unpack(packed)
			cell, value := g.locateSample(s)
			if cell == nil {
				continue
			}
			chosen := cell.Load()
			if chosen == value || chosen&^cellCPUMask != value&^cellCPUMask {
				continue
			}
			counts[s.host].all.Add(1)
			if chosen-value > maxReplicaDifference {
				counts[s.host].large.Add(1)
			}
		}
	})
	return counts
}

// checkConflicts refuses a file that holds several series per host, such as one for each CPU mode, and warns of
// occasional or small conflicts.
func (r *Recording) checkConflicts(counts []conflictCounts, hostNames []string) error {
	var conflictingHosts []string
	for host := range counts {
		if largeCount := int(counts[host].large.Load()); largeCount > max(len(r.Series[host].CPU)/4, 3) {
			return fmt.Errorf("host %q has %d rows whose CPU conflicts with another row of the same timestamp; "+
				"export one series per host, not one per CPU mode, core or container", hostNames[host], largeCount)
		}
		if counts[host].all.Load() > 0 {
			conflictingHosts = append(conflictingHosts, hostNames[host])
		}
	}
	r.Coverage.AddWarning("hosts with different CPU values for one timestamp, of which the highest is used", conflictingHosts)
	return nil
}
