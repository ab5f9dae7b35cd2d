package rollout

import (
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// StartupTime is the mean time that HostCount hosts of one service needed to start with a rollout's values.
type StartupTime struct {
	Mean      spec.Duration `json:"mean"`
	HostCount int64         `json:"hosts"`
	// Stated is the ServiceLimits.StartupTime of that rollout.
	Stated spec.Duration `json:"stated,omitempty"`
}

// SetStartupTimes stores the startup time that r measured for service in the settings that it commits.
func (r *Rollout) SetStartupTimes(service string, settings []Setting) {
	for index := range settings {
		if !spec.IsControllerKey(settings[index].Key) {
			settings[index].Baseline.StartupTime = r.Checkpoint.StartupTimes[service]
		}
	}
}
