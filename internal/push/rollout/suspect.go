package rollout

import (
	"github.com/kobaltline/twin/internal/push/health"
)

// Suspect is a health.Suspect with its surprise, in the form that the ledger stores.
type Suspect struct {
	// Service is empty for the hosts of all changed services.
	Service  string       `json:"service,omitempty"`
	Check    health.Check `json:"check"`
	Surprise int64        `json:"surprise"`
}
