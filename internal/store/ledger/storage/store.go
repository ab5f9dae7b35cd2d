// Package storage keeps one replica's Raft log, metadata and state machine in a Pebble database.
//
// All three share one write-ahead log, so a power loss leaves a prefix of the writes: the state is
// never ahead of the log, and only log writes need fsync.
package storage

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kobaltline/twin/internal/base/durable"
)

// formatVersion is the version of the database layout and of the state stream.
const formatVersion = 1

// Key prefixes, in ascending order.
const (
	logPrefix   = 'l'
	statePrefix = 's'
)

// These keys sort between the log and the state.
var (
	appliedKey  = []byte("m/applied")
	metadataKey = []byte("m/metadata")
)

// ErrClosed means that the store is closed.
var ErrClosed = errors.New("ledger store is closed")

// ClusterID identifies one ledger history. It is zero in an empty store.
type ClusterID [16]byte

// Position identifies a log entry.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Less reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) Less(other Position) bool {
	return p.Term < other.Term || (p.Term == other.Term && p.Index < other.Index)
}

// BootID identifies one start of a replica. Boot IDs are ordered by Counter, then by Nonce.
type BootID struct {
	Counter uint64 `json:"counter"`
	Nonce   uint64 `json:"nonce"`
}

// Metadata is a replica's durable state apart from the log and the state machine.
type Metadata struct {
	ClusterID ClusterID `json:"cluster_id"`
	// Initialized is false from the creation of an empty store until it passes the recovery barrier.
	Initialized bool `json:"initialized"`
	// BootIDs holds the greatest known boot ID of each replica.
	BootIDs []BootID `json:"boot_ids"`
	Term    uint64   `json:"term"`
	Vote    uint64   `json:"vote"`
}

// WithMinimumTerm returns the metadata with Term raised to at least term.
func (m Metadata) WithMinimumTerm(term uint64) Metadata {
	if term > m.Term {
		m.Term, m.Vote = term, 0
	}
	return m
}

// metadataRecord is the value of metadataKey.
type metadataRecord struct {
	Version int `json:"version"`
	Metadata
	Compacted Position `json:"compacted"`
}

// Store is the database of one replica. Read, WriteState, StageState and FreeBytes are
// safe for concurrent use; all other methods belong to one goroutine.
type Store struct {
	options       Options
	pebbleOptions *pebble.Options
	db            *pebble.DB
	lock          io.Closer

	metadata  Metadata
	applied   Position
	stateHash uint64
	// compacted is the position of the entry that precedes log[0].
	compacted Position
	log       []entrySummary
	// writeCount is the number of the latest write marker.
	writeCount uint64
	counter    *durable.CommitCounter
	absentKeys absenceCache

	opened atomic.Bool
	// readerMutex orders additions to readers against Close.
	readerMutex sync.Mutex
	readers     sync.WaitGroup
}

// load reads the metadata and summarizes the log.
func (s *Store) load() error {
	reader := &Reader{source: s.db}
	record, applied := reader.getMetadata()
	s.stateHash = reader.readStateHash()
	if reader.err != nil {
		return reader.err
	}
	s.metadata, s.compacted, s.applied = record.Metadata, record.Compacted, applied
	if err := errors.Join(s.loadWriteCount(reader), s.loadLog(reader)); err != nil {
		return err
	}
	if !s.Contains(s.applied) {
		return fmt.Errorf("%w: the log does not contain applied entry %d", ErrCorrupt, s.applied.Index)
	}
	return nil
}

func (r *Reader) getMetadata() (record metadataRecord, applied Position) {
	if data, found := r.getRaw(metadataKey); found {
		r.Fail(json.Unmarshal(data, &record))
		if record.Version != formatVersion {
			r.Fail(fmt.Errorf("%w: found %d, expected %d", ErrUnsupportedVersion, record.Version, formatVersion))
		}
	}
	if data, found := r.getRaw(appliedKey); found {
		_, err := binary.Decode(data, binary.BigEndian, &applied)
		r.Fail(err)
	}
	return record, applied
}

func encodeMetadata(metadata Metadata, compacted Position) ([]byte, error) {
	return json.Marshal(metadataRecord{Version: formatVersion, Metadata: metadata, Compacted: compacted})
}

func encodePosition(position Position) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, position.Term), position.Index)
}

// Metadata returns the durable metadata. The caller must not modify its BootIDs.
func (s *Store) Metadata() Metadata { return s.metadata }

// Applied returns the position of the last applied entry.
func (s *Store) Applied() Position { return s.applied }

// FreeBytes returns the free space of the store's file system.
func (s *Store) FreeBytes() (uint64, error) {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	return usage.AvailBytes, err
}

// Apply atomically commits the writes of update, and position as the last applied entry. It adds
// the written tables to changed. It does not sync: after a power loss the log is applied again.
func (s *Store) Apply(position Position, changed *TableSet, update func(*Batch) error) error {
	writes := s.db.NewIndexedBatch()
	defer writes.Close()
	batch := &Batch{Reader: Reader{source: writes, absentKeys: s.absentKeys}, Position: position, writes: writes, changed: changed}
	batch.Fail(update(batch))
	s.storeClusterID(batch)
	stateHash := batch.storeStateHash(s.stateHash)
	batch.Fail(writes.Set(appliedKey, encodePosition(position), nil))
	if batch.err != nil {
		return batch.err
	}
	s.applied, s.stateHash = position, stateHash
	return s.commitBatch(writes, pebble.NoSync)
}

// ApplyTemporarily calls update with a batch whose writes are then discarded.
func (s *Store) ApplyTemporarily(update func(*Batch) error) error {
	writes := s.db.NewIndexedBatch()
	defer writes.Close()
	batch := &Batch{Reader: Reader{source: writes, absentKeys: absenceCache{}}, writes: writes, changed: &TableSet{}}
	batch.Fail(update(batch))
	return batch.err
}

// Read calls read with a point-in-time view of the state.
func (s *Store) Read(read func(*Reader) error) error {
	s.readerMutex.Lock()
	if !s.opened.Load() {
		s.readerMutex.Unlock()
		return ErrClosed
	}
	s.readers.Add(1)
	s.readerMutex.Unlock()
	defer s.readers.Done()

	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	reader := &Reader{source: snapshot}
	reader.Fail(read(reader))
	return reader.err
}

// Close waits for the reads in progress and closes the database.
func (s *Store) Close() error {
	s.readerMutex.Lock()
	s.opened.Store(false)
	s.readerMutex.Unlock()
	s.readers.Wait()
	return errors.Join(s.closeDatabase(), s.lock.Close())
}

func (s *Store) closeDatabase() error {
	if s.options.IsReadOnly {
		return s.db.Close()
	}
	return errors.Join(s.db.Close(), s.counter.Close())
}
