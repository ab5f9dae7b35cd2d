package distributed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// checkpointWriter stores one worker's parts of an attempt's checkpoints, on that worker and on checkpointCopyCount
// others. The coordinator learns only where they are.
type checkpointWriter struct {
	host   *host
	ctx    context.Context
	cancel context.CancelFunc
	writes sync.WaitGroup
	// previousStep is that of the last checkpoint. The coordinator requests none before the previous one is complete.
	previousStep int64
}

func (h *host) newCheckpointWriter() *checkpointWriter {
	w := &checkpointWriter{host: h, previousStep: h.plan.GetResume().GetStep()}
	w.ctx, w.cancel = context.WithCancel(h.ctx)
	return w
}

func (w *checkpointWriter) close() {
	w.cancel()
	w.writes.Wait()
}

// startStoring is the kernel's timewarp.Options.OnCheckpoint.
func (w *checkpointWriter) startStoring(checkpoint timewarp.Checkpoint) {
	step, previousStep := int64(checkpoint.Step), w.previousStep
	w.previousStep = step
	w.writes.Go(func() {
		report := newStatsReport(checkpoint.Stats)
		report.CheckpointStep, report.EventCount, report.CheckpointParts = step, checkpoint.EventCount, map[uint32]*twinv1.CheckpointPart{}
		var segments []*twinv1.CheckpointSegment
		for shard, data := range checkpoint.Parts {
			part := &twinv1.CheckpointPart{}
			for compressed := range compressSegments(data) {
				segments = append(segments, &twinv1.CheckpointSegment{
					RunId: w.host.id, Step: step, Shard: uint32(shard), Index: part.GetSegmentCount(), Data: compressed, PreviousStep: previousStep,
				})
				part.SegmentCount++
			}
			report.CheckpointParts[uint32(shard)] = part
		}
		clear(checkpoint.Parts)
		holders := w.storeCopies(segments)
		for _, part := range report.GetCheckpointParts() {
			part.Holders = holders
		}
		if w.ctx.Err() == nil {
			w.host.sendReport(report)
		}
	})
}

// storeCopies returns the workers that have stored all segments. This one is last, because others need its segments
// mostly after it has failed.
func (w *checkpointWriter) storeCopies(segments []*twinv1.CheckpointSegment) (holders []string) {
	node := w.host.node
	for _, address := range orderByMachine(node.config.Address, w.host.plan.GetCopyCandidates()) {
		if len(holders) < checkpointCopyCount && !node.IsSuspected(address) && w.tryStoring(address, segments) {
			holders = append(holders, address)
		}
	}
	if w.tryStoring(node.config.Address, segments) {
		holders = append(holders, node.config.Address)
	}
	return holders
}

func (w *checkpointWriter) tryStoring(address string, segments []*twinv1.CheckpointSegment) bool {
	w.host.checkpointHolders.Store(address, nil)
	for _, segment := range segments {
		_, err := w.host.node.callPeer(w.ctx, address, &twinv1.PeerRequest{Message: &twinv1.PeerRequest_StoreSegment{StoreSegment: segment}})
		if w.ctx.Err() != nil {
			return false
		}
		if err != nil {
			w.host.node.config.Logger.Warn("checkpoint was not copied", "error", err)
			return false
		}
	}
	return true
}

// deleteCheckpoints deletes, in the background, the segments that this worker has stored anywhere.
func (r *hostedRun) deleteCheckpoints() {
	request := &twinv1.PeerRequest{Message: &twinv1.PeerRequest_DeleteRunId{DeleteRunId: r.id}}
	for address := range r.checkpointHolders.Range {
		go func() { _, _ = r.node.callPeer(r.node.ctx, address.(string), request) }() // A segment that is not deleted expires.
	}
}

// fetchCheckpoint returns the hosted shards' parts of the checkpoint from which the attempt resumes, or nil.
func (h *host) fetchCheckpoint() (map[int][]byte, error) {
	resume := h.plan.GetResume()
	if resume == nil {
		return nil, nil
	}
	parts := map[int][]byte{}
	for _, shard := range h.listShards() {
		part, err := h.fetchPart(resume, shard)
		if err != nil {
			return nil, err
		}
		parts[shard] = part
	}
	return parts, nil
}

func (h *host) fetchPart(checkpoint *twinv1.RunCheckpoint, shard int) ([]byte, error) {
	part := checkpoint.GetParts()[shard]
	var errs []error
	for _, address := range slices.Concat([]string{h.node.config.Address}, part.GetHolders()) {
		data, err := joinSegments(int(part.GetSegmentCount()), func(index int) ([]byte, error) {
			segment := &twinv1.CheckpointSegment{RunId: checkpoint.GetRunId(), Step: checkpoint.GetStep(), Shard: uint32(shard), Index: uint32(index)}
			response, err := h.node.callPeer(h.ctx, address, &twinv1.PeerRequest{Message: &twinv1.PeerRequest_LoadSegment{LoadSegment: segment}})
			return response.GetChunk(), err
		})
		if err == nil || h.ctx.Err() != nil {
			return data, context.Cause(h.ctx)
		}
		errs = append(errs, err)
	}
	// The causes are not wrapped, because the failure of a holder is no reason to exclude a worker from the run.
	return nil, fmt.Errorf("%w: no worker has the part of shard %d: %s", timewarp.ErrInvalidCheckpoint, shard, errors.Join(errs...).Error())
}
