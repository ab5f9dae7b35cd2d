package legacy

import (
	"slices"
	"time"

	"github.com/kobaltline/twin/api/spec"
)

// Stage is the ledger's record of one started stage.
type Stage struct {
	Index          int           `json:"index"`
	IsReverse      bool          `json:"reverse,omitempty"`
	Budget         int           `json:"budget"`
	HostCount      int           `json:"host_count"`
	ConfirmedCount int           `json:"confirmed_count"`
	Bake           spec.Duration `json:"bake"`
	StartedAt      time.Time     `json:"started_at"`
	// ReleasedAt is set if the stage freed its budgets before the next one started.
	ReleasedAt time.Time `json:"released_at,omitzero"`
	// IsCatchUp marks a stage after the rollout's end.
	IsCatchUp bool `json:"catch_up,omitempty"`
	// Snapshot pins the mixes on which a forward stage passed.
	Snapshot string `json:"snapshot,omitempty"`
}

// HostStatus is a host's progress in its record's direction.
type HostStatus string

// Host statuses.
const (
	// HostListed is in the current stage and may have applied it without confirming.
	HostListed    HostStatus = "listed"
	HostConfirmed HostStatus = "confirmed"
	// HostDeparted left the fleet or no longer fitted the budget while it was listed, or lost the values after it confirmed them.
	HostDeparted HostStatus = "departed"
	// HostBehind lacks the final values of an ended rollout, and waits for a catch-up stage.
	HostBehind HostStatus = "behind"
)

// HostRecord is the ledger's record of one host that a rollout has listed.
type HostRecord struct {
	Member
	Status    HostStatus `json:"status"`
	IsReverse bool       `json:"reverse,omitempty"`
	// Stage and ListedAt belong to the last stage that listed the host.
	Stage    int       `json:"stage"`
	ListedAt time.Time `json:"listed_at"`
	// IsUpdated is true from the confirmation of the new config to that of its removal, unless it has drifted.
	IsUpdated   bool `json:"updated,omitempty"`
	IsUnhealthy bool `json:"unhealthy,omitempty"`
	// HasLostValue is true if the host confirmed the values and lacks them now, as after a reimage.
	HasLostValue bool `json:"lost_value,omitempty"`
}

// NeedsStage reports whether a stage of the given direction may newly list the host. The
// zero record is that of a host that no stage has listed.
func (h *HostRecord) NeedsStage(isReverse bool) bool {
	if h.Status == HostDeparted || h.Status == HostBehind {
		return true
	}
	if isReverse {
		return h.Status == HostConfirmed && !h.IsReverse
	}
	return h.Status == ""
}

// Report is a host's state in one rollout, for the ledger.
type Report struct {
	Rollout   string `json:"rollout"`
	IsReverse bool   `json:"reverse,omitempty"`
	// IsApplied is true if the host holds the values of that direction.
	IsApplied   bool `json:"applied,omitempty"`
	IsUnhealthy bool `json:"unhealthy,omitempty"`
	// HasDrifted is true if an edit outside twin has replaced the values since they were applied. It is false before ledger version 3.
	HasDrifted bool `json:"drifted,omitempty"`
	// MinBake is that of other rollouts whose values the host gets in the same catch-up stage. It is zero before ledger version 3.
	MinBake spec.Duration `json:"min_bake,omitempty"`
	// MergedRollouts holds the IDs of those rollouts. It is empty before ledger version 3.
	MergedRollouts []string `json:"merged_rollouts,omitempty"`
	// MaxBudget is the smallest budget of those rollouts, in hosts, if it is below this one's. It is otherwise 0, also before ledger version 3.
	MaxBudget int `json:"max_budget,omitempty"`
	// KeepsFailure is true if a host that lost the values keeps IsUnhealthy from its catch-up stage. It is false before ledger version 3.
	KeepsFailure bool `json:"keeps_failure,omitempty"`
}

// ExtendsCatchUp reports whether the report changes r.CatchUpBake, r.CatchUpBudget or r.MergedRollouts.
func (report Report) ExtendsCatchUp(r *Rollout) bool {
	if report.MaxBudget > 0 && (r.CatchUpBudget == 0 || report.MaxBudget < r.CatchUpBudget) {
		return true
	}
	return report.MinBake > r.CatchUpBake || slices.ContainsFunc(report.MergedRollouts, func(id string) bool { return !slices.Contains(r.MergedRollouts, id) })
}

// RemovesDepartedHost reports whether the report takes a host that had departed from a stage out of the aborted rollout r.
// Its record stays as it is.
func (report Report) RemovesDepartedHost(r *Rollout, record HostRecord) bool {
	return r.Outcome == OutcomeAborted && record.Status == HostDeparted && !record.IsReverse && !report.IsReverse && !report.IsApplied
}

// ApplyReport returns a host's record in r after report, and whether it differs from record,
// which has no Status if the host has no record.
func ApplyReport(r *Rollout, record HostRecord, report Report) (HostRecord, bool) {
	next := record
	switch {
	case !report.IsApplied && r.CanCatchUp() && report.IsReverse == r.IsReversing:
		if record.Status != HostListed {
			next = HostRecord{Member: record.Member, Status: HostBehind, IsReverse: r.IsReversing, Stage: -1}
			next.IsUpdated, next.HasLostValue = r.IsReversing, record.HasLostValue || record.Status == HostConfirmed
			isInCatchUp := r.IsCatchingUp && record.ListedAt.After(r.EndedAt)
			next.IsUnhealthy = report.KeepsFailure && record.IsUnhealthy && (isInCatchUp || record.Status == HostBehind)
		}
		return next, next != record || !r.IsCatchingUp
	case record.Status == "" || record.IsReverse != report.IsReverse:
	case report.IsApplied:
		next.Status, next.HasLostValue = HostConfirmed, false
		next.IsUpdated, next.IsUnhealthy = !report.IsReverse && !report.HasDrifted, report.IsUnhealthy && !report.IsReverse
	case record.Status == HostConfirmed || r.HasEnded() && len(r.Charged) == 0:
		next.Status, next.HasLostValue = HostDeparted, record.HasLostValue || record.Status == HostConfirmed
		next.IsUpdated, next.IsUnhealthy = report.IsReverse, false
	}
	return next, next != record
}
