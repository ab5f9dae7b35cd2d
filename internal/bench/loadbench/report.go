package loadbench

import (
	"cmp"
	"math"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
)

const maxSlowestCount = 20

// Report is the result of a benchmark.
type Report struct {
	Mode        Mode              `json:"mode"`
	Seed        uint64            `json:"seed"`
	Profile     generator.Profile `json:"profile,omitempty"`
	Mix         Mix               `json:"mix"`
	WorkerCount int               `json:"workers"`
	CoreCount   int               `json:"cores"`

	Submitted int `json:"submitted"`
	// Answered rehearsals ended as pass or fail.
	Answered int `json:"answered"`
	// Misses counts the other submissions by error code.
	Misses map[api.ErrorCode]int `json:"misses"`
	// MissExample is the error message of one miss.
	MissExample string `json:"miss_example,omitempty"`
	// ElapsedSeconds excludes the pauses between bursts.
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	// ChangesPerDay is the rate of answered distinct changes over ElapsedSeconds.
	ChangesPerDay float64             `json:"changes_per_day"`
	WaitSeconds   Quantiles           `json:"wait_seconds"`
	ByKind        map[Kind]KindReport `json:"by_kind"`
	// FirstFailureSeconds is the wait of the harmful changes until their first failing verdict was saved.
	FirstFailureSeconds Quantiles `json:"first_failure_seconds"`
	// Slowest lists the answered submissions with the longest waits, longest first.
	Slowest []SlowRehearsal `json:"slowest"`
	// Versions lists the submissions of ModeVersions in their order.
	Versions []VersionReport `json:"versions,omitempty"`
	// BurstSeconds holds the time from the start of each burst to its last answer.
	BurstSeconds []float64 `json:"burst_seconds,omitempty"`
	// TimeTables describes each burst.
	TimeTables []TimeTable `json:"time_tables,omitempty"`
	// WarmingSeconds holds the time for which each generated snapshot was uploaded, but not yet current.
	WarmingSeconds []float64 `json:"warming_seconds,omitempty"`
	// DistributionSeconds is the time from storing the snapshot until every worker had loaded it, in ModeSerial.
	DistributionSeconds float64 `json:"distribution_seconds,omitempty"`

	// WorkerCPUSeconds includes the control runs, and in ModeBurst the loading and warming of the snapshots.
	// It and LeaderCPUSeconds are lower bounds if LeaderChanged.
	WorkerCPUSeconds float64 `json:"worker_cpu_seconds"`
	LeaderCPUSeconds float64 `json:"leader_cpu_seconds"`
	LeaderChanged    bool    `json:"leader_changed"`
	// RunCount and ExecutedEventCount are sums over the saved verdicts.
	RunCount           int   `json:"runs"`
	ExecutedEventCount int64 `json:"executed_events"`
	// These are the shares of the executed work that runs on several shards, and on several workers, did.
	PartitionedEventShare float64 `json:"partitioned_event_share"`
	MultiWorkerEventShare float64 `json:"multi_worker_event_share"`

	// HarmlessBlocked counts failed rehearsals of changes that are harmless by construction.
	HarmlessBlocked  int      `json:"harmless_blocked"`
	VerifiedVerdicts int      `json:"verified_verdicts"`
	WrongAnswers     []string `json:"wrong_answers"`
}

// SlowRehearsal identifies a submission, for `twin rehearsal show`.
type SlowRehearsal struct {
	ID          string  `json:"id"`
	Kind        Kind    `json:"kind"`
	WaitSeconds float64 `json:"wait_seconds"`
}

// KindReport describes the submissions of one kind.
type KindReport struct {
	Count       int       `json:"count"`
	WaitSeconds Quantiles `json:"wait_seconds"`
	CPUSeconds  Quantiles `json:"cpu_seconds"`
}

// Quantiles are nearest-rank quantiles. A miss counts as an infinite value, and
// a quantile that falls on one is nil.
type Quantiles struct {
	P50 *float64 `json:"p50"`
	P90 *float64 `json:"p90"`
	P95 *float64 `json:"p95"`
	P99 *float64 `json:"p99"`
	Max *float64 `json:"max"`
}

func (o *outcome) isAnswered() bool {
	return o.err == nil && (o.result.Status == api.StatusPass || o.result.Status == api.StatusFail)
}

func computeQuantiles(outcomes []outcome, getValue func(outcome) float64) Quantiles {
	var values []float64
	for _, o := range outcomes {
		if o.isAnswered() {
			values = append(values, getValue(o))
		}
	}
	return NewQuantiles(values, len(outcomes))
}

