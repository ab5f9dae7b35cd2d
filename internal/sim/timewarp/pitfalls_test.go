package timewarp_test

// Each test in this file reproduces a defect that another simulation kernel has shipped.
// TestCheckpointsOfRestoredRunsResumeOnAnyLayout covers one more, and the golden digests in package
// sim cover map order and differences between architectures.

import (
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// newStragglerModel returns a model in which LP 0 sends 7 to the subject, LP 1, for time 5, and LP 2 records.
func newStragglerModel(subject simtest.ScriptedLP) sim.Model {
	return simtest.NewScriptedModel(100, newSender(7, 4, 1, 1), subject, newRecorder())
}

func requireValues(t *testing.T, result *sim.Result, id sim.LPID, expected ...int64) {
	t.Helper()
	if actual := listRecordedValues(result, id); !slices.Equal(actual, expected) {
		t.Fatalf("LP %d recorded %v, expected %v", id, actual, expected)
	}
}

func TestResentEventOvertakesItsCancellation(t *testing.T) {
	// LP 1 sends at time 10 only if its value is even. Two stragglers cancel the event and restore it.
	subject := simtest.ScriptedLP{Timer: 10, OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, inbox []sim.Event) {
		if lp.Value += int64(len(inbox)); ctx.Now() == 10 && lp.Value%2 == 0 {
			ctx.Send(2, 5, 0, sim.Payload{42})
		}
	}}
	h := newHarness(t, simtest.NewScriptedModel(100, newSender(0, 4, 1, 1), subject, newRecorder(), newSender(0, 6, 1, 1)), timewarp.Options{})
	for _, index := range []int{1, 2, 0, 1, 3, 1} {
		h.runPartition(index, sim.Never)
	}
	if len(h.inFlight[2]) != 2 {
		t.Fatalf("%d frames are in flight, expected the anti-message and the new event", len(h.inFlight[2]))
	}
	slices.Reverse(h.inFlight[2])
	requireValues(t, h.finishRun(), 2, 42)
}

func TestEventDroppedPastEndTimeIsRolledBack(t *testing.T) {
	h := newHarness(t, newStragglerModel(newSender(1, 10, 2, 1000)), timewarp.Options{})
	h.runPartition(1, sim.Never)
	if stats := h.finishRun().Stats; stats.Rollbacks != 1 || stats.AntiMessages != 0 {
		t.Errorf("stats are %+v, expected one rollback and no anti-message", stats)
	}
}

func TestEventCancelledBeforeDelivery(t *testing.T) {
	h := newHarness(t, newStragglerModel(newSender(1, 10, 2, 5)), timewarp.Options{})
	for _, index := range []int{1, 0, 1} {
		h.runPartition(index, sim.Never)
	}
	requireValues(t, h.finishRun(), 2, 8)
	if sender, receiver := h.partitions[1].Stats(), h.partitions[2].Stats(); sender.AntiMessages != 1 || receiver.EventsExecuted != 1 {
		t.Errorf("%d anti-messages and %d executed deliveries, expected 1 and 1", sender.AntiMessages, receiver.EventsExecuted)
	}
}

// LP 1 runs ahead of LP 0 and is rolled back in every round, until it holds its output.
func TestEventCancelledWhileHeldNeedsNoAntiMessage(t *testing.T) {
	countAntiMessages := func(disableHeldOutput bool) int64 {
		model := simtest.NewScriptedModel(400, newTicker(1), newTicker(2), newRecorder())
		h := newHarness(t, model, timewarp.Options{Throttle: timewarp.ThrottleOptions{FixedWindow: 20, DisableHeldOutput: disableHeldOutput}})
		for now := range model.EndTime {
			h.runPartition(0, now)
			h.runPartition(1, sim.Never)
			h.runPartition(2, sim.Never)
		}
		return h.finishRun().Stats.AntiMessages
	}
	if held, unheld := countAntiMessages(false), countAntiMessages(true); held*4 > unheld {
		t.Errorf("%d anti-messages with held output and %d without, expected under a quarter", held, unheld)
	}
}

