package model

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"math/bits"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/model/vec"
	"github.com/kobaltline/twin/internal/sim"
)

// NoService takes the place of a service's index for the platform.
const NoService = -1

// ServiceReport is the outcome of one service.
type ServiceReport struct {
	Spans []SpanMetrics
	// Activities is sorted by time.
	Activities []Activity
	// Ticks is empty unless RunSpec.MeasureTicks covers the service.
	Ticks []TickMetrics
	// slots holds the Slots of all activities.
	slots []int32
}

// TickMetrics describes one service during one tick. The requests have the unit of those in SpanMetrics.
type TickMetrics struct {
	// LateRequests succeed after their callers have timed out. SpanMetrics counts them as failed.
	Requests, FailedRequests, LateRequests int64
	Hosts, ReadyHosts                      int
	Utilization                            spec.Ratio
	// LatencyMillis is the latency beyond the recording.
	LatencyMillis int64
}

// SpanMetrics describes one service during one span of SpanLength.
type SpanMetrics struct {
	// Requests is the recorded demand, summed over the ticks; it is equal in all runs of a snapshot. FailedRequests
	// weights each tick's demand by its error rate beyond the recording's.
	Requests, FailedRequests int64
	// OfferedRequests counts the first attempts that arrived. Surges and callers' failures change it.
	OfferedRequests int64
	// HostTicks sums the provisioned hosts over the ticks.
	HostTicks int64
	// Utilization is the mean CPU utilization of the ready hosts. A tick without any counts as 0.
	Utilization spec.Ratio
}

// RolloutStatus is the state of the simulated rollout.
type RolloutStatus uint8

// The rollout statuses. As planned, spec.ModeStaged ends in RolloutCompleted and spec.ModeReverted
// in RolloutReverted with GateFailed false.
const (
	RolloutNone RolloutStatus = iota // a control run, or spec.ModeDeployed
	RolloutRunning
	RolloutCompleted
	RolloutReversing
	RolloutReverted
)

// String returns the status's name.
func (s RolloutStatus) String() string {
	return [...]string{"none", "running", "completed", "reversing", "reverted"}[s]
}

// RolloutOutcome is the last state of the simulated rollout.
type RolloutOutcome struct {
	Status RolloutStatus
	// Time is when the rollout last changed status or stage.
	Time          sim.Time
	StagesStarted int
	// GateFailed is true if the pusher's health gate started the rollback. Service is then the
	// service with the largest ErrorIncrease.
	GateFailed    bool
	Service       int
	ErrorIncrease spec.Ratio
}

var errMalformedRecords = errors.New("the records of a run are incomplete or belong to another snapshot")

// BuildResult decodes the outcome of a simulation from NewSimulation. The digest is a SHA-256 over the SHA-256 of each
// service's records, which end with a checksum of its messages, and over the rollout's history.
func BuildResult(prepared *Prepared, outcome sim.Outcome) (*Result, error) {
	log, err := buildLogWithoutStreams(prepared, outcome)
	if err != nil {
		return nil, err
	}
	return log.result, nil
}

// BuildStoredResult is BuildResult for records that do not fit in memory together. It loads those of one shard at a
// time, and the result keeps them in file.
func BuildStoredResult(prepared *Prepared, shardCount int, loadRecords func(shard int) ([]byte, error), file *spill.File) (*Result, error) {
	log, err := collectShards(prepared, shardCount, loadRecords, file)
	if err != nil {
		return nil, err
	}
	return log.result, nil
}

func buildLogWithoutStreams(prepared *Prepared, outcome sim.Outcome) (*Log, error) {
	return collectShards(prepared, len(outcome.Records), func(shard int) ([]byte, error) { return outcome.Records[shard], nil }, nil)
}

// collectShards returns a log without streams. file may be nil.
func collectShards(prepared *Prepared, shardCount int, loadRecords func(shard int) ([]byte, error), file *spill.File) (*Log, error) {
	serviceCount := len(prepared.recordings)
	log := &Log{result: NewResult(make([]ServiceRecords, serviceCount)), services: make([]*serviceLog, serviceCount)}
	runTasks := prepared.runTasks // The cores that executed the shards are idle now.
	if file != nil {
		log.result.stored, runTasks = make([]spill.Section, serviceCount), runTasksInOrder
	}
	services := make([]serviceLog, serviceCount)
	onService := func(service int32, records ServiceRecords, digest sim.Digest) {
		services[service].digest, log.services[service] = digest, &services[service]
		if file != nil {
			log.result.stored[service] = file.Store(records)
		} else {
			log.result.records[service] = records
		}
	}
	collectors, errs := make([]recordCollector, shardCount), make([]error, shardCount)
	err := runTasks(shardCount, func(index int) {
		collector := recordCollector{serviceCount: serviceCount, spanCount: prepared.countSpans(), onService: onService}
		records, err := loadRecords(index)
		errs[index] = cmp.Or(err, collector.collectShard(records))
		collectors[index] = recordCollector{failure: collector.failure, rolloutRecords: collector.rolloutRecords}
	})
	if err := cmp.Or(append(errs, err)...); err != nil {
		return nil, err
	}
	if slices.Contains(log.services, nil) {
		return nil, errMalformedRecords
	}
	for _, collector := range collectors {
		log.result.Failure = chooseEarlierFailure(log.result.Failure, collector.failure)
		log.rolloutRecords = append(log.rolloutRecords, collector.rolloutRecords...)
	}
	log.completeResult()
	return log, nil
}

