package ledger

import (
	"iter"

	"github.com/kobaltline/twin/internal/push/rollout"
)

// ScanHostConfigs yields the records of all hosts, by name.
func (v *View) ScanHostConfigs() iter.Seq[rollout.HostConfig] {
	return scanRecords[rollout.HostConfig](v, TableHostConfigs, "")
}
