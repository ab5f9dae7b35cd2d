package records

import (
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// kindAdoption holds the adopted keys by the ID of the request, for its retries.
const kindAdoption = "adoption"

// AttachAdoption stores the keys that a request has adopted with decision.
func AttachAdoption(decision *plan.Decision, requestID string, keys []string) {
	decision.Attachments = append(decision.Attachments, plan.Attachment{Kind: kindAdoption, Name: requestID, Value: keys})
}

// ReadAdoption returns the keys that a request has adopted.
func ReadAdoption(view *ledger.View, requestID string) ([]string, error) {
	keys, _, err := readRecord[[]string](view, kindAdoption, requestID)
	if keys == nil {
		return nil, err
	}
	return *keys, err
}
