package timewarp

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	// pollWorkInterval is the work, in events, between two polls of the link.
	pollWorkInterval = 512
	progressInterval = 10 * time.Millisecond
	pacingInterval   = 5 * time.Millisecond
)

// driver connects a Partition to a link and the wall clock.
type driver struct {
	partition *Partition
	link      Link
	options   Options
	startTime time.Time
	startGVT  sim.Time
	// lastGVT is the latest GVT seen, and reportedGVT the latest one passed to OnGVT.
	lastGVT, reportedGVT sim.Time
	// Times since startTime of the latest GVT advance, OnGVT call and checkpoint.
	lastAdvance, lastProgress, lastCheckpoint time.Duration
}

// RunPartition executes partition index of a run to the end time. The other partitions run
// elsewhere, with the same model, layout and Options.Resume. The link must still deliver the frames
// that it was given when RunPartition returns.
func RunPartition(
	ctx context.Context, model sim.Model, layout Layout, index int, link Link, options Options,
) (*PartitionResult, error) {
	partition, err := NewPartition(model, layout, index, link.Send, options)
	if err != nil {
		return nil, err
	}
	d := &driver{partition: partition, link: link, options: options, startTime: time.Now(), startGVT: partition.GVT()}
	partition.SetClock(func() int64 { return int64(time.Since(d.startTime)) })
	for !partition.IsDone() {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		for _, frame := range link.Poll() {
			if err := partition.Receive(frame); err != nil {
				return nil, err
			}
		}
		runnable, err := partition.Advance(pollWorkInterval, d.computePacedTime())
		if err != nil {
			return nil, err
		}
		d.observeProgress()
		d.reportProgress()
		if !runnable && !partition.IsDone() {
			d.waitForFrames(ctx)
		}
	}
	return partition.BuildResult()
}

// computePacedTime returns the latest virtual time that the pace permits.
func (d *driver) computePacedTime() sim.Time {
	if d.options.UnitsPerSecond <= 0 {
		return sim.Never
	}
	permitted := time.Since(d.startTime).Seconds() * float64(d.options.UnitsPerSecond)
	if permitted >= float64(d.partition.model.EndTime) {
		return sim.Never
	}
	return d.startGVT.Add(sim.Time(permitted))
}

// observeProgress measures GVT stalls and starts periodic checkpoints.
func (d *driver) observeProgress() {
	partition := d.partition
	if partition.GVT() == d.lastGVT {
		return
	}
	now := time.Since(d.startTime)
	partition.stats.MaxGVTStallNanoseconds = max(partition.stats.MaxGVTStallNanoseconds, int64(now-d.lastAdvance))
	d.lastGVT, d.lastAdvance = partition.GVT(), now
	if partition.cutTime != sim.Never {
		// The interval counts from the request, but half of it follows even a slow checkpoint.
		d.lastCheckpoint = max(d.lastCheckpoint, now-d.options.CheckpointInterval/2)
	} else if partition.index == 0 && d.isCheckpointDue(now) {
		d.lastCheckpoint = now
		partition.RequestCheckpoint()
	}
}

// reportProgress calls OnGVT with an unreported GVT once the rate limit permits it.
func (d *driver) reportProgress() {
	if d.options.OnGVT == nil || d.reportedGVT == d.lastGVT {
		return
	}
	if now := time.Since(d.startTime); now-d.lastProgress >= progressInterval || d.partition.IsDone() {
		d.lastProgress, d.reportedGVT = now, d.lastGVT
		d.options.OnGVT(d.lastGVT, d.partition.Stats())
	}
}

func (d *driver) isCheckpointDue(now time.Duration) bool {
	interval, isRequested := d.options.CheckpointInterval, d.options.IsCheckpointRequested
	return interval > 0 && now-d.lastCheckpoint >= interval || isRequested != nil && isRequested()
}

// waitForFrames returns when a frame has arrived, the pace has moved on or ctx is done.
func (d *driver) waitForFrames(ctx context.Context) {
	ready := d.link.Ready()
	for start := time.Now(); time.Since(start) < d.options.SpinDuration; {
		select {
		case <-ready:
			return
		default:
		}
	}
	var paceTimeout <-chan time.Time
	if d.options.UnitsPerSecond > 0 {
		paceTimeout = time.After(pacingInterval)
	}
	select {
	case <-ready:
	case <-paceTimeout:
	case <-ctx.Done():
	}
}

// RunLocal executes all partitions of a run in this process, one goroutine each. The callbacks in
// options are called concurrently, by every partition.
func RunLocal(ctx context.Context, model sim.Model, layout Layout, options Options) (*sim.Result, error) {
	if err := layout.validate(model.LPCount, 0); err != nil {
		return nil, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	parts := make([]*PartitionResult, layout.PartitionCount)
	for index, link := range NewLocalLinks(layout.PartitionCount) {
		group.Go(func() (err error) {
			parts[index], err = RunPartition(groupContext, model, layout, index, link, options)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return MergeResults(model.LPCount, parts)
}
