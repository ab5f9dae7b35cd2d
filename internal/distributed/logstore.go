package distributed

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// shardLogs holds the boundary logs of one run's hosted shards, by shard index.
type shardLogs = map[int]*timewarp.BoundaryLog

// logStore keeps the most recently used boundary logs by Settings.LogKey.
type logStore struct {
	mutex          sync.Mutex
	availableBytes int64
	entries        *simplelru.LRU[string, shardLogs]
}

func newLogStore(limitBytes int64) *logStore {
	s := &logStore{availableBytes: limitBytes}
	// NewLRU fails only for a size below 1.
	s.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ string, logs shardLogs) { s.availableBytes += sumLogBytes(logs) })
	return s
}

func sumLogBytes(logs shardLogs) (byteCount int64) {
	for _, log := range logs {
		byteCount += int64(log.SizeBytes())
	}
	return byteCount
}

func (s *logStore) addLogs(key string, logs shardLogs) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries.Remove(key)
	s.entries.Add(key, logs)
	s.availableBytes -= sumLogBytes(logs)
	for s.availableBytes < 0 {
		s.entries.RemoveOldest()
	}
}

// getLogs returns nil for an unknown key.
func (s *logStore) getLogs(key string) shardLogs {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	logs, _ := s.entries.Get(key)
	return logs
}
