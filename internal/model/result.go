package model

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/kobaltline/twin/internal/base/spill"
	"github.com/kobaltline/twin/internal/sim"
)

// ServiceRecords is the encoded output of one service in one run. Prepared.DecodeService reads it.
// Equal output has equal bytes. Results share these slices, so they are read-only.
type ServiceRecords []byte

// Result is the outcome of one run. It does not depend on the engine that executed the run.
type Result struct {
	Digest  sim.Digest
	Rollout RolloutOutcome
	// Failure is the earliest deterministic failure of the run, or nil.
	Failure *sim.Failure

	// Without a base, records is indexed by service. With one, it holds the records of the sorted
	// services, and every other service has the records of base.
	base     *Result
	services []int
	records  []ServiceRecords
	// stored, unless it is nil, replaces each element of records.
	stored []spill.Section
}

// NewResult returns a result that has the records of every service, by index.
func NewResult(records []ServiceRecords) *Result { return &Result{records: records} }

// NewDifferentialResult returns a result that equals base except in the sorted services, which have records.
func NewDifferentialResult(base *Result, services []int, records []ServiceRecords) *Result {
	return &Result{base: base, services: services, records: records}
}

// Overlay returns a result that has the digest and the rollout of source, and its records of the sorted services, and otherwise equals r.
func (r *Result) Overlay(source *Result, services []int) *Result {
	records := make([]ServiceRecords, len(services))
	for index, service := range services {
		records[index] = source.GetRecords(service)
	}
	return &Result{Digest: source.Digest, Rollout: source.Rollout, base: r, services: services, records: records}
}

// GetRecords returns the records of the service with the given index in the snapshot.
func (r *Result) GetRecords(service int) ServiceRecords {
	if r.stored != nil {
		return r.stored[service].Load()
	}
	if r.base == nil {
		return r.records[service]
	}
	index, found := slices.BinarySearch(r.services, service)
	if !found {
		return r.base.GetRecords(service)
	}
	return r.records[index]
}

// ListDifferences returns the sorted services whose records differ from those of control. If control is
// the base of the receiver, it visits only the services that the differential run executed.
func (r *Result) ListDifferences(control *Result) (services []int) {
	if r.base == control {
		for index, service := range r.services {
			if !bytes.Equal(r.records[index], control.GetRecords(service)) {
				services = append(services, service)
			}
		}
		return services
	}
	for service := range r.countServices() {
		if !bytes.Equal(r.GetRecords(service), control.GetRecords(service)) {
			services = append(services, service)
		}
	}
	return services
}

func (r *Result) countServices() int {
	if r.base != nil {
		return r.base.countServices()
	}
	return len(r.records)
}

// SizeBytes estimates the memory that the result references, without that of its base.
func (r *Result) SizeBytes() int64 {
	const entrySizeBytes = 32
	size := int64(len(r.records)) * entrySizeBytes
	for _, records := range r.records {
		size += int64(cap(records))
	}
	for _, section := range r.stored {
		size += int64(unsafe.Sizeof(section)) + section.Cost()
	}
	return size
}
