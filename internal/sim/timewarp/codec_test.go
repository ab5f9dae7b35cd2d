package timewarp_test

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/internal/sim/wire"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// sealBytes is the length of the version and the checksum. Fuzzers reseal their input to get past it.
const sealBytes = 5

func newPingPongModel() sim.Model { return simtest.NewScriptedModel(60, newTicker(1), newTicker(0)) }

func takeCheckpoints(t testing.TB) [][][]byte {
	t.Helper()
	outcome, err := simtest.Network{Layout: simtest.NewBlockLayout(2, 2), CheckpointOdds: 2}.Run(newPingPongModel())
	testsupport.RequireNoError(t, err)
	return outcome.Checkpoints
}

func TestDecodeCheckpointRejectsInconsistentParts(t *testing.T) {
	checkpoints := takeCheckpoints(t)
	first, last := checkpoints[0], checkpoints[len(checkpoints)-1]
	corrupt := slices.Clone(first[1])
	corrupt[len(corrupt)/2] ^= 1
	for name, parts := range map[string][][]byte{
		"none": nil, "missing": first[:1], "duplicate": {first[0], first[0]}, "corrupt": {first[0], corrupt},
		"mixed 0": {first[0], last[0]}, "mixed 1": {first[0], last[1]},
		"version": {first[0], wire.Seal(slices.Clone(first[1][:len(first[1])-sealBytes]), 99)},
	} {
		if _, err := timewarp.DecodeCheckpoint(parts); err == nil {
			t.Errorf("%s: the parts were accepted", name)
		}
	}
}

func TestMergeResultsRequiresEveryLPOnce(t *testing.T) {
	part := &timewarp.PartitionResult{LPs: []sim.LPResult{{ID: 0}}}
	for _, parts := range [][]*timewarp.PartitionResult{{part}, {part, part}} {
		if _, err := timewarp.MergeResults(2, parts); err == nil {
			t.Errorf("%d parts with only LP 0 were accepted as 2 LPs", len(parts))
		}
	}
}

func FuzzDecodeCheckpoint(f *testing.F) {
	parts := takeCheckpoints(f)[2]
	f.Add(parts[0][:len(parts[0])-sealBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		checkpoint, err := timewarp.DecodeCheckpoint([][]byte{wire.Seal(slices.Clone(body), 2), parts[1]})
		if err != nil {
			return
		}
		result, err := timewarp.RunLocal(t.Context(), newPingPongModel(), simtest.NewBlockLayout(2, 1), timewarp.Options{Resume: checkpoint})
		if (result == nil) == (err == nil) {
			t.Errorf("result is %v and error %v, expected exactly one", result, err)
		}
	})
}

func FuzzDecodePartitionResult(f *testing.F) {
	encoded := (&timewarp.PartitionResult{
		LPs: []sim.LPResult{{Records: sim.RecordLog{1, 2, 3}, Failure: &sim.Failure{Cause: sim.FailureModel, Message: "m"}}}, Costs: []int64{4},
	}).Encode()
	f.Add(encoded[:len(encoded)-sealBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		result, err := timewarp.DecodePartitionResult(wire.Seal(slices.Clone(body), 1))
		if err != nil {
			return
		}
		for _, lp := range result.LPs {
			if count := len(slices.Collect(lp.Records.All())); count > len(lp.Records)/2 {
				t.Errorf("%d bytes decode to %d records", len(lp.Records), count)
			}
		}
		again, err := timewarp.DecodePartitionResult(result.Encode())
		if err != nil || !slices.Equal(again.Encode(), result.Encode()) {
			t.Errorf("the result does not survive a round trip: %v", err)
		}
	})
}

// The only requirement on an arbitrary frame is that it causes neither a panic nor a hang.
func FuzzReceive(f *testing.F) {
	h := newHarness(f, newPingPongModel(), timewarp.Options{})
	h.runPartition(1, 3)
	f.Add(false, h.inFlight[0][0], h.inFlight[0][len(h.inFlight[0])-1])
	h.runPartition(0, 3)
	f.Add(true, h.inFlight[1][0], h.inFlight[1][len(h.inFlight[1])-1])
	f.Fuzz(func(t *testing.T, toChild bool, first, second []byte) {
		h, index := newHarness(t, newPingPongModel(), timewarp.Options{}), 0
		if toChild {
			index = 1
		}
		h.runPartition(index, sim.Never)
		for _, frame := range [][]byte{first, second} {
			if h.inFlight[index] = [][]byte{frame}; h.tryPartition(index, sim.Never) != nil {
				return
			}
		}
	})
}
