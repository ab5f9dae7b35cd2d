package rollout

import (
	"strings"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// RestoreHaltPrefix starts the IDs of the halts with which a restored ledger begins.
const RestoreHaltPrefix = "restore-"

// IsRestoreHalt reports whether halt comes from a ledger whose records of the hosts may be out of date.
func IsRestoreHalt(halt *twinv1.Halt) bool { return strings.HasPrefix(halt.GetId(), RestoreHaltPrefix) }
