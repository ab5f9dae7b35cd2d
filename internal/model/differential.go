package model

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/sim"
)

// A differential run corrects the log of a similar run until it is the log of its own, by waveform relaxation. A pass
// executes some services over all ticks, on the logged messages of the others, and replaces their part of the log. The
// receivers of a stream that changed are then stale, and the next pass executes them. Once nothing is stale, each
// service's messages follow from its inputs. Messages take a tick to arrive, so only one log has that property.

// ErrNeedsFullRun reports that a run differs too much from a log, or that a pass had a Failure or an error.
var ErrNeedsFullRun = errors.New("the run cannot be executed as a difference from the log")

var errOtherRecording = fmt.Errorf("%w: it has another recording", ErrNeedsFullRun)

// loopChangeCount is the count of passes that must change a service's messages before every later pass executes it.
// The services of a feedback loop then share a pass, instead of advancing by one round trip in each.
const loopChangeCount = 2

// DifferentialOptions says how ExecuteDifferential executes a run. It ignores ShardCount, OnMessage and Recorder.
type DifferentialOptions struct {
	Options
	// AllowsPass reports whether a pass over serviceCount services may follow those of previous. Nil allows every pass.
	// It is also asked about lower bounds of a pass that is still to come.
	AllowsPass func(serviceCount int, previous DifferentialStats) bool
	// BeforeSpan, unless it is nil, is called before each span of each pass. An error from it ends the run.
	BeforeSpan func(step int) error
}

// DifferentialStats describes the work of a differential run.
type DifferentialStats struct {
	// ServiceCount counts a service once for each pass that executed it.
	PassCount, ServiceCount int
	// ReusedEventCount counts the events of the services that no pass executed.
	ExecutedEventCount, ReusedEventCount int64
}

type differential struct {
	*plan
	options DifferentialOptions
	buffers *passBuffers
	// log is the current approximation of the run's log. It has no result before the last pass.
	log             *Log
	progress        []serviceProgress
	isPlatformStale bool
	stats           DifferentialStats
}

type serviceProgress struct {
	// records is nil unless a pass has executed the service.
	records ServiceRecords
	// changeCount counts the passes that changed the messages that it sends.
	changeCount       int32
	isStale, isInPass bool
}

var passBufferPool = sync.Pool{New: func() any { return new(passBuffers) }}

// ExecuteDifferential returns the log of a run, and executes only the services whose parameters or inputs differ from
// those in base. The result equals that of a full run. The statistics are valid with an error too.
func ExecuteDifferential(prepared *Prepared, runSpec RunSpec, base *Log, options DifferentialOptions) (*Log, DifferentialStats, error) {
	if base.recordingDigest != prepared.Snapshot.RecordingDigest {
		return nil, DifferentialStats{}, errOtherRecording
	}
	compiled, err := newPlan(prepared, runSpec, &base.runParameters)
	if err != nil {
		return nil, DifferentialStats{}, err
	}
	d := newDifferential(compiled, base, options)
	defer passBufferPool.Put(d.buffers)
	for _, service := range compiled.listDifferingServices(&base.runParameters) {
		d.progress[service].isStale = true
	}
	if err := d.executePasses(); err != nil {
		return nil, d.stats, err
	}
	d.finishLog(nil)
	return d.log, d.stats, options.verifyCalls()
}

// newDifferential takes buffers from passBufferPool, which the caller returns.
func newDifferential(compiled *plan, base *Log, options DifferentialOptions) *differential {
	options.Options = Options{Controllers: options.Controllers, Caller: options.Caller}.withDefaults()
	return &differential{
		plan: compiled, options: options, buffers: passBufferPool.Get().(*passBuffers),
		progress:        make([]serviceProgress, len(base.services)),
		isPlatformStale: !compiled.hasEqualCommonParameters(&base.runParameters) || !reflect.DeepEqual(compiled.platform, base.platform),
		log: &Log{
			runParameters: compiled.runParameters, services: slices.Clone(base.services), stored: base.stored,
			rolloutRecords: base.rolloutRecords, eventCount: base.eventCount, base: base,
		},
	}
}

func (d *differential) executePasses() error {
	for {
		services, isStale := []int32(nil), d.isPlatformStale
		for service := range d.progress {
			p := &d.progress[service]
			isStale = isStale || p.isStale
			p.isInPass, p.isStale = p.isStale || p.changeCount >= loopChangeCount, false
			if p.isInPass {
				services = append(services, int32(service))
			}
		}
		if !isStale {
			return nil
		}
		if d.options.AllowsPass != nil && !d.options.AllowsPass(len(services), d.stats) {
			return ErrNeedsFullRun
		}
		current := newPass(d, services)
		err := current.execute()
		d.stats.PassCount++
		d.stats.ServiceCount += len(services)
		d.stats.ExecutedEventCount += current.output.EventCount
		if _, isStepError := errors.AsType[*stepError](err); isStepError {
			// The inputs of a pass are not final, so the run itself may not have this error.
			return fmt.Errorf("%w: %w", ErrNeedsFullRun, err)
		}
		if err == nil {
			err = d.applyPass(current)
		}
		if err != nil {
			return err
		}
	}
}

