package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// entrySummary is what the store keeps in memory for each log entry.
type entrySummary struct {
	term uint64
	// endOffset is the total size of this entry and of those before it in the log.
	endOffset uint64
}

func encodeLogKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{logPrefix}, index)
}

func (s *Store) appendSummary(term uint64, size int) {
	endOffset := uint64(size)
	if len(s.log) > 0 {
		endOffset += s.log[len(s.log)-1].endOffset
	}
	s.log = append(s.log, entrySummary{term: term, endOffset: endOffset})
}

func (s *Store) loadLog(reader *Reader) error {
	s.log = nil
	var entry raftpb.Entry
	for _, value := range reader.scanRaw(getPrefixBounds([]byte{logPrefix})) {
		expectedIndex := s.Last().Index + 1
		if err := proto.Unmarshal(value, &entry); err != nil || entry.GetIndex() != expectedIndex {
			return fmt.Errorf("%w: log entry %d is missing", ErrCorrupt, expectedIndex)
		}
		s.appendSummary(entry.GetTerm(), len(value))
	}
	return reader.err
}

// Last returns the position of the last log entry.
func (s *Store) Last() Position {
	if len(s.log) == 0 {
		return s.compacted
	}
	return Position{Term: s.log[len(s.log)-1].term, Index: s.compacted.Index + uint64(len(s.log))}
}

// Compacted returns the position of the last entry that was removed from the log.
func (s *Store) Compacted() Position { return s.compacted }

// Contains reports whether position is in the log or immediately precedes it.
func (s *Store) Contains(position Position) bool {
	term, err := s.Term(position.Index)
	return err == nil && term == position.Term
}

// FirstIndex implements raft.Storage.
func (s *Store) FirstIndex() (uint64, error) { return s.compacted.Index + 1, nil }

// LastIndex implements raft.Storage.
func (s *Store) LastIndex() (uint64, error) { return s.Last().Index, nil }

// Term implements raft.Storage.
func (s *Store) Term(index uint64) (uint64, error) {
	switch {
	case index < s.compacted.Index:
		return 0, raft.ErrCompacted
	case index == s.compacted.Index:
		return s.compacted.Term, nil
	case index > s.Last().Index:
		return 0, raft.ErrUnavailable
	}
	return s.log[index-s.compacted.Index-1].term, nil
}

// Entries implements raft.Storage: it returns at least one entry of [low, high), and more while
// their total size is at most maxBytes.
func (s *Store) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.compacted.Index {
		return nil, raft.ErrCompacted
	}
	if high > s.Last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	if low >= high {
		return nil, nil
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	reader := &Reader{source: s.db}
	for _, value := range reader.scanRaw(&pebble.IterOptions{LowerBound: encodeLogKey(low), UpperBound: encodeLogKey(high)}) {
		if totalBytes += uint64(len(value)); totalBytes > maxBytes && len(entries) > 0 {
			break
		}
		entry := &raftpb.Entry{}
		reader.Fail(proto.Unmarshal(value, entry))
		entries = append(entries, entry)
	}
	return entries, reader.err
}

// Save atomically and durably stores metadata and entries. The entries replace the log from the
// index of the first one.
func (s *Store) Save(metadata Metadata, entries []*raftpb.Entry) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	if len(entries) > 0 {
		if err := s.replaceSuffix(batch, entries); err != nil {
			return err
		}
	}
	s.metadata = metadata
	return s.commitWithMetadata(batch, pebble.Sync)
}

func (s *Store) replaceSuffix(batch *pebble.Batch, entries []*raftpb.Entry) error {
	firstIndex, lastIndex := entries[0].GetIndex(), s.Last().Index
	if firstIndex <= s.applied.Index || firstIndex > lastIndex+1 {
		return fmt.Errorf("cannot append entry %d to a log with applied index %d and last index %d", firstIndex, s.applied.Index, lastIndex)
	}
	if firstIndex <= lastIndex {
		if err := batch.DeleteRange(encodeLogKey(firstIndex), encodeLogKey(math.MaxUint64), nil); err != nil {
			return err
		}
		s.log = s.log[:firstIndex-s.compacted.Index-1]
	}
	for _, entry := range entries {
		value, err := proto.Marshal(entry)
		if err := errors.Join(err, batch.Set(encodeLogKey(entry.GetIndex()), value, nil)); err != nil {
			return err
		}
		s.appendSummary(entry.GetTerm(), len(value))
	}
	return nil
}

func (s *Store) commitWithMetadata(batch *pebble.Batch, durability *pebble.WriteOptions) error {
	value, err := encodeMetadata(s.metadata, s.compacted)
	if err := errors.Join(err, batch.Set(metadataKey, value, nil)); err != nil {
		return err
	}
	return s.commitBatch(batch, durability)
}

// CompactLog trims the applied part of the log to Options.RetainedLogBytes, once it has twice that
// size and at least thresholdBytes.
func (s *Store) CompactLog(thresholdBytes uint64) error {
	appliedLog := s.log[:s.applied.Index-s.compacted.Index]
	if len(appliedLog) == 0 {
		return nil
	}
	appliedBytes := appliedLog[len(appliedLog)-1].endOffset
	if appliedBytes < max(2*s.options.RetainedLogBytes, thresholdBytes) {
		return nil
	}
	count := sort.Search(len(appliedLog), func(i int) bool {
		return appliedBytes-appliedLog[i].endOffset < s.options.RetainedLogBytes
	})
	if count == 0 {
		return nil
	}
	lastRemoved := s.log[count-1]
	s.compacted = Position{Term: lastRemoved.term, Index: s.compacted.Index + uint64(count)}
	s.log = slices.Delete(s.log, 0, count)
	for i := range s.log {
		s.log[i].endOffset -= lastRemoved.endOffset
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	if err := batch.DeleteRange(encodeLogKey(0), encodeLogKey(s.compacted.Index+1), nil); err != nil {
		return err
	}
	return s.commitWithMetadata(batch, pebble.NoSync)
}
