package model

import (
	"cmp"
	"slices"
	"sync"

	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

// maxPackedWiringCount covers the retry policies of a pair's runs, in the scenarios that a worker executes at one time.
const maxPackedWiringCount = 4

// maxCopiedTelemetryBytes limits the telemetry that one packing copies. It covers any small cone of 3,000 services.
const maxCopiedTelemetryBytes = 32 << 20

// packing is what all passes over the same services share. The cones of a change mostly have a few sets of services, for
// thousands of runs. It is safe for concurrent use.
type packing struct {
	// services is sorted.
	services       []int32
	maxCopiedBytes int64

	mutex   sync.Mutex
	layouts []*blockLayout
	// wirings has the most recently built one first.
	wirings []packedWiring
}

type packedWiring struct {
	*wiring
	// peerServices is parallel to peers, and holds the parameters for which the wiring was built.
	peerServices []*parameters
}

// isValidFor reports whether buildWiring would return an equal wiring for services.
func (w *packedWiring) isValidFor(services []*parameters) bool {
	return !slices.ContainsFunc(w.peerServices, func(peer *parameters) bool {
		other := services[peer.index]
		return other != peer && (other.profile != peer.profile || !slices.Equal(other.policies, peer.policies))
	})
}

type packingKey struct {
	services       string
	maxCopiedBytes int64
}

// getPacking takes the sorted services of a pass, which it may retain. The packing copies up to maxCopiedBytes of their telemetry.
func (p *Prepared) getPacking(services []int32, maxCopiedBytes int64) *packing {
	return p.packings.getOrAdd(packingKey{string(viewBytes(services)), maxCopiedBytes}, func() *packing {
		return &packing{services: services, maxCopiedBytes: maxCopiedBytes}
	})
}

// getWiring returns the wiring of a pass of run.
func (p *packing) getWiring(run *plan) *wiring {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, cached := range p.wirings {
		if cached.isValidFor(run.services) {
			return cached.wiring
		}
	}
	if p.layouts == nil {
		p.layouts = run.packBlocks(p.services, p.maxCopiedBytes)
	}
	owners := make([]uint16, len(run.services))
	for _, service := range p.services {
		owners[service] = passShard
	}
	built := packedWiring{wiring: run.buildWiring(p.layouts, owners, passShard)}
	built.peerServices = make([]*parameters, len(built.peers))
	for service, peerIndex := range built.peerIndexes {
		if peerIndex >= 0 {
			built.peerServices[peerIndex] = run.services[service]
		}
	}
	p.wirings = slices.Insert(p.wirings[:min(len(p.wirings), maxPackedWiringCount-1)], 0, built)
	return built.wiring
}

// packBlocks returns blocks that hold only the given services, which would otherwise use one lane each of many blocks.
func (p *Prepared) packBlocks(services []int32, maxCopiedBytes int64) (blocks []*blockLayout) {
	services = slices.Clone(services)
	slices.SortFunc(services, func(a, b int32) int { return cmp.Compare(p.positions[a], p.positions[b]) })
	var layout *blockLayout
	for _, service := range services {
		source, lane := p.blocks[p.positions[service]/vec.LaneCount], int(p.positions[service]%vec.LaneCount)
		if layout == nil || len(layout.services) == vec.LaneCount || layout.isWide != source.isWide {
			layout = &blockLayout{isWide: source.isWide, packed: &packedLanes{sampleCount: p.Snapshot.SampleCount}}
			blocks = append(blocks, layout)
		}
		layout.services = append(layout.services, source.services[lane])
		layout.packed.lanes = append(layout.packed.lanes, sourceLane{source, lane})
	}
	// Gathering a lane reads the memory of 16, so it is done once if possible. The weights of a wide block need no gathering.
	var copiedBytes int64
	for _, layout := range blocks {
		if layout.isWide || p.storage.File != nil {
			continue
		}
		if copiedBytes += layout.estimateSizeBytes(p.Snapshot.SampleCount); copiedBytes <= maxCopiedBytes {
			layout.getTelemetry = sync.OnceValue(layout.gatherAllSamples)
		}
	}
	return blocks
}

// packedLanes says where the telemetry of a packed block is.
type packedLanes struct {
	lanes       []sourceLane
	sampleCount int
}

type sourceLane struct {
	layout *blockLayout
	lane   int
}

// newGatheredTelemetry takes a layout from packBlocks.
func (l *blockLayout) newGatheredTelemetry() *gatheredTelemetry {
	gathered := &gatheredTelemetry{sampleCount: l.packed.sampleCount}
	if !l.isWide {
		gathered.weights = make([]vec.ShortColumn, len(l.services[0].slots))
	}
	for _, source := range l.packed.lanes {
		gathered.addLane(source.layout, source.lane)
	}
	return gathered
}

// gatherAllSamples returns the telemetry of a narrow layout from packBlocks.
func (l *blockLayout) gatherAllSamples() *blockTelemetry {
	gathered, telemetry := l.newGatheredTelemetry(), &blockTelemetry{rowStarts: l.listRowStarts()}
	telemetry.columns = make([]vec.ShortColumn, gathered.sampleCount*slices.Max(telemetry.rowStarts))
	block := &traffic.Block{Hosts: make([]traffic.Hosts, 1)}
	for index := range gathered.sampleCount {
		gathered.weights = telemetry.getWeights(0, index)
		*telemetry.getSample(index) = *gathered.selectSample(index, block)
	}
	return telemetry
}

// gatheredTelemetry is the sampleSource of a packed block. It copies one sample at a time from the lanes of other blocks.
type gatheredTelemetry struct {
	sources     []laneSource
	sampleCount int
	sample      traffic.Sample
	// weights is nil for a wide block, whose services each have their own rows.
	weights []vec.ShortColumn
}

type laneSource struct {
	layout *blockLayout
	// stream is nil unless the layout is streamed. blockTelemetry is then its window.
	stream *streamedTelemetry
	*blockTelemetry
	lane, slotCount int
}

// addLane appends a lane of layout. Successive lanes of one layout share its stream.
func (t *gatheredTelemetry) addLane(layout *blockLayout, lane int) {
	added := laneSource{layout: layout, lane: lane, slotCount: len(layout.services[lane].slots)}
	switch last := len(t.sources) - 1; {
	case !layout.isStreamed:
		added.blockTelemetry = layout.getTelemetry()
	case last >= 0 && t.sources[last].layout == layout:
		added.stream = t.sources[last].stream
	default:
		added.stream = layout.getStored().newStream()
	}
	t.sources = append(t.sources, added)
}

func (t *gatheredTelemetry) selectSample(sampleIndex int, block *traffic.Block) *traffic.Sample {
	for lane, source := range t.sources {
		index, next := sampleIndex, min(sampleIndex+1, t.sampleCount-1)
		if source.stream != nil {
			source.blockTelemetry, index = source.stream.loadWindow(sampleIndex)
			next = index
		}
		vec.Prefetch(source.getColumns(next)[:sampleColumnCount])
		t.sample.CopyLane(lane, source.getSample(index), source.lane)
		if t.weights == nil {
			block.Hosts[lane].Weights = source.getWeights(source.lane, index)
			continue
		}
		vec.Prefetch(source.getWeights(0, next)[:source.slotCount])
		rows, targets := source.getWeights(0, index)[:source.slotCount], t.weights[:source.slotCount]
		for slot := range rows {
			targets[slot][uint(lane)%vec.LaneCount] = rows[slot][uint(source.lane)%vec.LaneCount]
		}
		block.Hosts[0].Weights = t.weights
	}
	return &t.sample
}
