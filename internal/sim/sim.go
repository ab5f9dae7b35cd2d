// Package sim defines the contract between a time-stepped model and the engines that execute it: shards and their
// batches, calls of external functions, and random numbers.
package sim

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
)

// Time is integer virtual time. The model chooses the unit.
type Time int64

// Never is later than every event.
const Never Time = math.MaxInt64

// Digest is a SHA-256 digest of the trace of a run.
type Digest [sha256.Size]byte

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }
