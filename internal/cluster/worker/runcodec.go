package worker

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
)

const (
	maxUncompressedRunBytes = 64 << 10
	// compressedRunPrefix starts no JSON document.
	compressedRunPrefix = "zstd:"
)

// The constructors fail only for an invalid option.
var (
	runEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	runDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

// encodeRun returns the form in which a requested run passes through the leader. Each fault of a fleet-wide change can list all
// services, and only the requests that fit in one message execute in parallel. So those lists are delta-encoded, which compresses well.
func encodeRun(run model.RunSpec) []byte {
	encoded, _ := json.Marshal(convertFaultServices(run, encodeDeltas)) // A RunSpec always encodes.
	if len(encoded) <= maxUncompressedRunBytes {
		return encoded
	}
	return runEncoder.EncodeAll(encoded, []byte(compressedRunPrefix))
}

func decodeRun(encoded []byte) (run model.RunSpec, err error) {
	if block, isCompressed := bytes.CutPrefix(encoded, []byte(compressedRunPrefix)); isCompressed {
		if encoded, err = runDecoder.DecodeAll(block, nil); err != nil {
			return run, err
		}
	}
	var request engine.Request
	err = json.Unmarshal(encoded, &request)
	return convertFaultServices(request.RunSpec, decodeDeltas), err
}

// convertFaultServices returns a copy of run. convert modifies the copy of each Fault.Services in place.
func convertFaultServices(run model.RunSpec, convert func(services []int)) model.RunSpec {
	convertFaults := func(faults []model.Fault) []model.Fault {
		faults = slices.Clone(faults)
		for index := range faults {
			faults[index].Services = slices.Clone(faults[index].Services)
			convert(faults[index].Services)
		}
		return faults
	}
	run.Faults = convertFaults(run.Faults)
	if run.Cone != nil {
		run.Cone = new(*run.Cone)
		run.Cone.Faults = convertFaults(run.Cone.Faults)
	}
	return run
}

func encodeDeltas(values []int) {
	for index := len(values) - 1; index > 0; index-- {
		values[index] -= values[index-1]
	}
}

func decodeDeltas(deltas []int) {
	for index := 1; index < len(deltas); index++ {
		deltas[index] += deltas[index-1]
	}
}
