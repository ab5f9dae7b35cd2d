package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// stagedTableBytes is the size at which StageState starts another table file.
const stagedTableBytes = 32 << 20

// StagedState is a received state that is on disk but not yet part of the database.
type StagedState struct {
	header streamHeader
	paths  []string
}

func (s *Store) getStagingDirectory() string {
	return s.options.FS.PathJoin(s.options.Directory, "staging")
}

func (s *Store) createTable(staged *StagedState) (*sstable.Writer, error) {
	path := s.options.FS.PathJoin(s.getStagingDirectory(), fmt.Sprintf("%d.sst", len(staged.paths)))
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	staged.paths = append(staged.paths, path)
	options := s.pebbleOptions.MakeWriterOptions(0, s.pebbleOptions.FormatMajorVersion.MaxTableFormat())
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), nil
}

// finishTable makes the table replace the key range [start, end). An ingested range deletion does
// not affect the keys of its own table.
func finishTable(table *sstable.Writer, start, end []byte) error {
	return errors.Join(table.DeleteRange(start, end), table.Close())
}

// StageState verifies a stream from WriteState and writes it to table files. It discards the
// previously staged state, so calls must not overlap with each other or with InstallState.
func (s *Store) StageState(input io.Reader) (*StagedState, error) {
	filesystem, directory := s.options.FS, s.getStagingDirectory()
	if err := errors.Join(filesystem.RemoveAll(directory), filesystem.MkdirAll(directory, 0o700)); err != nil {
		return nil, err
	}
	staged := &StagedState{}
	table, err := s.createTable(staged)
	if err != nil {
		return nil, err
	}
	start := []byte{statePrefix}
	staged.header, err = readStream(input, func(key, value []byte) (err error) {
		if table.Raw().EstimatedSize() >= min(stagedTableBytes, s.options.RetainedLogBytes) {
			end := bytes.Clone(key)
			if err, table = finishTable(table, start, end), nil; err != nil {
				return err
			}
			start = end
			if table, err = s.createTable(staged); err != nil {
				return err
			}
		}
		return table.Set(key, value)
	})
	if table != nil {
		err = errors.Join(err, finishTable(table, start, []byte{statePrefix + 1}))
	}
	if err != nil {
		return nil, errors.Join(err, filesystem.RemoveAll(directory))
	}
	return staged, nil
}

// InstallState atomically and durably replaces the state machine with staged, unless staged is not
// newer or belongs to another cluster. As in Raft's InstallSnapshot, the log after the staged
// position is kept only if the log contains that position.
func (s *Store) InstallState(staged *StagedState) error {
	clear(s.absentKeys)
	header := staged.header
	if header.Applied.Index <= s.applied.Index || s.metadata.ClusterID.ConflictsWith(header.ClusterID) {
		return s.options.FS.RemoveAll(s.getStagingDirectory())
	}
	table, err := s.createTable(staged)
	if err != nil {
		return err
	}
	reader := &Reader{source: s.db}
	if s.Contains(header.Applied) {
		suffix := &pebble.IterOptions{LowerBound: encodeLogKey(header.Applied.Index + 1), UpperBound: encodeLogKey(math.MaxUint64)}
		for key, value := range reader.scanRaw(suffix) {
			reader.Fail(table.Set(key, value))
		}
	}
	metadata := s.metadata.WithMinimumTerm(header.Term)
	metadata.ClusterID = header.ClusterID
	encoded, err := encodeMetadata(metadata, header.Applied)
	err = errors.Join(err, reader.err, table.Set(appliedKey, encodePosition(header.Applied)), table.Set(metadataKey, encoded),
		table.Set(encodeMarkerKey(0), nil), table.Set(encodeMarkerKey(s.writeCount+1), nil),
		finishTable(table, []byte{logPrefix}, []byte{statePrefix}))
	if err != nil {
		return err
	}
	// IngestAndExcise would free the old state sooner, but it changes what open snapshots read.
	if err := s.db.Ingest(context.Background(), staged.paths); err != nil {
		return err
	}
	if err := s.load(); err != nil {
		return err
	}
	return s.recordSyncedWrites()
}
