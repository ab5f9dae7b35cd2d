package sim

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// FailureCause classifies the failure of an LP.
type FailureCause uint8

// The causes of a failure.
const (
	// FailureModel is a call of Context.Fail.
	FailureModel FailureCause = iota + 1
	// FailurePanic is a panic in the LP or a violation of the LP contract.
	FailurePanic
	// FailureEventBudget is an excess over Model.EventBudget.
	FailureEventBudget
)

// Failure is the deterministic failure of one LP. It is part of a result, unlike an engine error.
type Failure struct {
	LP      LPID
	Time    Time
	Cause   FailureCause
	Message string
}

// Error describes the failure.
func (f *Failure) Error() string {
	return fmt.Sprintf("LP %d failed at virtual time %d: %s", f.LP, f.Time, f.Message)
}

// LPResult is the committed outcome of one LP. Records may be shared between results: read only.
type LPResult struct {
	ID      LPID
	Digest  Digest
	Records RecordLog
	// EventCount is the count of committed deliveries and timer expirations.
	EventCount int64
	Failure    *Failure
}

// Stats describes how a run was executed. Only EventsCommitted is deterministic.
type Stats struct {
	// EventsCommitted counts deliveries and timer expirations, those reused from a control log included.
	EventsCommitted int64
	// EventsExecuted counts executed events, those rolled back included and EventsCoasted excluded.
	EventsExecuted int64
	// EventsCoasted counts events that were executed again only to reconstruct a state.
	EventsCoasted int64
	// EventsReused counts committed events that were taken from a control log.
	EventsReused int64
	Rollbacks    int64
	AntiMessages int64
	// LazyHits counts rolled-back sends that were reproduced and so needed no anti-message.
	LazyHits     int64
	StatesSaved  int64
	RemoteEvents int64
	GVTRounds    int64
	// MaxGVTStallNanoseconds is the longest wall-clock interval without an advance of GVT.
	MaxGVTStallNanoseconds int64
	// PeakHistoryBytes sums, over the partitions, the peak memory held for rollback.
	PeakHistoryBytes int64
}

// Add accumulates the statistics of another partition of the same run.
func (s *Stats) Add(other Stats) {
	s.EventsCommitted += other.EventsCommitted
	s.EventsExecuted += other.EventsExecuted
	s.EventsCoasted += other.EventsCoasted
	s.EventsReused += other.EventsReused
	s.Rollbacks += other.Rollbacks
	s.AntiMessages += other.AntiMessages
	s.LazyHits += other.LazyHits
	s.StatesSaved += other.StatesSaved
	s.RemoteEvents += other.RemoteEvents
	s.GVTRounds = max(s.GVTRounds, other.GVTRounds)
	s.MaxGVTStallNanoseconds = max(s.MaxGVTStallNanoseconds, other.MaxGVTStallNanoseconds)
	s.PeakHistoryBytes += other.PeakHistoryBytes
}

// Result is the outcome of a run. Everything except Stats is a pure function of the model.
type Result struct {
	// Digest covers every committed event, traced record and failure, and the final LP states.
	Digest Digest
	// LPs is indexed by LPID.
	LPs []LPResult
	// Failure is the earliest failure by (time, LP), or nil.
	Failure *Failure
	Stats   Stats
}

// NewResult combines the results of all LPs, indexed by LPID, and sets Stats.EventsCommitted.
func NewResult(lps []LPResult, stats Stats) *Result {
	result := &Result{LPs: lps, Stats: stats}
	result.Stats.EventsCommitted = 0
	hasher := sha256.New()
	for index := range lps {
		lp := &lps[index]
		hasher.Write(lp.Digest[:])
		result.Stats.EventsCommitted += lp.EventCount
		if lp.Failure != nil && (result.Failure == nil || lp.Failure.Time < result.Failure.Time) {
			result.Failure = lp.Failure
		}
	}
	hasher.Sum(result.Digest[:0])
	return result
}

// DecodeRecords returns the records of LP id as a new slice. LPs[id].Records.All does not allocate.
func (r *Result) DecodeRecords(id LPID) []Record { return slices.Collect(r.LPs[id].Records.All()) }

// SizeBytes estimates the memory that the result references.
func (r *Result) SizeBytes() int64 {
	const lpResultSize = 80
	size := int64(len(r.LPs)) * lpResultSize
	for index := range r.LPs {
		size += int64(cap(r.LPs[index].Records))
	}
	return size
}
