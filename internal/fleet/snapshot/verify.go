package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// ErrInvalidTelemetry marks the errors of VerifyTelemetry that are not failures to fetch a chunk.
var ErrInvalidTelemetry = errors.New("invalid telemetry")

// VerifyTelemetry checks that every telemetry chunk of an opened snapshot decodes, and that its
// stored summaries are those of its samples. Runs trust the summaries, so a wrong one could hide a
// saturated host. Format version 1 has none, and is not checked.
func (s *Snapshot) VerifyTelemetry(ctx context.Context) error {
	if s.Manifest.FormatVersion == deltaFormatVersion {
		return nil
	}
	fleet := s.Fleet
	fleet.PackedCPU = newPackedCPU(&fleet, s.Manifest.Telemetry)
	return s.fetchTelemetry(ctx, func(rangeIndex, blockIndex int, chunk []byte) error {
		if err := fleet.verifyChunk(rangeIndex, blockIndex, chunk); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidTelemetry, err)
		}
		return nil
	})
}

// verifyChunk does not retain chunk.
func (f *Fleet) verifyChunk(rangeIndex, blockIndex int, chunk []byte) error {
	if err := f.PackedCPU.setChunk(rangeIndex, blockIndex, chunk); err != nil {
		return err
	}
	serviceRange, block := &f.PackedCPU.ranges[rangeIndex], f.PackedCPU.blocks[blockIndex]
	defer func() { serviceRange.chunks[blockIndex] = packedChunk{} }()
	stored, computed := make([]SampleSummary, block.end-block.start), make([]SampleSummary, block.end-block.start)
	var samples CPUBlock
	for service := serviceRange.firstService; service < serviceRange.endService; service++ {
		slotCount := len(f.Services[service].Slots)
		if !readSummaries(f.PackedCPU.getRecord(service, blockIndex), int64(slotCount), 1, stored) {
			continue
		}
		f.UnpackServingCPU(service, block.start, &samples)
		if samples.summarizeRows(slices.Repeat([]uint32{1}, slotCount), computed); !slices.Equal(stored, computed) {
			return fmt.Errorf("the summaries of service %q differ from its samples %d to %d", f.Services[service].Name, block.start, block.end-1)
		}
	}
	return nil
}
