package rehearsal

import (
	"math"
	"sync"
	"unsafe"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

// storedPair is a finished pair. It is immutable.
type storedPair struct {
	// encoded is the comparison of any pair but a verdict's first, which has the other fields instead.
	encoded []byte

	first *verdict.PairResult
	costs PairCosts
	// snapshotID is the snapshot on which first was executed.
	snapshotID string
}

type pairKey struct {
	id      verdict.PairID
	isFirst bool
}

// pairStore holds pairs within a memory limit, and evicts the least recently used. It is safe for concurrent use.
type pairStore struct {
	mutex               sync.Mutex
	maxBytes, sizeBytes int64
	pairs               *simplelru.LRU[pairKey, *storedPair]
	// referenceCounts counts the pairs of each run, whose memory is charged once.
	referenceCounts map[*model.Result]int64
}

func newPairStore(maxBytes int64) *pairStore {
	store := &pairStore{maxBytes: maxBytes, referenceCounts: map[*model.Result]int64{}}
	// NewLRU fails only for a size below 1.
	store.pairs, _ = simplelru.NewLRU(math.MaxInt, func(_ pairKey, evicted *storedPair) { store.chargePair(evicted, -1) })
	return store
}

// chargePair adds the memory of pair to sizeBytes if sign is 1, and subtracts it if sign is -1.
func (s *pairStore) chargePair(pair *storedPair, sign int64) {
	const entryBytes = 256
	s.sizeBytes += sign * int64(entryBytes+cap(pair.encoded))
	if pair.first == nil {
		return
	}
	s.sizeBytes += sign * int64(cap(pair.first.Measurements)) * int64(unsafe.Sizeof(verdict.Measurement{}))
	for _, result := range pair.first.ListRuns() {
		previousCount := s.referenceCounts[result]
		s.referenceCounts[result] += sign
		if previousCount+sign == 0 {
			delete(s.referenceCounts, result)
		}
		if min(previousCount, previousCount+sign) == 0 {
			s.sizeBytes += sign * result.SizeBytes()
		}
	}
}

// findPair returns nil unless the pair is stored.
func (s *pairStore) findPair(key pairKey) *storedPair {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pair, _ := s.pairs.Get(key)
	return pair
}

func (s *pairStore) addPair(key pairKey, pair *storedPair) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pairs.Remove(key)
	s.pairs.Add(key, pair)
	s.chargePair(pair, 1)
	s.evictExcess()
}

func (s *pairStore) getSizeBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sizeBytes
}

func (s *pairStore) setLimit(maxBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxBytes = maxBytes
	s.evictExcess()
}

func (s *pairStore) evictExcess() {
	for s.sizeBytes > max(s.maxBytes, 0) {
		s.pairs.RemoveOldest()
	}
}
