package records

import (
	"errors"
	"strings"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// retainedPermitCount bounds the history of a host. No rule reads it: a revert takes its values from the rollout's targets.
const retainedPermitCount = 32

// ListPermits returns the latest writes that a host has been permitted, oldest first.
func ListPermits(view *ledger.View, host string) (writes []plan.Write, err error) {
	for record := range view.ScanPushRecords(kindPermit, host+"\x00") {
		var write plan.Write
		err = errors.Join(err, decodeRecord(view, record.Data, &write))
		writes = append(writes, write)
	}
	return writes, err
}

// ListExpiredPermits returns the deletions of about maxCount permits that are beyond a host's retainedPermitCount, or whose host has no record.
func ListExpiredPermits(view *ledger.View, maxCount int) (deletions []plan.Attachment) {
	var host string
	var names []string
	finishHost := func() {
		if _, exists := view.GetPushRecord(ledger.RecordKey{Kind: kindHost, Name: host}); exists {
			names = names[:max(0, len(names)-retainedPermitCount)]
		}
		for _, name := range names {
			deletions = append(deletions, plan.Attachment{Kind: kindPermit, Name: name})
		}
	}
	for record := range view.ScanPushRecords(kindPermit, "") {
		if owner, _, _ := strings.Cut(record.Name, "\x00"); owner != host {
			if finishHost(); len(deletions) >= maxCount {
				return deletions
			}
			host, names = owner, nil
		}
		names = append(names, record.Name)
	}
	finishHost()
	return deletions
}
