package schema

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// RestoreHaltPrefix starts the IDs of the halts with which a restored ledger begins.
const RestoreHaltPrefix = "restore-"

// restoreHaltPattern matches the IDs that a restore derives from the cluster ID, and those that a loss of commands derives from an epoch.
var restoreHaltPattern = regexp.MustCompile(`^` + RestoreHaltPrefix + `([0-9a-f]{16}(-[0-9]+)?|old-disks-[0-9a-f]{1,16})(_[0-9a-f]{8})?$`)

// IsRestoreHalt reports whether halt comes from a ledger whose records of the hosts may be out of date. No user's halt gets such an ID.
func IsRestoreHalt(halt *twinv1.Halt) bool { return restoreHaltPattern.MatchString(halt.GetId()) }

var idPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

// ValidateHalt checks the syntax of a halt's ID and of its rollout ID, if it has one.
func ValidateHalt(halt *twinv1.Halt) error {
	if !idPattern.MatchString(halt.GetId()) || halt.GetRollout() != "" && !idPattern.MatchString(halt.GetRollout()) {
		return fmt.Errorf("halt ID %.80q and rollout ID %.80q must have 1 to 64 letters, digits, '-' or '_'", halt.GetId(), halt.GetRollout())
	}
	if strings.ContainsFunc(halt.GetCreatedBy(), unicode.IsControl) {
		return fmt.Errorf("the author %.80q of halt %s has a control character", halt.GetCreatedBy(), halt.GetId())
	}
	return nil
}

// maxHaltReasonRuneCount keeps the notice that every agent gets within one packet.
const maxHaltReasonRuneCount = 200

// NormalizeHaltReason returns the start of reason as one line without control characters.
func NormalizeHaltReason(reason string) string {
	words := strings.FieldsFunc(reason, func(character rune) bool { return unicode.IsSpace(character) || unicode.IsControl(character) })
	return fmt.Sprintf("%.*s", maxHaltReasonRuneCount, strings.Join(words, " "))
}

// HaltRecord is the ledger's record of one halt. It is never deleted, so a delayed copy of
// a cleared halt changes nothing.
type HaltRecord struct {
	ID string `json:"id"`
	// Rollout is empty for a fleet-wide halt.
	Rollout   string    `json:"rollout,omitempty"`
	CreatedBy string    `json:"created_by"`
	CreatedAt time.Time `json:"created_at"`
	Reason    string    `json:"reason,omitempty"`
	IsCleared bool      `json:"cleared,omitempty"`
	// RevertedRollouts holds the rollouts whose reverse direction a revert has exempted.
	RevertedRollouts []string `json:"reverted_rollouts,omitempty"`
	// IncidentRollouts holds the rollouts that an incident has exempted, in both directions.
	IncidentRollouts []string `json:"incident_rollouts,omitempty"`
}

// StopsRollout reports whether the halt, while it is in force, stops one direction of a rollout.
func (h *HaltRecord) StopsRollout(rolloutID string, isReverse bool) bool {
	isExempt := slices.Contains(h.IncidentRollouts, rolloutID) || isReverse && slices.Contains(h.RevertedRollouts, rolloutID)
	return (h.Rollout == "" || h.Rollout == rolloutID) && !isExempt
}

// AdmitsIncident reports whether an incident may be exempt from the halt. That of a restore or an alarm means that the ledger may misjudge the hosts.
func (h *HaltRecord) AdmitsIncident() bool { return h.Rollout == "" && !IsRestoreHalt(h.GetHalt()) }

// GetHalt returns the record's wire form.
func (h *HaltRecord) GetHalt() *twinv1.Halt {
	return &twinv1.Halt{Id: h.ID, Rollout: h.Rollout, CreatedBy: h.CreatedBy, Reason: h.Reason}
}

const recoveredSuffix = " (as a relay or an agent reports)"

// IsRecovered reports whether the record is a result of NewRecoveredHalt.
func (h *HaltRecord) IsRecovered() bool { return strings.HasSuffix(h.CreatedBy, recoveredSuffix) }

// NewRecoveredHalt returns the record of a halt that no server had committed. Its author and reason are not authenticated.
func NewRecoveredHalt(halt *twinv1.Halt) HaltRecord {
	author := fmt.Sprintf("%.80s%s", cmp.Or(strings.TrimSuffix(halt.GetCreatedBy(), recoveredSuffix), "unknown"), recoveredSuffix)
	return HaltRecord{ID: halt.GetId(), Rollout: halt.GetRollout(), CreatedBy: author, Reason: NormalizeHaltReason(halt.GetReason())}
}

// GateActor is the author of the halts that follow failed rehearsals.
const GateActor = "the gate"
