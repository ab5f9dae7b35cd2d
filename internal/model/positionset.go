package model

import (
	"iter"
	"math/bits"
)

// positionSet has one bit for each position of a pool.
type positionSet []uint64

func newPositionSet(positionCount int) positionSet { return make(positionSet, (positionCount+63)/64) }

func (s positionSet) contains(position int) bool {
	return s[uint(position)/64]>>(uint(position)%64)&1 != 0
}

func (s positionSet) assign(position int, isMember bool) {
	word, shift := &s[uint(position)/64], uint(position)%64
	*word = *word&^(1<<shift) | uint64(encodeBool(isMember))<<shift
}

// listPositions iterates in ascending order. The loop may remove its current position.
func (s positionSet) listPositions() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(64*index + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
