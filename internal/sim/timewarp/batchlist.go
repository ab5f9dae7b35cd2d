package timewarp

import (
	"iter"
	"slices"

	"github.com/kobaltline/twin/internal/sim"
)

// batchList is a sequence of batches, each after an integer key and its length.
type batchList []uint32

func (l batchList) appendBatch(key int, batch sim.Batch) batchList {
	const cacheLineWords = 32 // Shorter lists would share a pair of cache lines.
	l = slices.Grow(l, max(cacheLineWords-len(l), 0))
	return append(append(l, uint32(key), uint32(len(batch))), batch...)
}

// all iterates over the keys and the batches, which alias the list. It panics if the list is malformed.
func (l batchList) all() iter.Seq2[int, sim.Batch] {
	return func(yield func(int, sim.Batch) bool) {
		for rest := slices.Clip(l); len(rest) > 0; {
			end := 2 + int(rest[1])
			if !yield(int(rest[0]), rest[2:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}
