package engine

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
)

// CommonReplicateCount replicates are needed by every passing verdict.
const CommonReplicateCount = 4

// A store must hold minPrefixCount prefixes, of about prefixBytesPerHost each. With fewer, it would evict each before its use.
const (
	minPrefixCount     = 4
	prefixBytesPerHost = 600
)

type prefixKey struct {
	// run is the key of the run without faults.
	run    model.RunKey
	hasLog bool
}

// PrefixStore holds the checkpoints from which full runs fork, and evicts the least recently used. It is safe for concurrent use.
type PrefixStore struct {
	mutex               sync.Mutex
	maxBytes, sizeBytes int64
	prefixes            *simplelru.LRU[prefixKey, model.Prefix]
}

// NewPrefixStore returns a store that holds at most maxBytes.
func NewPrefixStore(maxBytes int64) *PrefixStore {
	store := &PrefixStore{maxBytes: maxBytes}
	// NewLRU fails only for a size below 1.
	store.prefixes, _ = simplelru.NewLRU(math.MaxInt, func(_ prefixKey, evicted model.Prefix) { store.sizeBytes -= measurePrefix(evicted) })
	return store
}

func measurePrefix(prefix model.Prefix) (sizeBytes int64) {
	for _, checkpoint := range prefix {
		sizeBytes += checkpoint.SizeBytes()
	}
	return sizeBytes
}

// SizeBytes returns the estimated memory of the checkpoints.
func (s *PrefixStore) SizeBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sizeBytes
}

// Resize changes the memory limit, and evicts what exceeds it.
func (s *PrefixStore) Resize(maxBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxBytes = maxBytes
	s.evictExcess()
}

func (s *PrefixStore) evictExcess() {
	for s.sizeBytes > max(s.maxBytes, 0) {
		s.prefixes.RemoveOldest()
	}
}

// findPrefix returns nil if the store is too small for a fleet of hostCount hosts, and otherwise a prefix that may be empty.
func (s *PrefixStore) findPrefix(key prefixKey, hostCount int) *model.Prefix {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if int64(hostCount)*prefixBytesPerHost*minPrefixCount > s.maxBytes {
		return nil
	}
	prefix, _ := s.prefixes.Get(key)
	return &prefix
}

// addPrefix keeps the longer of prefix and the stored one.
func (s *PrefixStore) addPrefix(key prefixKey, prefix model.Prefix) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored, _ := s.prefixes.Peek(key); len(prefix) > len(stored) {
		s.prefixes.Remove(key)
		s.prefixes.Add(key, prefix)
		s.sizeBytes += measurePrefix(prefix)
		s.evictExcess()
	}
}

// findPrefix sets r.prefix, unless the run cannot fork. It returns the function that stores the extended prefix. Only a run
// that has succeeded may call it, because that has verified its controllers' decisions.
func (r *run) findPrefix() (store func()) {
	prefixes, faultFree := r.options.Prefixes, r.spec
	// Few scenarios share the time of a staged push, or need a later replicate.
	isRare := r.spec.Change != nil && r.spec.Mode != spec.ModeDeployed || r.spec.Replicate >= CommonReplicateCount
	if prefixes == nil || r.options.NoReuse || !r.options.AllowsLogs() || isRare || r.fleet.IsDivided() || r.fleet.CountSharedCheckpoints(r.spec) == 0 {
		return func() {}
	}
	faultFree.Faults = nil
	runKey, err := r.fleet.ComputeRunKey(faultFree)
	key := prefixKey{runKey, r.recorder != nil}
	if err == nil { // Otherwise the run reports the error.
		r.prefix = prefixes.findPrefix(key, r.fleet.Snapshot.Manifest.HostCount)
	}
	return func() {
		if r.prefix != nil {
			prefixes.addPrefix(key, *r.prefix)
		}
	}
}
