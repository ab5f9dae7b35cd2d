package rollout

import (
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// CPUCost is the mean factor that a rollout's opaque keys had on the CPU of HostCount hosts of one service.
type CPUCost struct {
	Factor    spec.Ratio `json:"factor"`
	HostCount int64      `json:"hosts"`
}
