package snapshot

import (
	"encoding/binary"
	"errors"
	"math"
	"sync/atomic"

	"github.com/kobaltline/twin/api/spec"
)

// The index, hosts, calls and membership chunks are sequences of unsigned varints and length-prefixed
// strings. Membership is separate because it alone changes with every slide of the window.

var errMalformedChunk = errors.New("the chunk is truncated, has trailing bytes or holds a value out of range")

func appendIntegers(buffer []byte, values ...int) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

func appendStrings(buffer []byte, values ...string) []byte {
	for _, value := range values {
		buffer = append(appendIntegers(buffer, len(value)), value...)
	}
	return buffer
}

func appendHost(buffer []byte, host Host) []byte {
	return appendIntegers(appendStrings(buffer, host.Name, host.Rack), host.Zone, int(host.Capacity))
}

// chunkReader returns zero values after the first malformed field; checkEnd reports the error.
type chunkReader struct {
	remaining   []byte
	isMalformed bool
	// text is the whole chunk. Decoded strings are parts of it, which saves an allocation for each.
	text string
}

// newTextChunkReader returns a reader that supports readString.
func newTextChunkReader(content []byte) *chunkReader {
	return &chunkReader{remaining: content, text: string(content)}
}

func (r *chunkReader) readBounded(maximum int) int {
	value, size := binary.Uvarint(r.remaining)
	if size <= 0 || maximum < 0 || value > uint64(maximum) {
		r.remaining, r.isMalformed = nil, true
		return 0
	}
	r.remaining = r.remaining[size:]
	return int(value)
}

func (r *chunkReader) readInteger() int { return r.readBounded(math.MaxInt32) }

func (r *chunkReader) readString() string {
	length := r.readInteger()
	if length > len(r.remaining) {
		r.remaining, r.isMalformed = nil, true
		return ""
	}
	value := r.text[len(r.text)-len(r.remaining):][:length]
	r.remaining = r.remaining[length:]
	return value
}

func (r *chunkReader) readHost() Host {
	return Host{Name: r.readString(), Rack: r.readString(), Zone: r.readInteger(), Capacity: spec.Ratio(r.readInteger())}
}

func (r *chunkReader) checkEnd() error {
	if r.isMalformed || len(r.remaining) > 0 {
		return errMalformedChunk
	}
	return nil
}

// readList reads a count and that many elements. The count is subtracted from budget, which bounds
// what a malformed chunk can allocate.
func readList[T any](r *chunkReader, budget *int, readElement func() T) []T {
	count := r.readBounded(min(*budget, len(r.remaining)))
	if count == 0 {
		return nil
	}
	*budget -= count
	list := make([]T, count)
	for i := range list {
		list[i] = readElement()
	}
	return list
}

func appendHosts(buffer []byte, slots []Slot) []byte {
	buffer = appendIntegers(buffer, len(slots))
	for index := range slots {
		buffer = appendHost(buffer, slots[index].Host)
	}
	return buffer
}

func (r *chunkReader) readSlots(hostBudget *int) []Slot {
	return readList(r, hostBudget, func() Slot { return Slot{Host: r.readHost()} })
}

// encodeIndex encodes the zones, the names of the services and the spares. With includesHosts, the result is
// the hosts chunk of format versions 1 and 2.
func (f *Fleet) encodeIndex(includesHosts bool) []byte {
	buffer := appendIntegers(nil, len(f.Zones))
	for _, zone := range f.Zones {
		buffer = appendStrings(buffer, zone.Name, zone.Region)
	}
	buffer = appendIntegers(buffer, len(f.Services))
	for _, service := range f.Services {
		buffer = appendStrings(buffer, service.Name)
		if includesHosts {
			buffer = appendHosts(buffer, service.Slots)
		}
	}
	buffer = appendIntegers(buffer, len(f.Spares))
	for _, spare := range f.Spares {
		buffer = appendHost(buffer, spare)
	}
	return buffer
}

