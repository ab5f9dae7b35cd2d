package ledger

import (
	"context"
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/push/rollout"
)

// maxExpiredServiceCount bounds the size of one expire_corrections entry.
const maxExpiredServiceCount = 200

// CorrectionExpiry holds, by service, the committed corrections of values that the fleet.yaml of Recording does not state.
type CorrectionExpiry struct {
	Recording   string                       `json:"recording"`
	Corrections map[string][]rollout.Setting `json:"corrections"`
}

var expireCorrectionsCommand = defineCommand("expire_corrections", version3, applyExpireCorrections)

// ExpireCorrections removes corrections, so that a later fleet.yaml may state the corrected value again.
// It does nothing unless expiry.Recording is the newest.
func (l *Ledger) ExpireCorrections(ctx context.Context, expiry CorrectionExpiry) error {
	for services := range slices.Chunk(slices.Sorted(maps.Keys(expiry.Corrections)), maxExpiredServiceCount) {
		part := CorrectionExpiry{Recording: expiry.Recording, Corrections: map[string][]rollout.Setting{}}
		for _, service := range services {
			part.Corrections[service] = expiry.Corrections[service]
		}
		if _, err := expireCorrectionsCommand.execute(ctx, l, "", part); err != nil {
			return err
		}
	}
	return nil
}

func applyExpireCorrections(tx *transaction, expiry CorrectionExpiry) (none struct{}, err error) {
	if latest, _ := tx.GetLatestRecording(); latest.ID != expiry.Recording {
		return none, nil
	}
	for _, service := range slices.Sorted(maps.Keys(expiry.Corrections)) {
		committed, _ := getRecord[[]rollout.Setting](tx.View, TableCommitted, service)
		putList(tx, TableCommitted, service, slices.DeleteFunc(committed, func(setting rollout.Setting) bool {
			return slices.ContainsFunc(expiry.Corrections[service], func(expired rollout.Setting) bool {
				isSame := setting.Key == expired.Key && setting.Zone == expired.Zone && setting.Sequence == expired.Sequence
				return isSame && setting.Corrects != nil && expired.Corrects != nil && *setting.Corrects == *expired.Corrects
			})
		}))
	}
	tx.advanceCommittedRevision()
	return none, nil
}
