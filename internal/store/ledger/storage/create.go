package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kobaltline/twin/internal/base/durable"
)

// Create initializes the store of a new cluster with the state that initialize writes. It fails
// with ErrExists if options.Directory exists.
func Create(options Options, clusterID ClusterID, initialize func(*Batch) error) error {
	return createAtomically(options, func(store *Store) error {
		store.compacted = Position{Term: 1, Index: 1}
		if err := store.Apply(store.compacted, &TableSet{}, initialize); err != nil {
			return err
		}
		return store.Save(Metadata{ClusterID: clusterID, Initialized: true, Term: 1}, nil)
	})
}

// Restore is Create with the state from a stream of WriteState. The cluster ID is derived from the
// stream, so that the replicas find each other and ignore the original's. It is provisional until Batch.CompleteClusterID.
// amend then changes the state, and must be deterministic. The ID also covers amendmentID, which must identify any input of amend.
func Restore(options Options, input io.Reader, amendmentID string, amend func(*Batch, ClusterID) error) error {
	return createAtomically(options, func(store *Store) error {
		staged, err := store.StageState(input)
		if err != nil {
			return err
		}
		if err := store.InstallState(staged); err != nil {
			return err
		}
		header := staged.header
		seed := sha256.Sum256(slices.Concat([]byte("provisional"), header.ClusterID[:], encodePosition(header.Applied), []byte(amendmentID)))
		clear(seed[clusterIDPrefixBytes:])
		err = store.Apply(header.Applied, &TableSet{}, func(batch *Batch) error { return amend(batch, ClusterID(seed[:])) })
		if err != nil {
			return err
		}
		return store.Save(Metadata{ClusterID: ClusterID(seed[:]), Initialized: true, Term: header.Term}, nil)
	})
}

// CheckNotExists returns ErrExists if options.Directory exists.
func CheckNotExists(options Options) error {
	if _, err := options.withDefaults().FS.Stat(options.Directory); err == nil {
		return fmt.Errorf("%w: %s", ErrExists, options.Directory)
	}
	return nil
}

// createAtomically populates a temporary directory and renames it, so that a failure leaves no store.
func createAtomically(options Options, populate func(*Store) error) error {
	options = options.withDefaults()
	filesystem, directory := options.FS, options.Directory
	if err := CheckNotExists(options); err != nil {
		return err
	}
	lock, err := lockDirectory(options)
	if err != nil {
		return err
	}
	defer lock.Close()
	options.Directory += ".new"
	if err := filesystem.RemoveAll(options.Directory); err != nil {
		return err
	}
	store, err := openDatabase(options)
	if err != nil {
		return err
	}
	if err := errors.Join(populate(store), store.closeDatabase()); err != nil {
		return errors.Join(err, filesystem.RemoveAll(options.Directory))
	}
	if err := filesystem.Rename(options.Directory, directory); err != nil {
		return err
	}
	return durable.SyncDirectory(filesystem, filesystem.PathDir(directory))
}
