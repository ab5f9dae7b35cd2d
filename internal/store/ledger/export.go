package ledger

import (
	"io"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// WriteState streams everything in the view to output, with a version and a checksum.
func (v *View) WriteState(output io.Writer) error { return v.reader.WriteState(output) }

// VerifyState checks a stream from View.WriteState without storing it.
func VerifyState(input io.Reader) error { return storage.VerifyState(input) }

// Restore is Bootstrap with the content of a stream from View.WriteState. Replicas restored from
// the same stream form a new cluster, which ignores the replicas of the original one.
func Restore(dataDirectory string, input io.Reader) error {
	return storage.Restore(getStorageOptions(dataDirectory), input)
}

// CheckNotBootstrapped returns ErrAlreadyBootstrapped if dataDirectory contains a ledger.
func CheckNotBootstrapped(dataDirectory string) error {
	return storage.CheckNotExists(getStorageOptions(dataDirectory))
}
