package model

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/deephash"
)

// A change and a snapshot's mix reach a shard only through compiled parameters. A RunKey covers those by reflection, so
// it includes a new parameter without an edit here. It omits what the compiler has consumed, such as an opaque value.

const (
	// planDigestCacheSize covers the changes, modes and bad values of a burst.
	planDigestCacheSize = 4096
	// If faults push values to more targets than maxCompiledCount, the key covers the change itself instead of their configs.
	// Those differ in each replicate, and would take a tenth of its run.
	maxCompiledCount = 128
)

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
	// plans caches the digests of compiled plans by those of their inputs.
	plans *lru.Cache[deephash.Digest, func() (deephash.Digest, error)]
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
	plans, _ := lru.New[deephash.Digest, func() (deephash.Digest, error)](planDigestCacheSize) // Fails only for a size below 1.
	return &digestCache{getServices, getConfig, plans}
}

func (p *parameters) computeDigests() serviceDigests {
	edits := make([][]spec.Edit, len(p.variants))
	for index := range p.variants {
		edits[index] = p.variants[index].edits
	}
	return serviceDigests{deephash.Compute(p), deephash.Compute(edits)}
}

// ComputeRunKey returns the key of a run. An error means that the run is invalid.
func (p *Prepared) ComputeRunKey(run RunSpec) (RunKey, error) {
	// Configs result from the change and from the faults that push values. Every other field is independent of the change.
	changed := RunSpec{Change: run.Change}
	if run.Change != nil {
		changed.Mode, changed.IsChangeHeld = run.Mode, run.IsChangeHeld || run.Change.IsHeld
	}
	pushing := slices.DeleteFunc(slices.Clone(run.Faults), func(fault Fault) bool {
		return faultKinds[fault.Kind] != nil && !faultKinds[fault.Kind].hasLayer
	})
	run.Change = nil
	encodedChange, changeErr := json.Marshal(changed)
	encodedFaults, faultErr := json.Marshal(pushing)
	encodedRun, runErr := json.Marshal(run)
	changeDigest, err := p.getPlanDigest(encodedChange, nil, func() (deephash.Digest, error) { return p.computePlanDigest(changed, nil) })
	// The change's plan lacks the declarations of the controllers that it replaces.
	controlDigest, controlErr := p.getPlanDigest(nil, nil, func() (deephash.Digest, error) { return p.computePlanDigest(RunSpec{}, nil) })
	var faultDigest deephash.Digest
	if err == nil && len(pushing) > 0 {
		changed.Faults = pushing
		faultDigest, err = p.getPlanDigest(encodedChange, encodedFaults, func() (deephash.Digest, error) { return p.computeFaultDigest(changed, encodedChange) })
	}
	return deephash.Compute(p.digests.getConfig(), controlDigest, changeDigest, faultDigest, encodedRun), cmp.Or(changeErr, faultErr, runErr, controlErr, err)
}

func (p *Prepared) getPlanDigest(encodedChange, encodedFaults []byte, compute func() (deephash.Digest, error)) (deephash.Digest, error) {
	key := deephash.Compute(encodedChange, encodedFaults)
	if cached, isCached := p.digests.plans.Get(key); isCached {
		return cached()
	}
	// The scenarios of a change ask at the same time.
	getDigest := sync.OnceValues(compute)
	if previous, isCached, _ := p.digests.plans.PeekOrAdd(key, getDigest); isCached {
		return previous()
	}
	return getDigest()
}

// computeFaultDigest takes a run whose faults all push values. For the services that they select, it covers the pushes on top of
// which those values are resolved, and the configs that result with the change.
func (p *Prepared) computeFaultDigest(run RunSpec, encodedChange []byte) (deephash.Digest, error) {
	faults, err := compileFaults(run.Faults)
	if err != nil {
		return deephash.Digest{}, err
	}
	var edits []byte
	isCompiled, compiledCount := make([]bool, len(p.baseParameters)), 0
	for index, base := range p.baseParameters {
		if slices.ContainsFunc(faults, func(fault compiledFault) bool { return matchesSelector(fault.Services, index) }) {
			digest := p.digests.getServices[index]().edits
			edits, isCompiled[index] = append(edits, digest[:]...), run.Change != nil && run.Change.TargetsService(base.name)
			compiledCount += int(encodeBool(isCompiled[index]))
		}
	}
	if compiledCount > maxCompiledCount {
		clear(isCompiled)
		edits = append(edits, encodedChange...)
		// The stage decides which hosts get the change.
		edits = fmt.Append(edits, p.Snapshot.Manifest.Mix.StageChunks)
	}
	candidate, candidateErr := p.computePlanDigest(run, isCompiled)
	control, controlErr := p.computePlanDigest(RunSpec{Faults: run.Faults}, make([]bool, len(isCompiled)))
	return deephash.Compute(edits, candidate, control), cmp.Or(candidateErr, controlErr)
}

// computePlanDigest compiles the platform, and the targets of the change in isInScope. A nil isInScope marks all.
func (p *Prepared) computePlanDigest(run RunSpec, isInScope []bool) (deephash.Digest, error) {
	uncompiled := &runParameters{runSpec: RunSpec{Faults: run.Faults}, services: p.baseParameters, sources: p.baseParameters}
	compiled, err := newScopedPlan(p, run, uncompiled, isInScope)
	if err != nil {
		return deephash.Digest{}, err
	}
	var indexes []int
	var digests []byte
	for index, service := range compiled.services {
		if service != p.baseParameters[index] {
			changed := *service
			changed.reference = nil // It is that of the base parameters.
			digest := deephash.Compute(&changed)
			indexes, digests = append(indexes, index), append(digests, digest[:]...)
		}
	}
	rest := compiled.runParameters
	rest.services, rest.sources, rest.runSpec = nil, nil, RunSpec{}
	return deephash.Compute(&rest, compiled.fleet.ControllerDigests, indexes, digests), nil
}
