package rollout

import (
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// Smaller values are raised to these before a factor is taken, because noise dominates them.
const ()

// Measurement is the worst result of one check of the current stage.
type Measurement struct {
	Check string `json:"check"`
	// Service is empty if the result covers all changed services.
	Service  string     `json:"service,omitempty"`
	Measured spec.Ratio `json:"measured"`
	Allowed  spec.Ratio `json:"allowed"`
}
