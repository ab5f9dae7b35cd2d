package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"
)

// VerifyChecksums reads every block of every table, including filters and indexes. Pebble verifies only
// what it reads, so a replica would otherwise report itself as recovered while it holds a corrupt block.
// It may run concurrently with every method but Close. Corruption also fails an open store.
func (s *Store) VerifyChecksums(ctx context.Context) error {
	// An open iterator keeps compactions from deleting the current tables.
	iterator, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	levels, err := s.db.SSTables()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, table := range slices.Concat(levels...) {
		group.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			path := s.options.FS.PathJoin(s.options.Directory, table.BackingSSTNum.String()+".sst")
			err := s.verifyTable(ctx, path)
			if errors.Is(err, fs.ErrNotExist) && !s.hasTable(table) {
				return nil // The table is newer than the iterator, and already compacted.
			}
			if err != nil && s.opened.Load() && isCorruption(err) {
				s.reportCorruption(pebble.DataCorruptionInfo{Path: path, Details: err})
			}
			return err
		})
	}
	return errors.Join(err, group.Wait(), iterator.Close())
}

func (s *Store) hasTable(table pebble.SSTableInfo) bool {
	levels, err := s.db.SSTables()
	return err != nil || slices.ContainsFunc(slices.Concat(levels...), func(other pebble.SSTableInfo) bool {
		return other.BackingSSTNum == table.BackingSSTNum
	})
}

func (s *Store) verifyTable(ctx context.Context, path string) error {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.WithoutCancel(ctx), readable, s.pebbleOptions.MakeReaderOptions())
	if err != nil {
		return errors.Join(fmt.Errorf("verify %s: %w", path, err), readable.Close())
	}
	if err := errors.Join(reader.ValidateBlockChecksums(), reader.Close()); err != nil {
		return fmt.Errorf("verify %s: %w", path, err)
	}
	return nil
}
