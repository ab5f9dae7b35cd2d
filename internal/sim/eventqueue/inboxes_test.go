package eventqueue_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/eventqueue"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// All engines share Inboxes, so comparing their results cannot find a defect in it.
func TestInboxesMatchDeliveryPerEvent(t *testing.T) {
	const lpCount, targetCount = 5000, 8
	random, inboxes := simtest.NewRandom(1), eventqueue.NewInboxes[int32](lpCount)
	var receivers [targetCount][]int32
	for target := range receivers {
		for _, index := range random.Perm(10)[:target] {
			receivers[target] = append(receivers[target], int32(index*lpCount/10))
		}
	}
	var pool eventqueue.Pool
	for now := range sim.Time(2000) {
		timerLP := int32(random.IntN(lpCount))
		inboxes.Activate(timerLP)
		expected := map[int32][]sim.Event{timerLP: nil}
		var handles []int32
		for index := range random.IntN(12) {
			event := sim.Event{ReceiveTime: now, Index: uint32(index), Target: sim.Target(random.IntN(1 + int(now)%targetCount))}
			handles = append(handles, pool.Add(&event))
			for _, lp := range receivers[event.Target] {
				expected[lp] = append(expected[lp], event)
			}
		}
		active := inboxes.DeliverEvents(&pool, handles, func(target sim.Target) []int32 { return receivers[target] })
		if expectedActive := slices.Sorted(maps.Keys(expected)); !slices.Equal(active, expectedActive) {
			t.Fatalf("the active LPs at time %d are %v: expected %v", now, active, expectedActive)
		}
		for _, lp := range active {
			if actual := inboxes.ListEvents(lp); !slices.Equal(actual, expected[lp]) {
				t.Fatalf("the inbox of LP %d at time %d is %v: expected %v", lp, now, actual, expected[lp])
			}
		}
		inboxes.Reset()
		pool.ReleaseAll(handles)
	}
}
