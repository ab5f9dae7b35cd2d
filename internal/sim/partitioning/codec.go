package partitioning

import (
	"math"

	"github.com/kobaltline/twin/internal/sim/wire"
)

// EncodeAssignment encodes each run of equal partition indexes as a varint of twice the index.
// If the run has several LPs, that varint is one higher, and the run's length follows.
func EncodeAssignment(assignment []int) (encoded []byte) {
	for start, end := 0, 0; start < len(assignment); start = end {
		for end < len(assignment) && assignment[end] == assignment[start] {
			end++
		}
		if end-start == 1 {
			encoded = wire.AppendUint(encoded, 2*assignment[start])
		} else {
			encoded = wire.AppendUint(wire.AppendUint(encoded, 2*assignment[start]+1), end-start)
		}
	}
	return encoded
}

// DecodeAssignment decodes the output of EncodeAssignment, which must cover lpCount LPs.
func DecodeAssignment(encoded []byte, lpCount int) ([]int, error) {
	reader, assignment := wire.NewReader(encoded), make([]int, 0, lpCount)
	for len(assignment) < lpCount && reader.Err() == nil {
		header, length := reader.ReadBounded(math.MaxInt32), int64(1)
		if header%2 == 1 {
			length = reader.ReadBounded(int64(lpCount - len(assignment)))
		}
		for range length {
			assignment = append(assignment, int(header/2))
		}
	}
	return assignment, reader.Finish()
}
