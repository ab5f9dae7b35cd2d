package rollout

import (
	"fmt"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// maxHeldBytes bounds the keys and values in one request, and so a host's record in the ledger.
const maxHeldBytes = 1 << 20

// ValidateRequest checks the identifiers and the size of a request that comes from an agent.
func ValidateRequest(request *twinv1.PermitRequest) error {
	for _, halt := range request.GetHalts() {
		if err := schema.ValidateHalt(halt); err != nil {
			return err
		}
	}
	byteCount, encodedByteCount := len(request.GetInstance())+len(request.GetError()), 0
	for _, entry := range request.GetHeldEntries() {
		encodedByteCount += len(entry)
	}
	if byteCount+encodedByteCount <= maxHeldBytes { // The encoding is longer than what counts.
		return nil
	}
	values, err := request.DecodeHeld()
	if err != nil {
		return err
	}
	byteCount += countHeldBytes(values)
	if byteCount > maxHeldBytes {
		return fmt.Errorf("the reported values have %d bytes; the limit is %d", byteCount, maxHeldBytes)
	}
	return nil
}

// countHeldBytes counts a restored original once, so that the result after a revert is no larger than before its rollout.
func countHeldBytes(values map[string]*twinv1.HeldValue) (byteCount int) {
	for key, held := range values {
		if byteCount += len(key) + len(held.GetValue()); held.GetOriginal() != held.GetValue() {
			byteCount += len(held.GetOriginal())
		}
	}
	return byteCount
}
