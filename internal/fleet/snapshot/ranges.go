package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// locatedRange is an element of Manifest.Telemetry, which holds the services from firstService to just before endService.
type locatedRange struct {
	*ServiceRange
	index, firstService, endService int
}

func (r *Recording) listRanges() []locatedRange {
	ranges, firstService := make([]locatedRange, len(r.Telemetry)), 0
	for index := range ranges {
		ranges[index] = locatedRange{&r.Telemetry[index], index, firstService, firstService + r.Telemetry[index].ServiceCount}
		firstService = ranges[index].endService
	}
	return ranges
}

func (r locatedRange) contains(service int) bool {
	return r.firstService <= service && service < r.endService
}

func (r locatedRange) selectServices(fleet *Fleet) []Service {
	return fleet.Services[r.firstService:r.endService]
}

// selectCalls returns the calls that the range's services make.
func (r locatedRange) selectCalls(fleet *Fleet) []Call {
	compareCaller := func(call Call, service int) int { return cmp.Compare(call.Caller, service) }
	first, _ := slices.BinarySearchFunc(fleet.Calls, r.firstService, compareCaller)
	end, _ := slices.BinarySearchFunc(fleet.Calls, r.endService, compareCaller)
	return fleet.Calls[first:end]
}

func (f *Fleet) summarizeRecording() Recording {
	return Recording{Window: f.Window, HostCount: f.HostCount(), ServiceCount: len(f.Services), CallCount: len(f.Calls)}
}

// encodeRecording sets fleet.PackedCPU, and returns a manifest that lists the fleet's topology and telemetry.
func encodeRecording(fleet *Fleet, chunks *chunkSet) (manifest Manifest, err error) {
	manifest = Manifest{FormatVersion: rangeFormatVersion, ModelVersion: ModelVersion, Recording: fleet.summarizeRecording()}
	manifest.RecordingDigest, err = fleet.computeRecordingDigest()
	if err == nil {
		manifest.IndexChunk, err = chunks.addContent(fleet.encodeIndex(false))
	}
	if err == nil && fleet.HasMachines() {
		manifest.FormatVersion = FormatVersion
		manifest.MachinesChunk, err = chunks.addContent(fleet.encodeMachines())
	}
	if err == nil {
		manifest.Telemetry, err = fleet.packTelemetry(chunks)
	}
	if err != nil {
		return manifest, err
	}
	ranges := manifest.listRanges()
	return manifest, runInParallel(len(ranges), runtime.GOMAXPROCS(0), func(index int) error {
		return ranges[index].encodeTopology(fleet, chunks)
	})
}

func (r locatedRange) encodeTopology(fleet *Fleet, chunks *chunkSet) (err error) {
	services := r.selectServices(fleet)
	for digest, content := range map[*string][]byte{
		&r.HostsChunk: encodeHosts(services), &r.MembershipChunk: encodeMembership(services),
		&r.CallsChunk: encodeCalls(r.selectCalls(fleet)),
	} {
		*digest, err = chunks.addContent(content)
		if err != nil {
			return err
		}
	}
	return nil
}

// decodeTopology opens a snapshot without its CPU samples.
func decodeTopology(ctx context.Context, id string, manifest *Manifest, fetch FetchChunk) (*Snapshot, error) {
	opened := &Snapshot{Fleet: Fleet{Window: manifest.Window}, fetch: fetch}
	decoder := &topologyDecoder{ctx: ctx, fetch: fetch, manifest: manifest, fleet: &opened.Fleet}
	var group errgroup.Group
	group.Go(func() error { return decodeChunk(ctx, fetch, manifest.ConfigChunk, opened.Config.UnmarshalStored) })
	group.Go(func() error { return opened.loadMix(ctx, manifest.Mix, fetch) })
	group.Go(decoder.decodeFleet)
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("open snapshot %s: %w", id, err)
	}
	opened.givenControllers = opened.Config.Controllers
	return opened, opened.setManifest(id, *manifest)
}

