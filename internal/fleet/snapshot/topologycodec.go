package snapshot

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// The hosts, calls and membership chunks are sequences of unsigned varints and length-prefixed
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
	value := string(r.remaining[:length])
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

func (f *Fleet) encodeHosts() []byte {
	buffer := appendIntegers(nil, len(f.Zones))
	for _, zone := range f.Zones {
		buffer = appendStrings(buffer, zone.Name, zone.Region)
	}
	buffer = appendIntegers(buffer, len(f.Services))
	for _, service := range f.Services {
		buffer = appendIntegers(appendStrings(buffer, service.Name), len(service.Slots))
		for _, slot := range service.Slots {
			buffer = appendHost(buffer, slot.Host)
		}
	}
	buffer = appendIntegers(buffer, len(f.Spares))
	for _, spare := range f.Spares {
		buffer = appendHost(buffer, spare)
	}
	return buffer
}

func (f *Fleet) decodeHosts(content []byte) error {
	r := &chunkReader{remaining: content}
	zoneBudget, serviceBudget, hostBudget := MaxHostCount, MaxServiceCount, MaxHostCount
	f.Zones = readList(r, &zoneBudget, func() Zone { return Zone{Name: r.readString(), Region: r.readString()} })
	f.Services = readList(r, &serviceBudget, func() Service {
		return Service{Name: r.readString(), Slots: readList(r, &hostBudget, func() Slot { return Slot{Host: r.readHost()} })}
	})
	f.Spares = readList(r, &hostBudget, r.readHost)
	return r.checkEnd()
}

func (f *Fleet) encodeCalls() []byte {
	buffer := appendIntegers(nil, len(f.Calls))
	for _, call := range f.Calls {
		buffer = appendIntegers(buffer, call.Caller, call.Callee, int(call.Kind), int(call.Share), int(call.CallerFraction))
	}
	return buffer
}

func (f *Fleet) decodeCalls(content []byte) error {
	r := &chunkReader{remaining: content}
	budget := MaxCallCount
	f.Calls = readList(r, &budget, func() Call {
		return Call{
			Caller: r.readInteger(), Callee: r.readInteger(), Kind: CallKind(r.readBounded(int(CallBoot))),
			Share: spec.Ratio(r.readInteger()), CallerFraction: spec.Ratio(r.readInteger()),
		}
	})
	return r.checkEnd()
}

func (f *Fleet) encodeMembership() []byte {
	var buffer []byte
	for _, service := range f.Services {
		for _, slot := range service.Slots {
			buffer = appendIntegers(buffer, slot.FirstSample, slot.LastSample)
		}
		buffer = appendIntegers(buffer, len(service.Failures))
		for _, failure := range service.Failures {
			buffer = appendIntegers(buffer, failure.Slot, failure.FirstSample, failure.LastSample)
		}
	}
	return buffer
}

// decodeMembership requires the services from decodeHosts.
func (f *Fleet) decodeMembership(content []byte) error {
	r := &chunkReader{remaining: content}
	budget := len(content) / 3 // a failure takes at least three bytes
	for i := range f.Services {
		service := &f.Services[i]
		for slot := range service.Slots {
			service.Slots[slot].FirstSample = r.readInteger()
			service.Slots[slot].LastSample = r.readInteger()
		}
		service.Failures = readList(r, &budget, func() Failure {
			return Failure{Slot: r.readInteger(), FirstSample: r.readInteger(), LastSample: r.readInteger()}
		})
	}
	return r.checkEnd()
}
