package storage

import (
	"bytes"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

// verifyChecksums reads every block of the database. Pebble verifies only what it reads, so a replica
// would otherwise report itself as recovered while it holds a corrupt block.
func (s *Store) verifyChecksums() error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	// The tables' first keys divide the key space into ranges of similar size.
	var bounds [][]byte
	for _, table := range slices.Concat(levels...) {
		bounds = append(bounds, table.Smallest.UserKey)
	}
	slices.SortFunc(bounds, bytes.Compare)
	bounds = append(slices.CompactFunc(bounds, bytes.Equal), nil)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range len(bounds) - 1 {
		group.Go(func() error {
			reader := &Reader{source: s.db}
			keyRange := &pebble.IterOptions{LowerBound: bounds[index], UpperBound: bounds[index+1]}
			reader.scanRaw(keyRange)(func(_, _ []byte) bool { return true })
			return reader.err
		})
	}
	return group.Wait()
}
