package agent

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/durable"
)

const (
	formatVersion  = "1"
	versionKey     = "version"
	commitCountKey = "commit_count"
	diskIDKey      = "disk_id"
	hostKeyPrefix  = "host/"
	minFreeBytes   = 256 << 10
)

// store holds the hosts' states. Pebble checksums them and locks the directory.
type store struct {
	db *pebble.DB
	// diskID is random for each data directory.
	diskID string
	// mutex orders the commits.
	mutex       sync.Mutex
	commitCount uint64
	counter     *durable.CommitCounter
}

// quietLogger drops Pebble's progress messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Errorf also delays Pebble, which repeats a failed flush at once, as it would forever on a full disk.
func (l quietLogger) Errorf(format string, arguments ...any) {
	l.Logger.Errorf(format, arguments...)
	time.Sleep(time.Second)
}

func checkFreeSpace(directory string) error {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(directory, &filesystem); err != nil {
		return err
	}
	if freeBytes := filesystem.Bfree * uint64(filesystem.Bsize); freeBytes < minFreeBytes && filesystem.Blocks > 0 {
		return fmt.Errorf("the disk of %s has %d bytes free; the agent's state needs %d", directory, freeBytes, minFreeBytes)
	}
	return nil
}

func openStore(dataDirectory string) (*store, error) {
	directory := filepath.Join(dataDirectory, "state")
	if err := durable.MkdirPrivate(vfs.Default, directory); err != nil {
		return nil, err
	}
	if err := checkFreeSpace(dataDirectory); err != nil {
		return nil, err
	}
	// The default format reads a corrupt log record as a torn tail, and drops all later writes.
	db, err := pebble.Open(directory, &pebble.Options{Logger: quietLogger{pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatWALSyncChunks})
	if err != nil {
		return nil, fmt.Errorf("open the agent's state in %s: %w", directory, err)
	}
	s := &store{db: db}
	if err := s.loadCommitCount(directory); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	version, err := s.getValue(versionKey)
	if err == nil && version == nil {
		// Pebble creates the first log before it raises the format. Flush starts another log.
		err = errors.Join(s.putValue(versionKey, []byte(formatVersion)), db.Flush())
	} else if err == nil && string(version) != formatVersion {
		err = fmt.Errorf("the state in %s has format version %q; this release reads version %s", directory, version, formatVersion)
	}
	if err == nil {
		err = s.loadDiskID(version != nil)
	}
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

// loadDiskID stores a new ID if the data directory has none. isReopened is false for a directory that this process has created.
func (s *store) loadDiskID(isReopened bool) error {
	stored, err := s.getValue(diskIDKey)
	if s.diskID = string(stored); err != nil || stored != nil {
		return err
	}
	if s.diskID = rand.Text(); isReopened {
		s.diskID = twinv1.UpgradedDiskIDPrefix + s.diskID
	}
	return s.putValue(diskIDKey, []byte(s.diskID))
}

// loadCommitCount fails if the database lacks commits that were acknowledged.
func (s *store) loadCommitCount(directory string) error {
	stored, err := s.getValue(commitCountKey)
	if err != nil {
		return err
	}
	s.commitCount, _ = binary.Uvarint(stored)
	s.counter, err = durable.OpenCommitCounter(vfs.Default, directory, s.commitCount)
	if errors.Is(err, durable.ErrCommitsMissing) {
		return fmt.Errorf("the agent's state in %s is corrupt: %w; remove that directory, and repeat any halt that has not committed", directory, err)
	}
	return err
}

func (s *store) close() error {
	return errors.Join(s.db.Close(), s.counter.Close())
}

// getValue returns nil if the key does not exist.
func (s *store) getValue(key string) ([]byte, error) {
	value, closer, err := s.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

// listKeys returns the keys that start with prefix, in order.
func (s *store) listKeys(prefix string) (keys []string, err error) {
	// UTF-8 has no byte 0xff.
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: []byte(prefix + "\xff")})
	if err != nil {
		return nil, err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		keys = append(keys, string(iterator.Key()))
	}
	return keys, iterator.Close()
}

func (s *store) putValue(key string, value []byte) error {
	return s.commitValues("", map[string][]byte{key: value})
}

// bufferValue stores a value that becomes durable with the next commit.
func (s *store) bufferValue(key string, value []byte) error {
	return s.db.Set([]byte(key), value, pebble.NoSync)
}

// loadHost returns an empty state for a new host.
func (s *store) loadHost(name string) (*twinv1.HostState, error) {
	state := &twinv1.HostState{}
	encoded, err := s.getValue(hostKeyPrefix + name)
	if err = errors.Join(err, proto.Unmarshal(encoded, state)); err != nil {
		return nil, fmt.Errorf("read the state of host %s: %w", name, err)
	}
	return state, nil
}

// saveHosts durably stores encoded states by host name.
func (s *store) saveHosts(states map[string][]byte) error {
	if len(states) == 0 {
		return nil
	}
	return s.commitValues(hostKeyPrefix, states)
}

func (s *store) commitValues(keyPrefix string, values map[string][]byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch := s.db.NewBatch()
	defer batch.Close()
	s.commitCount++
	err := batch.Set([]byte(commitCountKey), binary.AppendUvarint(nil, s.commitCount), nil)
	for key, value := range values {
		err = errors.Join(err, batch.Set([]byte(keyPrefix+key), value, nil))
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	if err == nil {
		err = errors.Join(s.counter.RecordCommits(s.commitCount), s.counter.Sync())
	}
	return err
}
