package legacy

import (
	"iter"
)

// ScanHostConfigs yields the records of all hosts, by name.
func (v *View) ScanHostConfigs() iter.Seq[HostConfig] {
	return scanRecords[HostConfig](v, TableHostConfigs, "")
}
