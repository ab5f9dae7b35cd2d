package eventqueue_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/eventqueue"
	"github.com/kobaltline/twin/test/testsupport/simtest"
)

func TestQueueMatchesMapOfTimes(t *testing.T) {
	for _, timeCount := range []int{1, 10, 300, 1 << 30} {
		var queue eventqueue.Queue
		expected, size, random := map[sim.Time][]int32{}, 0, simtest.NewRandom(uint64(timeCount))
		for item := int32(0); item < 5000 || size > 0; item++ {
			if item < 5000 && (size == 0 || random.IntN(3) > 0) {
				time := sim.Time(random.IntN(timeCount))
				queue.Push(time, item)
				expected[time], size = append(expected[time], item), size+1
				continue
			}
			time := slices.Min(slices.Collect(maps.Keys(expected)))
			if count := len(queue.AppendItems(nil)); queue.MinTime() != time || count != size {
				t.Fatalf("the queue has %d items from time %d, expected %d from %d", count, queue.MinTime(), size, time)
			}
			if actual := slices.Sorted(slices.Values(queue.PopEarliest(nil))); !slices.Equal(actual, expected[time]) {
				t.Fatalf("items at time %d are %v, expected %v", time, actual, expected[time])
			}
			size -= len(expected[time])
			delete(expected, time)
		}
	}
}
