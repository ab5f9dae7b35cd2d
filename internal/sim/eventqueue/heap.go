package eventqueue

import "github.com/kobaltline/twin/internal/sim"

const heapArity = 4

// entryHeap is a 4-ary min-heap by time.
type entryHeap []entry

func (h *entryHeap) push(added entry) {
	*h = append(*h, added)
	siftUp(*h, len(*h)-1, added)
}

func siftUp(heap []entry, index int, moved entry) {
	for index > 0 && heap[(index-1)/heapArity].time > moved.time {
		heap[index] = heap[(index-1)/heapArity]
		index = (index - 1) / heapArity
	}
	heap[index] = moved
}

// isEarlier returns 1 if a is before b and otherwise 0, without a branch.
func isEarlier(a, b sim.Time) int { return int(uint64(a-b) >> 63) }

// removeRoot moves the hole down to a leaf and sifts the last entry up from there, which avoids
// the unpredictable branches of a sift-down.
func (h *entryHeap) removeRoot() {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	heap, index, first := *h, 0, 1
	if len(heap) == 0 {
		return
	}
	for ; first+heapArity <= len(heap); first = index*heapArity + 1 {
		children := (*[heapArity]entry)(heap[first:])
		t0, t1, t2, t3 := children[0].time, children[1].time, children[2].time, children[3].time
		left, right := isEarlier(t1, t0), 2+isEarlier(t3, t2)
		leftTime, rightTime := t0+(t1-t0)&((t1-t0)>>63), t2+(t3-t2)&((t3-t2)>>63)
		best := left + (right-left)&-isEarlier(rightTime, leftTime)
		heap[index], index = children[best%heapArity], first+best
	}
	if best := first; first < len(heap) {
		for child := first + 1; child < len(heap); child++ {
			if heap[child].time < heap[best].time {
				best = child
			}
		}
		heap[index], index = heap[best], best
	}
	siftUp(heap, index, last)
}