// topologyDecoder decodes the chunks of manifest into fleet.
type topologyDecoder struct {
	ctx      context.Context
	fetch    FetchChunk
	manifest *Manifest
	fleet    *Fleet
	// The budgets are the counts of hosts and calls that the manifest promises and no chunk has held yet.
	hostBudget, callBudget atomic.Int64
}

// chunkDecoding is a chunk with the function that decodes its content.
type chunkDecoding struct {
	digest string
	decode func(content []byte) error
}

// decodeInOrder fetches the chunks concurrently, and decodes them one after the other.
func (d *topologyDecoder) decodeInOrder(decodings ...chunkDecoding) error {
	contents := make([][]byte, len(decodings))
	err := runInParallel(len(decodings), len(decodings), func(index int) (err error) {
		contents[index], err = fetchContent(d.ctx, d.fetch, decodings[index].digest)
		return err
	})
	for index := 0; index < len(decodings) && err == nil; index++ {
		err = wrapDecodeError(decodings[index].digest, decodings[index].decode(contents[index]))
	}
	return err
}

func (d *topologyDecoder) decodeFleet() (err error) {
	fleet, manifest := d.fleet, d.manifest
	d.hostBudget.Store(int64(manifest.HostCount))
	d.callBudget.Store(int64(manifest.CallCount))
	if manifest.hasRangeTopology() {
		err = d.decodeRanges(manifest.listRanges())
	} else {
		err = d.decodeInOrder(
			chunkDecoding{manifest.HostsChunk, func(content []byte) error { return fleet.decodeIndex(content, true) }},
			chunkDecoding{manifest.MembershipChunk, func(content []byte) error { return decodeMembership(content, fleet.Services) }},
			d.newCallsDecoding(manifest.CallsChunk, &fleet.Calls))
	}
	if err == nil && manifest.MachinesChunk != "" {
		err = decodeChunk(d.ctx, d.fetch, manifest.MachinesChunk, fleet.decodeMachines)
	}
	if err != nil {
		return err
	}
	if fleet.HostCount() != manifest.HostCount || len(fleet.Services) != manifest.ServiceCount || len(fleet.Calls) != manifest.CallCount {
		return fmt.Errorf("the manifest lists %d hosts, %d services and %d calls; the chunks hold %d, %d and %d",
			manifest.HostCount, manifest.ServiceCount, manifest.CallCount, fleet.HostCount(), len(fleet.Services), len(fleet.Calls))
	}
	return fleet.validateTopology()
}

func (d *topologyDecoder) newCallsDecoding(digest string, calls *[]Call) chunkDecoding {
	return chunkDecoding{digest, func(content []byte) (err error) {
		*calls, err = decodeCalls(content, &d.callBudget)
		return err
	}}
}

func (d *topologyDecoder) decodeRanges(ranges []locatedRange) error {
	err := decodeChunk(d.ctx, d.fetch, d.manifest.IndexChunk, func(content []byte) error { return d.fleet.decodeIndex(content, false) })
	if err != nil {
		return err
	}
	if len(d.fleet.Services) != d.manifest.ServiceCount {
		return fmt.Errorf("the manifest lists %d services; the index holds %d", d.manifest.ServiceCount, len(d.fleet.Services))
	}
	calls := make([][]Call, len(ranges))
	err = runInParallel(len(ranges), fetchConcurrency, func(index int) (err error) {
		calls[index], err = d.decodeRange(ranges[index])
		return err
	})
	d.fleet.Calls = slices.Concat(calls...)
	return err
}

// decodeRange decodes the services of a range. It returns the calls that they make.
func (d *topologyDecoder) decodeRange(located locatedRange) ([]Call, error) {
	services := located.selectServices(d.fleet)
	var made []Call
	decodings := []chunkDecoding{
		{located.HostsChunk, func(content []byte) error { return decodeHosts(content, services, &d.hostBudget) }},
		{located.MembershipChunk, func(content []byte) error { return decodeMembership(content, services) }},
		d.newCallsDecoding(located.CallsChunk, &made),
	}
	if err := d.decodeInOrder(decodings...); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(made, func(call Call) bool { return !located.contains(call.Caller) }) {
		return nil, wrapDecodeError(located.CallsChunk, errMalformedChunk)
	}
	return made, nil
}