// computeRank returns the nearest rank, from 1, of a percentile among count values.
func computeRank(count, percent int) int { return (count*percent + 99) / 100 }

// NewQuantiles sorts values, which are the finite ones of totalCount measurements.
func NewQuantiles(values []float64, totalCount int) Quantiles {
	slices.Sort(values)
	getQuantile := func(percent int) *float64 {
		if rank := computeRank(totalCount, percent); rank >= 1 && rank <= len(values) {
			return new(math.Round(values[rank-1]*1000) / 1000)
		}
		return nil
	}
	return Quantiles{P50: getQuantile(50), P90: getQuantile(90), P95: getQuantile(95), P99: getQuantile(99), Max: getQuantile(100)}
}

// markFurtherOpaque assigns KindFurtherOpaque. outcomes is in order of submission.
func markFurtherOpaque(outcomes []outcome) {
	isChanged := map[[2]string]bool{}
	for index := range outcomes {
		if o := &outcomes[index]; o.kind == KindOpaque && o.isAnswered() {
			key := [2]string{o.result.Snapshot, o.change.Services.Names[0]}
			if isChanged[key] {
				o.kind = KindFurtherOpaque
			}
			isChanged[key] = true
		}
	}
}

func (r *Report) summarizeOutcomes(outcomes []outcome) {
	const secondsPerDay = 24 * 60 * 60
	markFurtherOpaque(outcomes)
	getWait := func(o outcome) float64 { return o.wait.Seconds() }
	r.Submitted, r.WaitSeconds = len(outcomes), computeQuantiles(outcomes, getWait)
	r.Misses, r.ByKind = map[api.ErrorCode]int{}, map[Kind]KindReport{}
	outcomesByKind := map[Kind][]outcome{}
	var total verdict.Stats
	for _, o := range outcomes {
		outcomesByKind[o.kind] = append(outcomesByKind[o.kind], o)
		if !o.isAnswered() {
			r.addMiss(o)
			continue
		}
		r.Slowest = append(r.Slowest, SlowRehearsal{o.result.ID, o.kind, o.wait.Seconds()})
		r.Answered++
		if o.kind == KindDuplicate {
			continue
		}
		r.ChangesPerDay += secondsPerDay / r.ElapsedSeconds
		if !o.kind.isHarmful() && o.kind != KindSpreading && o.result.Status == api.StatusFail {
			r.HarmlessBlocked++
		}
		for _, saved := range o.result.Verdicts {
			engine.AddStats(&total, saved.Stats)
		}
	}
	slices.SortFunc(r.Slowest, func(a, b SlowRehearsal) int { return cmp.Compare(b.WaitSeconds, a.WaitSeconds) })
	r.Slowest = r.Slowest[:min(len(r.Slowest), maxSlowestCount)]
	r.FirstFailureSeconds = computeQuantiles(slices.Concat(outcomesByKind[KindHarmful], outcomesByKind[KindWideHarmful]),
		func(o outcome) float64 {
			return o.wait.Seconds() - (o.result.ElapsedSeconds - *cmp.Or(o.result.FirstFailureSeconds, &o.result.ElapsedSeconds))
		})
	r.RunCount, r.ExecutedEventCount = total.Runs, total.EventsExecuted
	executedCount := float64(max(1, total.EventsCommitted-total.EventsReused))
	r.PartitionedEventShare = float64(total.PartitionedEvents) / executedCount
	r.MultiWorkerEventShare = float64(total.MultiWorkerEvents) / executedCount
	for kind, members := range outcomesByKind {
		r.ByKind[kind] = KindReport{
			Count: len(members), WaitSeconds: computeQuantiles(members, getWait),
			CPUSeconds: computeQuantiles(members, func(o outcome) float64 { return o.result.CPUSeconds }),
		}
	}
}

func (r *Report) addMiss(o outcome) {
	cause := o.result.Error
	if o.err != nil {
		cause = api.ConvertError(o.err)
	}
	r.Misses[cause.Code]++
	r.MissExample = cause.Message
}

func (r *Report) addClusterUsage(before, after api.Status) {
	coreCount := 0
	for _, worker := range before.Workers {
		coreCount += worker.Cores
	}
	r.WorkerCount, r.CoreCount = max(r.WorkerCount, len(before.Workers)), max(r.CoreCount, coreCount)
	if before.Leader != "" {
		r.WorkerCPUSeconds += max(0, after.CPUSeconds-before.CPUSeconds)
	}
	if before.Leader != "" && before.Leader == after.Leader {
		r.LeaderCPUSeconds += max(0, after.LeaderCPUSeconds-before.LeaderCPUSeconds)
	} else {
		r.LeaderChanged = true
	}
}
