package partitioning

import (
	"slices"
	"testing"
)

func FuzzAssignmentCodec(f *testing.F) {
	f.Add([]byte{0, 0, 0, 200, 1, 1, 7})
	f.Add([]byte{3, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := DecodeAssignment(data, 16); err == nil && (len(decoded) != 16 || slices.Min(decoded) < 0) {
			t.Errorf("%q decodes to %v, expected 16 partition indexes", data, decoded)
		}
		assignment := make([]int, len(data))
		for id, partition := range data {
			assignment[id] = int(partition)
		}
		encoded := EncodeAssignment(assignment)
		if decoded, err := DecodeAssignment(encoded, len(assignment)); err != nil || !slices.Equal(decoded, assignment) {
			t.Errorf("%v became %v, with error %v", assignment, decoded, err)
		}
		if _, err := DecodeAssignment(encoded, len(assignment)+1); err == nil {
			t.Errorf("%v was accepted for %d LPs", assignment, len(assignment)+1)
		}
	})
}
