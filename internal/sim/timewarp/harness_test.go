package timewarp_test

import (
	"bytes"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// harness runs each LP on its own partition, without a window, and moves frames only on request.
type harness struct {
	t          testing.TB
	model      sim.Model
	partitions []*timewarp.Partition
	// inFlight holds the undelivered frames per destination, in send order.
	inFlight [][][]byte
}

func newHarness(t testing.TB, model sim.Model, options timewarp.Options) *harness {
	t.Helper()
	h := &harness{t: t, model: model, inFlight: make([][][]byte, model.LPCount)}
	options.Throttle.DisableWindow = options.Throttle.FixedWindow == 0
	for index := range model.LPCount {
		partition, err := timewarp.NewPartition(model, simtest.NewBlockLayout(model.LPCount, model.LPCount), index,
			func(destination int, frame []byte) error {
				h.inFlight[destination] = append(h.inFlight[destination], bytes.Clone(frame))
				return nil
			}, options)
		testsupport.RequireNoError(t, err)
		h.partitions = append(h.partitions, partition)
	}
	return h
}

// runPartition delivers the partition's frames and executes it up to maxTime.
func (h *harness) runPartition(index int, maxTime sim.Time) {
	h.t.Helper()
	testsupport.RequireNoError(h.t, h.tryPartition(index, maxTime))
}

func (h *harness) tryPartition(index int, maxTime sim.Time) (err error) {
	for _, frame := range h.inFlight[index] {
		if err := h.partitions[index].Receive(frame); err != nil {
			return err
		}
	}
	h.inFlight[index] = nil
	for runnable := true; runnable; {
		runnable, err = h.partitions[index].Advance(8, maxTime)
	}
	return err
}

// finishRun completes the run and requires the sequential engine's result.
func (h *harness) finishRun() *sim.Result {
	h.t.Helper()
	for pass := 0; pass < 100_000 && !h.partitions[len(h.partitions)-1].IsDone(); pass++ {
		for index := range h.partitions {
			h.runPartition(index, sim.Never)
		}
	}
	var parts []*timewarp.PartitionResult
	for _, partition := range h.partitions {
		part, err := partition.BuildResult()
		testsupport.RequireNoError(h.t, err)
		parts = append(parts, part)
	}
	result, err := timewarp.MergeResults(h.model.LPCount, parts)
	testsupport.RequireNoError(h.t, err)
	testsupport.RequireNoError(h.t, simtest.CompareResults(runSequential(h.t, h.model), result))
	return result
}

// newSender returns an LP that adds its inputs to value and sends the sum when its timer expires.
func newSender(value int64, timer sim.Time, destination sim.LPID, delay sim.Time) simtest.ScriptedLP {
	return simtest.ScriptedLP{Value: value, Timer: timer, OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, inbox []sim.Event) {
		for _, event := range inbox {
			lp.Value += event.Payload[0]
		}
		if ctx.Now() == timer {
			ctx.Send(destination, delay, 0, sim.Payload{lp.Value})
		}
	}}
}

// newTicker returns an LP that adds its inputs to its value and sends the sum at every time.
func newTicker(destination sim.LPID) simtest.ScriptedLP {
	return simtest.ScriptedLP{Value: 1, OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, inbox []sim.Event) {
		for _, event := range inbox {
			lp.Value += event.Payload[0]
		}
		lp.Timer = ctx.Now() + 1
		ctx.Send(destination, 1, 0, sim.Payload{lp.Value})
	}}
}

// newRecorder returns an LP that traces the first payload value of each input.
func newRecorder() simtest.ScriptedLP {
	return simtest.ScriptedLP{Timer: sim.Never, OnStep: func(_ *simtest.ScriptedLP, ctx *sim.Context, inbox []sim.Event) {
		for _, event := range inbox {
			ctx.Trace(0, event.Payload[0])
		}
	}}
}

func listRecordedValues(result *sim.Result, id sim.LPID) (values []int64) {
	for record := range result.LPs[id].Records.All() {
		values = append(values, record.Values[0])
	}
	return values
}
