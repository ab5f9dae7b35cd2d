package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Recovery tolerates a disk that holds a prefix of its writes. Pebble also opens one that lacks
// writes in the middle, for example after a truncated manifest, and such a replica would donate an
// incomplete state. So the first write stores marker 0, and every write replaces the previous
// write's marker with its own. A gap then leaves a third marker, or loses marker 0.

// markerPrefix sorts after metadataKey and before the state.
const markerPrefix = "m/write/"

func encodeMarkerKey(writeCount uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(markerPrefix), writeCount)
}

// commitBatch is the only way in which a batch reaches the database.
func (s *Store) commitBatch(batch *pebble.Batch, durability *pebble.WriteOptions) (err error) {
	if s.writeCount == 0 {
		err = batch.Set(encodeMarkerKey(0), nil, nil)
	} else {
		err = batch.Delete(encodeMarkerKey(s.writeCount), nil)
	}
	s.writeCount++
	if err := errors.Join(err, batch.Set(encodeMarkerKey(s.writeCount), nil, nil)); err != nil {
		return err
	}
	return batch.Commit(durability)
}

// loadWriteCount returns ErrCorrupt unless the database holds a prefix of its writes.
func (s *Store) loadWriteCount(reader *Reader) error {
	var markers []uint64
	for key := range reader.scanRaw(getPrefixBounds([]byte(markerPrefix))) {
		markers = append(markers, binary.BigEndian.Uint64(key[len(markerPrefix):]))
	}
	switch {
	case reader.err != nil || len(markers) == 0:
		return reader.err
	case len(markers) != 2 || markers[0] != 0:
		return fmt.Errorf("%w: writes are missing before later ones (markers %v)", ErrCorrupt, markers)
	}
	s.writeCount = markers[1]
	return nil
}