// collectPass replaces the records of a pass's services, and the messages that they sent.
func (d *differential) collectPass(finished *pass) (*recordCollector, error) {
	records := &recordCollector{serviceCount: len(d.services), spanCount: d.countSpans()}
	records.onService = func(service int32, records ServiceRecords, digest sim.Digest) {
		d.progress[service].records, d.unshareService(service).digest = records, digest
	}
	if err := records.collectShard(finished.output.Records); err != nil {
		return nil, err
	}
	d.buffers.streams.sortMessages([]transcript{d.buffers.sent, d.buffers.replies}, len(d.services))
	for _, service := range finished.services {
		hasChanged := false
		for source := range topicReplies {
			id := getStreamID(service, source)
			d.log.eventCount += int64(len(d.buffers.streams.getStream(id)) - len(d.log.getStream(id)))
			hasChanged = d.replaceStream(id) || hasChanged
		}
		d.progress[service].changeCount += encodeBool(hasChanged)
	}
	return records, nil
}

// applyPass replaces the parts of the log that a pass has executed.
func (d *differential) applyPass(finished *pass) error {
	records, err := d.collectPass(finished)
	if err != nil {
		return err
	}
	if records.failure != nil {
		return ErrNeedsFullRun
	}
	if finished.hasPlatform {
		for service := range int32(len(d.services)) {
			if d.replaceStream(getStreamID(service, topicReplies)) {
				d.replaceStream(getStreamID(service, topicMembership))
			}
		}
		d.log.rolloutRecords = records.rolloutRecords
	}
	d.isPlatformStale = false
	return nil
}

// unshareService returns a service's part of the log for writing.
func (d *differential) unshareService(service int32) *serviceLog {
	if shared := d.log.base.services[service]; d.log.services[service] == shared {
		own := &serviceLog{digest: shared.digest}
		for source := range topicCount {
			own.streams[source] = d.log.getServiceStream(int(service), source)
		}
		d.log.services[service] = own
	}
	return d.log.services[service]
}

// replaceStream stores a stream of the finished pass in the log, and reports whether it differs.
func (d *differential) replaceStream(id streamID) bool {
	events := d.buffers.streams.getStream(id)
	if slices.Equal(events, d.log.getStream(id)) {
		return false
	}
	service, source := id.split()
	d.unshareService(service).streams[source] = slices.Clone(events)
	d.visitReceivers(id, d.markStale)
	return true
}

// visitReceivers calls visit for each service that receives a stream.
func (d *differential) visitReceivers(id streamID, visit func(service int32)) {
	service, source := id.split()
	if source == topicReplies {
		visit(service)
	}
	for _, edge := range d.services[service].outgoing {
		if topicsToCallee[edge.kind].contains(source) {
			visit(edge.peer)
		}
	}
	for _, edge := range d.services[service].incoming {
		if topicsToCaller[edge.kind].contains(source) {
			visit(edge.peer)
		}
	}
}

// markStale follows a change to a service's inputs. The services of the finished pass have received the new ones.
func (d *differential) markStale(service int32) {
	d.progress[service].isStale = !d.progress[service].isInPass
}

// topicSet has one bit for each topic.
type topicSet uint8

func (s topicSet) contains(member topic) bool { return s>>member&1 != 0 }

// These hold the topics that pass along a call of each kind.
var (
	topicsToCallee = [...]topicSet{
		snapshot.CallHard: 1 << topicLoad, snapshot.CallSoft: 1 << topicLoad, snapshot.CallAsync: 1 << topicLoad,
		snapshot.CallBoot: 1 << topicBoots,
	}
	topicsToCaller = [...]topicSet{
		snapshot.CallHard: 1<<topicHealth | hostListTopics, snapshot.CallSoft: 1<<topicHealth | hostListTopics,
		snapshot.CallAsync: hostListTopics, snapshot.CallBoot: 1 << topicHealth,
	}
)

const hostListTopics = 1<<topicBackendReset | 1<<topicMembership

// finishLog sets the result and the size of the log. failure may be nil.
func (d *differential) finishLog(failure *sim.Failure) {
	const pointerBytesPerService = 16
	var services []int
	var records []ServiceRecords
	base := d.log.base
	d.log.ownSizeBytes, d.stats.ReusedEventCount = int64(len(d.services))*pointerBytesPerService, d.log.eventCount
	for service, p := range d.progress {
		if p.records == nil {
			continue
		}
		if !bytes.Equal(p.records, base.result.GetRecords(service)) {
			services, records = append(services, service), append(records, slices.Clone(p.records))
		}
		d.log.ownSizeBytes += serviceLogSizeBytes
		d.stats.ReusedEventCount -= int64(d.tickCount)
		for source, events := range d.log.services[service].streams {
			if shared := base.services[service].streams[source]; len(events) > 0 && (len(shared) == 0 || &events[0] != &shared[0]) {
				d.log.ownSizeBytes += int64(cap(events)) * eventSizeBytes
			}
			if topic(source) < topicReplies {
				d.stats.ReusedEventCount -= int64(len(events))
			}
		}
	}
	d.log.result = NewDifferentialResult(base.result, services, records)
	d.log.result.Failure = failure
	d.log.completeResult()
}
