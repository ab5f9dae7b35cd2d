package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// ErrInvalidTelemetry marks the errors of VerifyTelemetry that are not failures to fetch a chunk.
var ErrInvalidTelemetry = errors.New("invalid telemetry")

// VerifyTelemetry checks that every telemetry chunk of an opened snapshot decodes, and that what is stored
// twice agrees. Runs trust the summaries of samples, so a wrong one could hide a saturated host.
// Format version 1 has none, and is not checked.
func (s *Snapshot) VerifyTelemetry(ctx context.Context) error {
	if s.Manifest.FormatVersion == deltaFormatVersion {
		return nil
	}
	fleet := s.Fleet
	fleet.PackedCPU = newPackedCPU(&fleet, s.Manifest.Telemetry)
	return s.fetchTelemetry(ctx, s.Manifest.listRanges(), func(rangeIndex int, samples sampleBlock, chunk []byte) error {
		err := fleet.PackedCPU.setChunk(rangeIndex, samples, chunk)
		for blockIndex, end := fleet.PackedCPU.findBlocks(samples); blockIndex < end && err == nil; blockIndex++ {
			err = fleet.verifyBlock(rangeIndex, blockIndex)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidTelemetry, err)
		}
		return nil
	})
}

// verifyBlock checks the summaries of a time block, and then releases it.
func (f *Fleet) verifyBlock(rangeIndex, blockIndex int) error {
	serviceRange, block := &f.PackedCPU.ranges[rangeIndex], f.PackedCPU.blocks[blockIndex]
	defer func() { serviceRange.blocks[blockIndex] = packedBlock{} }()
	stored, computed := make([]SampleSummary, block.end-block.start), make([]SampleSummary, block.end-block.start)
	var samples CPUBlock
	for service := serviceRange.firstService; service < serviceRange.endService; service++ {
		slotCount := len(f.Services[service].Slots)
		if !readSummaries(f.PackedCPU.getRecord(service, blockIndex, &samples), int64(slotCount), 1, stored) {
			continue
		}
		f.UnpackServingCPU(service, block.start, &samples)
		if samples.summarizeRows(slices.Repeat([]uint32{1}, slotCount), computed); !slices.Equal(stored, computed) {
			return fmt.Errorf("the summaries of service %q differ from its samples %d to %d", f.Services[service].Name, block.start, block.end-1)
		}
	}
	return nil
}
