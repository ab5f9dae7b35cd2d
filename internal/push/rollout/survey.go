package rollout

import (
	"time"
)

// GetWarmupTime returns the first part of a stage of the given age, which a host leaves out of its mean CPU.
// It is the same on all hosts, so that they measure the same demand.
func GetWarmupTime(stageAge time.Duration) time.Duration { return min(stageAge/2, 150*time.Second) }

// MaxOutageAge is how long the CPU from before an outage serves as a baseline.
const MaxOutageAge = 24 * time.Hour
