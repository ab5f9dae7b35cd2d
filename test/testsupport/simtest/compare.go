package simtest

import (
	"bytes"
	"fmt"
	"reflect"

	"github.com/kobaltline/twin/internal/sim"
)

// CompareResults returns an error that names the first difference in the deterministic fields.
func CompareResults(expected, actual *sim.Result) error {
	if len(actual.LPs) != len(expected.LPs) {
		return fmt.Errorf("result has %d LPs, expected %d", len(actual.LPs), len(expected.LPs))
	}
	for id := range expected.LPs {
		switch expectedLP, actualLP := &expected.LPs[id], &actual.LPs[id]; {
		case !reflect.DeepEqual(actualLP.Failure, expectedLP.Failure):
			return fmt.Errorf("LP %d has failure %w, expected %w", id, actualLP.Failure, expectedLP.Failure)
		case actualLP.EventCount != expectedLP.EventCount:
			return fmt.Errorf("LP %d committed %d events, expected %d", id, actualLP.EventCount, expectedLP.EventCount)
		case !bytes.Equal(actualLP.Records, expectedLP.Records):
			return fmt.Errorf("LP %d has different records (%d bytes, expected %d)", id, len(actualLP.Records), len(expectedLP.Records))
		case actualLP.Digest != expectedLP.Digest || actualLP.ID != expectedLP.ID:
			return fmt.Errorf("LP %d has ID %d and digest %s, expected %s", id, actualLP.ID, actualLP.Digest, expectedLP.Digest)
		}
	}
	if actual.Digest != expected.Digest {
		return fmt.Errorf("run has digest %s, expected %s", actual.Digest, expected.Digest)
	}
	return nil
}