// completeResult sets the digest and the rollout of l.result.
func (l *Log) completeResult() {
	hashed := make([]byte, 0, len(l.services)*len(sim.Digest{})+len(l.rolloutRecords))
	for _, service := range l.services {
		hashed = append(hashed, service.digest[:]...)
	}
	if len(l.rolloutRecords) > 0 {
		hashed = append(hashed, l.rolloutRecords...)
		last := readRecord[rolloutRecord](l.rolloutRecords[len(l.rolloutRecords)-recordSize:])
		l.result.Rollout = RolloutOutcome{
			Status: RolloutStatus(last.status), Time: last.at.toTime(), StagesStarted: int(last.stagesStarted),
			GateFailed: last.gateFailed != 0, Service: int(last.failedService), ErrorIncrease: spec.Ratio(last.failedIncrease),
		}
	}
	if l.result.Failure != nil {
		hashed = append(hashed, l.result.Failure.Error()...)
	}
	l.result.Digest = sha256.Sum256(hashed)
}

// DecodeService decodes the records of one service.
func (p *Prepared) DecodeService(service int, records ServiceRecords) (report ServiceReport) {
	p.DecodeServiceInto(service, records, &report)
	return report
}

// DecodeServiceInto is DecodeService for a loop over many services: it reuses the memory of report.
func (p *Prepared) DecodeServiceInto(service int, records ServiceRecords, report *ServiceReport) {
	recorded := p.GetRecordedSpans(service)
	report.Spans, report.Activities = append(report.Spans[:0], recorded...), report.Activities[:0]
	report.Ticks, report.slots = report.Ticks[:0], report.slots[:0]
	for index := range report.Spans {
		span := spanRecord{at: min(tick(index+1)*spanTicks, p.tickCount) - 1}
		records, _ = span.cutEncoded(records)
		report.Spans[index].decode(span)
	}
	for ; len(records) > 0; records = records[recordSize:] {
		switch record := readRecord[valueRecord](records); record.kind {
		case recordChecksum:
		case recordTick:
			report.Ticks = append(report.Ticks, decodeTick(readRecord[tickRecord](records)))
		case recordSlots:
			report.addSlots(int32(record.firstSlot), record.value)
		default:
			activity := readRecord[activityRecord](records)
			report.Activities = append(report.Activities, decodeActivity(activity))
			report.addSlots(0, activity.slotBits)
		}
	}
}

// decode requires Requests.
func (m *SpanMetrics) decode(span spanRecord) {
	const maxRequests = 1 << 55 // keeps a sum over all spans from overflowing
	convertDemand := func(demand vec.Float) int64 {
		return int64(min(float64(demand.Div(span.demand.Max(1)))*float64(m.Requests), maxRequests))
	}
	m.FailedRequests, m.OfferedRequests = min(convertDemand(span.failedDemand), m.Requests), convertDemand(span.offeredDemand)
	m.HostTicks, m.Utilization = span.hostTicks, roundToRatio(span.cpu.Div(vec.Float(span.at%spanTicks+1)))
}

func decodeTick(record tickRecord) TickMetrics {
	return TickMetrics{
		Requests:       record.demand.Round(1),
		FailedRequests: record.demand.Round(vec.Float(record.errorRate).Div(probabilityUnit)),
		LateRequests:   record.demand.Round(vec.Float(record.lateRate).Div(probabilityUnit)),
		Hosts:          int(record.hostCount), ReadyHosts: int(record.readyCount),
		Utilization: roundToRatio(record.cpu), LatencyMillis: record.latency.Round(1000),
	}
}

func decodeActivity(record activityRecord) Activity {
	activity := Activity{Time: record.at.toTime(), Kind: record.kind, Reason: record.reason, HostCount: int(record.hostCount)}
	if record.kind == RecordReload {
		activity.Source, activity.SourceTime = int(record.ready), tick(record.total).toTime()
	} else {
		activity.Ready, activity.Total, activity.Utilization = int(record.ready), int(record.total), spec.Ratio(record.utilization)
	}
	return activity
}

// addSlots adds hosts to the last activity.
func (r *ServiceReport) addSlots(firstSlot int32, slotBits uint64) {
	activity := &r.Activities[len(r.Activities)-1]
	start := len(r.slots) - len(activity.Slots)
	for ; slotBits != 0; slotBits &= slotBits - 1 {
		r.slots = append(r.slots, firstSlot+int32(bits.TrailingZeros64(slotBits)))
	}
	activity.Slots = slices.Clip(r.slots[start:])
}
