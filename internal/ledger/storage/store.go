// Package storage keeps a replica's Raft log and state in one Pebble database.
package storage

import "errors"

const statePrefix = 's'

// ErrExists means that the directory already contains a ledger.
var ErrExists = errors.New("directory already contains a ledger")

// ClusterID identifies a ledger.
type ClusterID [16]byte

// Options locates a store.
type Options struct{ Directory string }

// Create is not implemented yet.
func Create(Options, ClusterID, func(*Batch) error) error { return errors.ErrUnsupported }
