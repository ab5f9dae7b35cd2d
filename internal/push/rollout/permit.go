package rollout

import (
	"fmt"
	"slices"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// HaltRecord is the ledger's record of one halt. It is never deleted, so a delayed copy of
// a cleared halt changes nothing.
type HaltRecord struct {
	ID string `json:"id"`
	// Rollout is empty for a fleet-wide halt.
	Rollout   string    `json:"rollout,omitempty"`
	CreatedBy string    `json:"created_by"`
	CreatedAt time.Time `json:"created_at"`
	IsCleared bool      `json:"cleared,omitempty"`
	// RevertedRollouts holds the rollouts whose reverse direction a revert has exempted.
	RevertedRollouts []string `json:"reverted_rollouts,omitempty"`
}

// GetHalt returns the record's wire form.
func (h *HaltRecord) GetHalt() *twinv1.Halt { return &twinv1.Halt{Id: h.ID, Rollout: h.Rollout} }

// StopsRollout reports whether the halt stops r in r's current direction.
func (h *HaltRecord) StopsRollout(r *Rollout) bool {
	isExempt := h.IsCleared || r.IsReversing && slices.Contains(h.RevertedRollouts, r.ID)
	return !isExempt && CoversRollout(h.GetHalt(), r.ID)
}

// Report is a host's state in one rollout, for the ledger.
type Report struct {
	Rollout     string `json:"rollout"`
	Host        Member `json:"host"`
	IsReverse   bool   `json:"reverse,omitempty"`
	IsUnhealthy bool   `json:"unhealthy,omitempty"`
	Version     uint64 `json:"version"`
}

// ApplyReport returns a host's record in r after report, and whether it differs from record,
// which is zero if the host has none.
func ApplyReport(r *Rollout, record HostRecord, report Report) (HostRecord, bool) {
	switch {
	case record.Status == "" && !r.CompletedAt.IsZero() && !report.IsReverse:
		// The host caught up with the complete rollout, and a revert must reach it.
		record = HostRecord{Member: report.Host, Stage: -1}
	case record.Status == "" || record.IsReverse == report.IsReverse && report.Version <= record.ReportVersion:
		return record, false
	case record.IsReverse != report.IsReverse && (record.IsReverse || r.Outcome != OutcomeReverted):
		return record, false
	}
	record.Status, record.IsReverse, record.ReportVersion = HostConfirmed, report.IsReverse, report.Version
	record.IsUpdated, record.IsUnhealthy = !report.IsReverse, report.IsUnhealthy && !report.IsReverse
	return record, true
}

// ValidateRequest checks the identifiers in a request that comes from an agent.
func ValidateRequest(request *twinv1.PermitRequest) error {
	for _, halt := range request.GetHalts() {
		if err := ValidateHalt(halt); err != nil {
			return err
		}
	}
	for _, report := range request.GetReports() {
		if !idPattern.MatchString(report.GetRollout()) {
			return fmt.Errorf("a report names the invalid rollout ID %.80q", report.GetRollout())
		}
	}
	return nil
}

// View is the part of the ledger's state that permits depend on.
type View interface {
	GetRollout(id string) (Rollout, bool)
	GetRolloutHost(rolloutID, host string) (HostRecord, bool)
	// GetRolloutSettings returns the values that r gives to the hosts of service.
	GetRolloutSettings(r *Rollout, service string) map[string]string
	// ListUnconfirmedRollouts returns the IDs of the rollouts in which host is HostListed.
	ListUnconfirmedRollouts(host string) []string
	// ListEndedRollouts returns the IDs of the rollouts that target service and whose
	// EndSequence exceeds endSequence, in ascending order of EndSequence.
	ListEndedRollouts(service string, endSequence uint64) []string
	GetHalt(id string) (HaltRecord, bool)
	// ListHalts returns the halts that are not cleared.
	ListHalts() []HaltRecord
}

// Grant is the result of one batch of permit requests.
type Grant struct {
	// Response acknowledges Reports, so it may be sent only once they are committed.
	Response *twinv1.GrantPermitsResponse
	Reports  []Report
	// UnknownHalts are held by the relay or a host and are not in the ledger.
	UnknownHalts []*twinv1.Halt
}

// grantBuilder caches the records that the requests of one batch share.
type grantBuilder struct {
	Grant
	view View
	// sharedHalts are those of the ledger, the server and the relay.
	sharedHalts []*twinv1.Halt
	halts       map[string]*HaltRecord
	rollouts    map[string]*Rollout
}

// GrantPermits answers a batch. view must come from a linearizable read that began after the
// batch arrived. serverHalts are the halts that the answering server holds.
func GrantPermits(view View, serverHalts []*twinv1.Halt, batch *twinv1.GrantPermitsRequest) Grant {
	b := grantBuilder{
		view: view, sharedHalts: slices.Concat(serverHalts, batch.GetHalts()),
		halts: map[string]*HaltRecord{}, rollouts: map[string]*Rollout{},
	}
	for _, record := range view.ListHalts() {
		b.sharedHalts = append(b.sharedHalts, record.GetHalt())
	}
	b.Response = &twinv1.GrantPermitsResponse{ClearedHalts: b.listCleared(batch.GetHalts())}
	for _, request := range batch.GetRequests() {
		reply := &twinv1.PermitReply{RequestId: request.GetId(), Generation: request.GetGeneration(), ClearedHalts: b.listCleared(request.GetHalts())}
		b.collectReports(request, reply)
		b.addCatchUps(request, reply)
		b.addStageUpdates(request, reply)
		b.Response.Replies = append(b.Response.Replies, reply)
	}
	return b.Grant
}

// getHalt returns the ledger's record of halt, or an uncleared one if the ledger has none.
func (b *grantBuilder) getHalt(halt *twinv1.Halt) *HaltRecord {
	if b.halts[halt.GetId()] == nil {
		record, found := b.view.GetHalt(halt.GetId())
		if !found {
			record = HaltRecord{ID: halt.GetId(), Rollout: halt.GetRollout()}
			b.UnknownHalts = append(b.UnknownHalts, halt)
		}
		b.halts[halt.GetId()] = &record
	}
	return b.halts[halt.GetId()]
}

// getRollout returns an aborted placeholder for an unknown ID, as after a restore from backup.
func (b *grantBuilder) getRollout(id string) *Rollout {
	if b.rollouts[id] == nil {
		r, found := b.view.GetRollout(id)
		if !found {
			r.Outcome = OutcomeAborted
		}
		b.rollouts[id] = &r
	}
	return b.rollouts[id]
}

func (b *grantBuilder) listCleared(halts []*twinv1.Halt) (ids []string) {
	for _, halt := range halts {
		if b.getHalt(halt).IsCleared {
			ids = append(ids, halt.GetId())
		}
	}
	return ids
}

func (b *grantBuilder) collectReports(request *twinv1.PermitRequest, reply *twinv1.PermitReply) {
	for _, reported := range request.GetReports() {
		report := Report{
			Rollout: reported.GetRollout(), Host: Member{Name: request.GetHost(), Service: request.GetService()},
			IsReverse: reported.GetReverse(), IsUnhealthy: reported.GetUnhealthy(), Version: reported.GetVersion(),
		}
		r := b.getRollout(report.Rollout)
		record, _ := b.view.GetRolloutHost(report.Rollout, request.GetHost())
		if _, isChanged := ApplyReport(r, record, report); isChanged {
			b.Reports = append(b.Reports, report)
		}
		if r.HasEnded() {
			reply.EndedRollouts = append(reply.EndedRollouts, report.Rollout)
		}
	}
}

// addCatchUps permits the final versions of the rollouts that ended since the host last
// caught up. It stops at a halted one, because the host remembers only one end sequence.
func (b *grantBuilder) addCatchUps(request *twinv1.PermitRequest, reply *twinv1.PermitReply) {
	if request.GetService() == "" {
		return
	}
	for _, id := range b.view.ListEndedRollouts(request.GetService(), request.GetEndSequence()) {
		if r := b.getRollout(id); r.Outcome != OutcomeAborted && !b.addUpdate(r, request, reply) {
			return
		}
	}
}

func (b *grantBuilder) addStageUpdates(request *twinv1.PermitRequest, reply *twinv1.PermitReply) {
	for _, id := range b.view.ListUnconfirmedRollouts(request.GetHost()) {
		r := b.getRollout(id)
		if record, _ := b.view.GetRolloutHost(id, request.GetHost()); r.IsPermitted(&record) && (r.IsReversing || record.Service == request.GetService()) {
			b.addUpdate(r, request, reply)
		}
	}
}

// addUpdate permits r's current direction, unless a halt that anyone on the path holds stops it.
func (b *grantBuilder) addUpdate(r *Rollout, request *twinv1.PermitRequest, reply *twinv1.PermitReply) bool {
	update := &twinv1.ConfigUpdate{Rollout: r.ID, Sequence: r.Sequence, Stage: uint32(r.CountStages()), Reverse: r.IsReversing, EndSequence: r.EndSequence}
	if !r.HasEnded() {
		update.Stage--
	}
	for _, halt := range slices.Concat(b.sharedHalts, request.GetHalts()) {
		if !CoversRollout(halt, r.ID) {
			continue
		}
		if b.getHalt(halt).StopsRollout(r) {
			return false
		}
		update.ClearedHalts = append(update.ClearedHalts, halt.GetId())
	}
	if !r.IsReversing {
		update.Settings = b.view.GetRolloutSettings(r, request.GetService())
	}
	reply.Updates = append(reply.Updates, update)
	return true
}
