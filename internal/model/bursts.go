package model

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/vec"
)

// smoothingRadius is the time on each side of a sample from which its expected value is estimated.
const smoothingRadius = 5 * spec.Minute

// drawBursts varies the service's arrivals in this tick, and the service times of each live host.
func (s *service) drawBursts() {
	s.block.SetArrivalBurst(int(s.lane), s.random.drawScore(0, purposeArrivals, s.shard.now))
	for _, slot := range s.listSlots(classLive) {
		s.block.SetServiceTimeBurst(int(s.lane), slot, s.random.drawScore(slot, purposeServiceTimes, s.shard.now))
	}
}

// removeRecordedBursts removes from the CPU samples the variation that the service's request count explains. A run
// draws its own bursts, which differ by replicate and follow its load. rows has the slots' weights for each sample.
func (r *reference) removeRecordedBursts(rows [][]uint16, interval spec.Duration) {
	commonVariance, ownVariance := r.profile.ComputeSamplingVariance(convertToSeconds(interval))
	filter := noiseFilter{radius: int(smoothingRadius / interval), means: make([]int64, len(rows))}
	for index, row := range rows {
		var sum, servingCount int64
		for _, weight := range row {
			sum, servingCount = sum+int64(weight), servingCount+int64(min(weight, 1))
		}
		filter.means[index] = sum / max(servingCount, 1)
	}
	means := filter.smoothSeries(commonVariance, func(index int) (int64, bool) {
		return filter.means[index], filter.means[index] > 0
	})
	for slot := range r.slots {
		offsets := filter.smoothSeries(ownVariance, func(index int) (int64, bool) {
			return int64(rows[index][slot]) - filter.means[index], rows[index][slot] > 0
		})
		for index, row := range rows {
			if row[slot] > 0 {
				row[slot] = uint16(clamp(means[index]+offsets[index], 1, snapshot.CPUScale))
			}
		}
	}
}

// noiseFilter is an adaptive Wiener filter for series whose noise has a variance proportional to means.
type noiseFilter struct {
	radius int
	means  []int64
}

// smoothSeries moves each value toward the mean of its window, until the window has lost the variance of the noise. A
// step or a spike that exceeds the noise thus stays. noiseVariance is that at a utilization of 1.
func (f *noiseFilter) smoothSeries(noiseVariance vec.Float, getValue func(index int) (_ int64, exists bool)) []int64 {
	// The variance of pure noise in one window can be twice its expected value.
	const noiseMargin = 2
	var count, sum, squareSum int64
	addToWindow := func(index int, sign int64) {
		if index < 0 || index >= len(f.means) {
			return
		}
		if value, exists := getValue(index); exists {
			count, sum, squareSum = count+sign, sum+sign*value, squareSum+sign*value*value
		}
	}
	for index := range f.radius {
		addToWindow(index, 1)
	}
	smoothed := make([]int64, len(f.means))
	for index := range smoothed {
		addToWindow(index+f.radius, 1)
		addToWindow(index-f.radius-1, -1)
		value, exists := getValue(index)
		if !exists {
			continue
		}
		mean, variance := vec.Divide(sum, count), vec.Divide(count*squareSum-sum*sum, count*count).Max(1)
		noise := noiseVariance.Mul(vec.Float(noiseMargin * snapshot.CPUScale * f.means[index]))
		gain := variance.Sub(noise).Max(0).Div(variance).Sqrt()
		smoothed[index] = int64(mean.Add(gain.Mul(vec.Float(value).Sub(mean))).Add(0.5).Floor())
	}
	return smoothed
}
