package sim

import (
	"crypto/sha256"
	"encoding/hex"
	"math/bits"
)

// Digest is a SHA-256 digest of the trace of one LP or of a whole run.
type Digest [sha256.Size]byte

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// Hash is a 128-bit non-cryptographic hash of trace entries. Entries are chained within a step,
// together with the step's time, and the hashes of steps are summed. The hash of any interval of
// virtual time is therefore a difference of two prefix sums, which lets differential execution
// splice intervals of a control run in constant time.
type Hash struct{ Left, Right uint64 }

// Add returns the lane-wise sum of h and other.
func (h Hash) Add(other Hash) Hash { return Hash{h.Left + other.Left, h.Right + other.Right} }

// Subtract returns the lane-wise difference of h and other.
func (h Hash) Subtract(other Hash) Hash { return Hash{h.Left - other.Left, h.Right - other.Right} }

func foldProduct(value, multiplier uint64) uint64 {
	high, low := bits.Mul64(value^goldenGamma, multiplier)
	return high ^ low
}

// absorbWords adds two words to the lanes and applies two Feistel rounds. It is a bijection of the
// lanes for fixed words, so no input erases earlier ones.
func absorbWords(left, right, first, second uint64) (uint64, uint64) {
	left += first
	right = (right + second) ^ foldProduct(left, 0xa0761d6478bd642f)
	return left ^ foldProduct(right, 0xe7037ed1a0b428db), right
}

func (h Hash) absorbEvent(event *Event) Hash {
	left, right := absorbWords(h.Left, h.Right, uint64(event.Kind)<<32|uint64(uint32(event.Target)), uint64(event.ReceiveTime))
	left, right = absorbWords(left, right, uint64(event.Payload[0]), uint64(event.Payload[1]))
	left, right = absorbWords(left, right, uint64(event.Payload[2]), uint64(event.Payload[3]))
	return Hash{left, right}
}

func (h Hash) absorbRecord(kind Kind, values []int64) Hash {
	const recordTag = 1 << 63
	left, right := absorbWords(h.Left, h.Right, recordTag|uint64(kind), uint64(len(values)))
	for _, value := range values {
		left, right = absorbWords(left, right, uint64(value), 0)
	}
	return Hash{left, right}
}

// finishStep binds the chained entries of a step to its time.
func (h Hash) finishStep(now Time) Hash {
	left, right := absorbWords(h.Left, h.Right, uint64(now), 0)
	return Hash{left, right}
}
