package timewarp

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/kobaltline/twin/internal/sim/wire"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// replayedNetwork returns its frames, and then io.EOF.
type replayedNetwork struct{ frames [][]byte }

func (*replayedNetwork) Send(int, []byte) {}

func (n *replayedNetwork) Receive(int) (frame []byte, _ error) {
	if len(n.frames) == 0 {
		return nil, io.EOF
	}
	frame, n.frames = n.frames[0], n.frames[1:]
	return frame, nil
}

// runWithFrame executes node 0 of two. The other node sends frame in the first round, and nothing after the second.
func runWithFrame(frame []byte) error {
	model := simtest.Model{ShardCount: 2, StepCount: 10, SendInterval: 1, EffectInterval: 1}
	network := &replayedNetwork{[][]byte{{0, flagNoPrediction}, {0, 0}, frame, {2, 0}}}
	_, err := Run(model.NewSimulation(), Options{Placement: []int{0, 1}, Network: network, OnCheckpoint: func(Checkpoint) {}})
	return err
}

func encodeFrame(minStep, sender, receiver byte, list batchList) []byte {
	return wire.AppendWords([]byte{minStep, flagCorrection, sender, receiver}, list)
}

func TestMalformedFramesEndTheRun(t *testing.T) {
	valid := encodeFrame(1, 1, 0, batchList{1, 1, 7})
	testsupport.RequireError(t, runWithFrame(valid), io.EOF)
	for name, frame := range map[string][]byte{
		"truncated":                  valid[:len(valid)-1],
		"unknown shard":              encodeFrame(1, 2, 0, batchList{1, 1, 7}),
		"from a local shard":         encodeFrame(1, 0, 0, batchList{1, 1, 7}),
		"batch longer than its list": encodeFrame(1, 1, 0, batchList{1, 2, 7}),
		"step before GVT":            encodeFrame(1, 1, 0, batchList{0, 1, 7}),
		"step after the end":         encodeFrame(1, 1, 0, batchList{10, 1, 7}),
		"GVT does not advance":       {0, 0},
	} {
		if err := runWithFrame(frame); err == nil || errors.Is(err, io.EOF) {
			t.Errorf("%s: the run returned %v, expected it to reject the frame", name, err)
		}
	}
}

func FuzzNoFrameCrashesANodeOrCompletesItsRun(f *testing.F) {
	f.Add(encodeFrame(1, 1, 0, batchList{1, 1, 7, 9, 0}))
	f.Add(encodeFrame(100, 1, 1, nil))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if runWithFrame(frame) == nil {
			t.Error("the run succeeded, although the other node ended after two of ten steps")
		}
	})
}

func FuzzDamagedCheckpointIsRejected(f *testing.F) {
	simulation := simtest.Model{ShardCount: 1, StepCount: 10, SendInterval: 1, EffectInterval: 1}.NewSimulation()
	var valid []byte
	testsupport.RequireValue(Run(simulation, Options{
		OnCheckpoint: func(checkpoint Checkpoint) { valid = checkpoint.Parts[0] },
		BeforeRound: func(node *Node) error {
			if node.GVT() == 4 {
				node.RequestCheckpoint()
			}
			return nil
		},
	}))
	const envelopeBytes = 5
	f.Add(valid)
	f.Add(valid[:len(valid)-envelopeBytes])
	f.Add(valid[:len(valid)/2])
	f.Add(wire.Seal(bytes.Clone(valid[:len(valid)-envelopeBytes]), checkpointVersion+1))
	f.Fuzz(func(t *testing.T, part []byte) {
		// With a valid checksum, arbitrary bytes reach the decoder, which must return.
		_, _ = Run(simulation, Options{Resume: map[int][]byte{0: wire.Seal(bytes.Clone(part), checkpointVersion)}})

		result, err := Run(simulation, Options{Resume: map[int][]byte{0: part}})
		if !bytes.Equal(part, valid) {
			testsupport.RequireError(t, err, ErrInvalidCheckpoint)
			return
		}
		testsupport.RequireNoError(t, errors.Join(err, simtest.CompareWithSequential(simulation, result.Outcome)))
	})
}
