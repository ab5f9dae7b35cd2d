package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kobaltline/twin/internal/base/deephash"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// A change and a snapshot's mix reach a shard only through compiled parameters. A RunKey covers those by reflection, so
// it includes a new parameter without an edit here. It omits what the compiler has consumed, such as an opaque value.

// planDigestCacheSize covers the changes, modes and bad values of a burst.
const planDigestCacheSize = 4096

// RunKey identifies what the model reads in a run and in its control. Runs with equal keys have equal results, on any
// snapshots and workers.
type RunKey = deephash.Digest

// serviceDigests describes the base parameters of one service.
type serviceDigests struct {
	parameters deephash.Digest
	// edits covers the pushed values, on top of which a fault's values are resolved.
	edits deephash.Digest
}

// digestCache holds the digests of one Prepared.
type digestCache struct {
	// getServices is parallel to Prepared.baseParameters. Derived snapshots share its elements, as they share those.
	getServices []func() serviceDigests
	getConfig   func() deephash.Digest
	// plans caches computePlanDigest by the digest of its argument.
	plans *lru.Cache[deephash.Digest, deephash.Digest]
}

// newDigestCache takes the digests of equal services from previous.
func newDigestCache(p, previous *Prepared) *digestCache {
	getServices := make([]func() serviceDigests, len(p.baseParameters))
	for index, base := range p.baseParameters {
		if previous.baseParameters != nil && previous.baseParameters[index] == base {
			getServices[index] = previous.digests.getServices[index]
		} else {
			getServices[index] = sync.OnceValue(base.computeDigests)
		}
	}
	// This ID covers the telemetry, fleet.yaml, the controllers' executables and the model version.
	recordingID := cmp.Or(p.Snapshot.Manifest.BaseID, p.Snapshot.ID)
	getConfig := sync.OnceValue(func() deephash.Digest {
		encoded := []byte(recordingID)
		for _, getDigests := range getServices {
			digest := getDigests().parameters
			encoded = append(encoded, digest[:]...)
		}
		return sha256.Sum256(encoded)
	})
	plans, _ := lru.New[deephash.Digest, deephash.Digest](planDigestCacheSize) // Fails only for a size below 1.
	return &digestCache{getServices, getConfig, plans}
}

func (p *parameters) computeDigests() serviceDigests {
	edits := make([][]spec.Edit, len(p.variants))
	for index := range p.variants {
		edits[index] = p.variants[index].edits
	}
	return serviceDigests{deephash.Compute(p), deephash.Compute(edits)}
}

// ComputeRunKey returns the key of a run, or the error that its execution would return before the first tick.
func (p *Prepared) ComputeRunKey(run RunSpec) (RunKey, error) {
	change, changeErr := json.Marshal(run.Change)
	candidate, candidateErr := p.getPlanDigest(run, change)
	run.Change = nil
	control, controlErr := p.getPlanDigest(run, nil)
	encoded, err := json.Marshal(run)
	return deephash.Compute(p.digests.getConfig(), candidate, control, encoded), cmp.Or(changeErr, candidateErr, controlErr, err)
}

// getPlanDigest compiles the part of run from which configs result. Every other field is independent of the change.
func (p *Prepared) getPlanDigest(run RunSpec, encodedChange []byte) (digest deephash.Digest, err error) {
	configured := RunSpec{Faults: slices.DeleteFunc(slices.Clone(run.Faults), func(fault Fault) bool {
		return faultKinds[fault.Kind] != nil && !faultKinds[fault.Kind].hasLayer
	})}
	if run.Change != nil {
		configured.Mode, configured.IsChangeHeld = run.Mode, run.IsChangeHeld || run.Change.IsHeld
	}
	encoded, err := json.Marshal(configured)
	if err != nil {
		return digest, err
	}
	key := deephash.Compute(encoded, encodedChange)
	if cached, isCached := p.digests.plans.Get(key); isCached {
		return cached, nil
	}
	configured.Change = run.Change
	if digest, err = p.computePlanDigest(configured); err == nil {
		p.digests.plans.Add(key, digest)
	}
	return digest, err
}

// computePlanDigest compiles only the platform and the targets of the change. For the other services that a fault
// selects, it covers the inputs of the compiler instead.
func (p *Prepared) computePlanDigest(run RunSpec) (deephash.Digest, error) {
	uncompiled := &runParameters{runSpec: RunSpec{Faults: run.Faults}, services: p.baseParameters, sources: p.baseParameters}
	compiled, err := newPlan(p, run, uncompiled)
	if err != nil {
		return deephash.Digest{}, err
	}
	faults, _ := compileFaults(run.Faults) // newPlan has reported an error.
	var indexes []int
	var digests []byte
	for index, service := range compiled.services {
		var digest deephash.Digest
		switch {
		case service != p.baseParameters[index]:
			changed := *service
			changed.reference = nil // It is that of the base parameters.
			digest = deephash.Compute(&changed)
		case slices.ContainsFunc(faults, func(fault compiledFault) bool { return matchesSelector(fault.Services, index) }):
			digest = p.digests.getServices[index]().edits
		default:
			continue
		}
		indexes, digests = append(indexes, index), append(digests, digest[:]...)
	}
	rest := compiled.runParameters
	rest.services, rest.sources, rest.runSpec = nil, nil, RunSpec{}
	return deephash.Compute(&rest, compiled.fleet.ControllerDigests, indexes, digests), nil
}
