package ledger

import (
	"context"
	"slices"
	"time"
)

// Quarantine marks a controller executable as nondeterministic: no verdict on a snapshot that pins
// it opens the gate. It is permanent; a corrected executable has another digest.
type Quarantine struct {
	// Controller is the digest of the executable.
	Controller string    `json:"controller"`
	Reason     string    `json:"reason"`
	CreatedAt  time.Time `json:"created_at"`
}

var quarantineCommand = defineCommand("quarantine_controller", version1, applyQuarantine)

// QuarantineController quarantines the executable with digest controller. The first reason is kept.
func (l *Ledger) QuarantineController(ctx context.Context, controller, reason string) error {
	_, err := quarantineCommand.executeIdempotent(ctx, l, Quarantine{Controller: controller, Reason: reason})
	return err
}

func applyQuarantine(tx *transaction, quarantine Quarantine) (struct{}, error) {
	if err := checkIdentifiers("controller digest", quarantine.Controller); err != nil {
		return struct{}{}, err
	}
	if _, found := tx.FindQuarantine(quarantine.Controller); !found {
		quarantine.CreatedAt = tx.now
		tx.putRecord(TableQuarantines, quarantine.Controller, quarantine)
	}
	return struct{}{}, nil
}

// FindQuarantine returns the quarantine of the first quarantined digest in controllers.
func (v *View) FindQuarantine(controllers ...string) (Quarantine, bool) {
	for _, controller := range controllers {
		if quarantine, found := getRecord[Quarantine](v, TableQuarantines, controller); found {
			return quarantine, true
		}
	}
	return Quarantine{}, false
}

// ListQuarantines returns all quarantines, ordered by digest.
func (v *View) ListQuarantines() []Quarantine {
	return slices.Collect(scanRecords[Quarantine](v, TableQuarantines, ""))
}

// CheckUpgradedControllers refuses a change whose executables, given by digests, include a quarantined one. Its snapshot does not pin them.
func (v *View) CheckUpgradedControllers(digests []string) error {
	if quarantine, found := v.FindQuarantine(digests...); found {
		return newRefusal(ErrGateRefused, "controller %.12s of the change is quarantined: %s", quarantine.Controller, quarantine.Reason)
	}
	return nil
}