func (f *Fleet) decodeIndex(content []byte, includesHosts bool) error {
	r := newTextChunkReader(content)
	zoneBudget, serviceBudget, hostBudget := MaxHostCount, MaxServiceCount, MaxHostCount
	f.Zones = readList(r, &zoneBudget, func() Zone { return Zone{Name: r.readString(), Region: r.readString()} })
	f.Services = readList(r, &serviceBudget, func() Service {
		service := Service{Name: r.readString()}
		if includesHosts {
			service.Slots = r.readSlots(&hostBudget)
		}
		return service
	})
	f.Spares = readList(r, &hostBudget, r.readHost)
	return r.checkEnd()
}

func encodeHosts(services []Service) (buffer []byte) {
	for index := range services {
		buffer = appendHosts(buffer, services[index].Slots)
	}
	return buffer
}

// decodeHosts subtracts the count of hosts from sharedBudget, which bounds what all chunks together can allocate.
func decodeHosts(content []byte, services []Service, sharedBudget *atomic.Int64) error {
	r := newTextChunkReader(content)
	for index := range services {
		hostBudget := int(sharedBudget.Load())
		services[index].Slots = r.readSlots(&hostBudget)
		sharedBudget.Add(-int64(len(services[index].Slots)))
	}
	return r.checkEnd()
}

func encodeCalls(calls []Call) []byte {
	buffer := appendIntegers(nil, len(calls))
	for _, call := range calls {
		buffer = appendIntegers(buffer, call.Caller, call.Callee, int(call.Kind), int(call.Share), int(call.CallerFraction))
	}
	return buffer
}

// decodeCalls uses sharedBudget as decodeHosts does.
func decodeCalls(content []byte, sharedBudget *atomic.Int64) ([]Call, error) {
	r := &chunkReader{remaining: content}
	budget := int(sharedBudget.Load())
	calls := readList(r, &budget, func() Call {
		return Call{
			Caller: r.readInteger(), Callee: r.readInteger(), Kind: CallKind(r.readBounded(int(CallAsync))),
			Share: spec.Ratio(r.readInteger()), CallerFraction: spec.Ratio(r.readInteger()),
		}
	})
	sharedBudget.Add(-int64(len(calls)))
	return calls, r.checkEnd()
}

// encodeMembership encodes membership and failures. If any service has memory or metrics, those of all follow.
func encodeMembership(services []Service) (buffer []byte) {
	for _, service := range services {
		for _, slot := range service.Slots {
			buffer = appendIntegers(buffer, slot.FirstSample, slot.LastSample)
		}
		buffer = appendIntegers(buffer, len(service.Failures))
		for _, failure := range service.Failures {
			buffer = appendIntegers(buffer, failure.Slot, failure.FirstSample, failure.LastSample)
		}
	}
	if !hasMemory(services) && !hasMetrics(services) {
		return buffer
	}
	for _, service := range services {
		for _, slot := range service.Slots {
			buffer = appendIntegers(buffer, int(slot.PeakMemory))
		}
		buffer = appendIntegers(buffer, len(service.Metrics))
		for _, point := range service.Metrics {
			buffer = appendIntegers(buffer, point.FirstSample,
				int(point.RequestsPerSecond), int(point.LatencyP50Millis), int(point.LatencyP99Millis), int(point.ErrorRate))
		}
	}
	return buffer
}

// decodeMembership requires the slots of the services.
func decodeMembership(content []byte, services []Service) error {
	r := &chunkReader{remaining: content}
	budget := len(content) / 3 // an element of a list takes at least three bytes
	for i := range services {
		service := &services[i]
		for slot := range service.Slots {
			service.Slots[slot].FirstSample = r.readInteger()
			service.Slots[slot].LastSample = r.readInteger()
		}
		service.Failures = readList(r, &budget, func() Failure {
			return Failure{Slot: r.readInteger(), FirstSample: r.readInteger(), LastSample: r.readInteger()}
		})
	}
	if len(r.remaining) == 0 {
		return r.checkEnd()
	}
	readMetric := func() spec.Ratio { return spec.Ratio(r.readBounded(int(maxMetric))) }
	for i := range services {
		service := &services[i]
		for slot := range service.Slots {
			service.Slots[slot].PeakMemory = uint16(r.readBounded(CPUScale))
		}
		service.Metrics = readList(r, &budget, func() MetricsPoint {
			return MetricsPoint{r.readInteger(), readMetric(), readMetric(), readMetric(), readMetric()}
		})
	}
	return r.checkEnd()
}
