package eventqueue_test

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/eventqueue"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

// Each popped item returns with a delay of random magnitude, and one in ten as a straggler.
func TestLargeQueuePopsInOrderAcrossRefills(t *testing.T) {
	for _, delayBits := range []int{10, 30, 52} {
		var queue eventqueue.Queue
		times, random := make([]sim.Time, 1500), simtest.NewRandom(uint64(delayBits))
		for item := range times {
			queue.Push(0, int32(item))
		}
		for range 20_000 {
			now := slices.Min(times)
			if queue.MinTime() != now {
				t.Fatalf("MinTime is %d, expected %d", queue.MinTime(), now)
			}
			var expected []int32
			for item, time := range times {
				if time == now {
					expected = append(expected, int32(item))
				}
			}
			if actual := slices.Sorted(slices.Values(queue.PopEarliest(nil))); !slices.Equal(actual, expected) {
				t.Fatalf("items at time %d are %v, expected %v", now, actual, expected)
			}
			for _, item := range expected {
				delay := sim.Time(random.Int64N(2 << random.IntN(delayBits)))
				if random.IntN(10) == 0 {
					delay = -min(delay, now)
				}
				times[item] = now + delay
				queue.Push(times[item], item)
			}
		}
	}
}

func TestPreviewListsTheNextItems(t *testing.T) {
	const itemCount = 5000
	var queue eventqueue.Queue
	queue.Push(0, 0)
	for _, item := range simtest.NewRandom(1).Perm(itemCount - 1) {
		queue.Push(sim.Time(item+1), int32(item+1))
	}
	previewedCount := 0
	for next := range int32(itemCount) {
		if queue.IsPreviewDue() {
			items := queue.AppendPreview(nil)
			if slices.Min(items) != next || int(slices.Max(items)-next) != len(items)-1 {
				t.Fatalf("preview is %v, expected consecutive items from %d", items, next)
			}
			previewedCount += len(items)
		}
		queue.PopEarliest(nil)
	}
	if previewedCount < itemCount*9/10 || previewedCount > itemCount {
		t.Errorf("previews listed %d items, expected most of the %d, once each", previewedCount, itemCount)
	}
}