func TestCoastForwardReconstructsStateAndRecords(t *testing.T) {
	subject := simtest.ScriptedLP{Timer: 1, OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, inbox []sim.Event) {
		lp.Value, lp.Timer = lp.Value*31+int64(ctx.Now())+int64(len(inbox)), ctx.Now()+1
		ctx.Trace(0, lp.Value)
		ctx.Send(2, 1, 0, sim.Payload{lp.Value})
	}}
	h := newHarness(t, newStragglerModel(subject), timewarp.Options{StateSaveInterval: 50})
	h.runPartition(1, 20)
	h.runPartition(0, sim.Never)
	h.runPartition(1, 20)
	if coasted := h.partitions[1].Stats().EventsCoasted; coasted != 4 {
		t.Errorf("%d events were coasted, expected the 4 before the straggler", coasted)
	}
	h.finishRun()
}

func TestCoastForwardDetectsUnsavedState(t *testing.T) {
	unsaved := int64(0)
	subject := simtest.ScriptedLP{Timer: 1, OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, _ []sim.Event) {
		unsaved++
		lp.Timer = ctx.Now() + 1
		ctx.Trace(0, unsaved)
	}}
	h := newHarness(t, newStragglerModel(subject), timewarp.Options{StateSaveInterval: 50})
	h.runPartition(1, 20)
	h.runPartition(0, sim.Never)
	if err := h.tryPartition(1, 20); err == nil || !strings.Contains(err.Error(), "LP 1 is not deterministic") {
		t.Errorf("error is %v, expected it to name the nondeterministic LP", err)
	}
}

// Three events tie on everything but their index. A rollback alters only the middle one.
func TestAntiMessageMatchesOneOfTiedEventsAndKeepsOrder(t *testing.T) {
	subject := simtest.ScriptedLP{Timer: 10, OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, inbox []sim.Event) {
		if lp.Value += int64(len(inbox)); ctx.Now() == 10 {
			for _, value := range []int64{30, 30 - 10*lp.Value, 10} {
				ctx.Send(2, 5, 0, sim.Payload{value})
			}
		}
	}}
	h := newHarness(t, newStragglerModel(subject), timewarp.Options{})
	h.runPartition(1, sim.Never)
	h.runPartition(2, sim.Never)
	result := h.finishRun()
	requireValues(t, result, 2, 30, 20, 10)
	if result.Stats.AntiMessages != 1 || result.Stats.LazyHits != 2 {
		t.Errorf("stats are %+v, expected 1 anti-message and 2 lazy hits", result.Stats)
	}
}

func TestFailureOnSpeculativeInputIsRolledBack(t *testing.T) {
	for name, fail := range map[string]func(*sim.Context){
		"panic":        func(*sim.Context) { panic("assertion") },
		"Fail":         func(ctx *sim.Context) { ctx.Fail("assertion") },
		"invalid send": func(ctx *sim.Context) { ctx.Send(99, 1, 0, sim.Payload{}) },
	} {
		t.Run(name, func(t *testing.T) {
			failureCount := 0
			subject := simtest.ScriptedLP{Timer: 10, OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, inbox []sim.Event) {
				if lp.Value += int64(len(inbox)); lp.Value == 0 {
					failureCount++
					fail(ctx)
				}
			}}
			h := newHarness(t, newStragglerModel(subject), timewarp.Options{})
			h.runPartition(1, sim.Never)
			if result := h.finishRun(); failureCount != 1 || result.Failure != nil {
				t.Errorf("%d speculative failures and committed failure %v, expected 1 and none", failureCount, result.Failure)
			}
		})
	}
}

func TestSameTimeOrderIsIndependentOfPartitioning(t *testing.T) {
	// All four events arrive at time 10. They sort by send time, then by sender.
	model := simtest.NewScriptedModel(100,
		newSender(3, 8, 4, 2), newSender(1, 2, 4, 8), newSender(4, 8, 4, 2), newSender(2, 2, 4, 8), newRecorder())
	expected := runSequential(t, model)
	requireValues(t, expected, 4, 1, 2, 3, 4)
	for seed := range uint64(300) {
		checkNetworkRun(t, simtest.NewRandomNetwork(seed, model.LPCount), model, expected)
	}
}

// The straggler removes the subject's timer, so no step at the send time resolves the lazy output.
func TestIdleLPResolvesLazyCancellation(t *testing.T) {
	subject := simtest.ScriptedLP{Timer: 10, OnStep: func(lp *simtest.ScriptedLP, ctx *sim.Context, inbox []sim.Event) {
		if lp.Timer = sim.Never; len(inbox) == 0 {
			ctx.Send(2, 5, 0, sim.Payload{42})
		}
	}}
	h := newHarness(t, newStragglerModel(subject), timewarp.Options{})
	h.runPartition(1, sim.Never)
	h.runPartition(2, sim.Never)
	requireValues(t, h.finishRun(), 2)
}
