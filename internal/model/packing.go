package model

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/model/traffic"
	"github.com/kobaltline/twin/internal/model/vec"
)

// packBlocks returns blocks that hold only the given services, which would otherwise use one lane each of many blocks.
func (p *Prepared) packBlocks(services []int32) (blocks []*blockLayout) {
	services = slices.Clone(services)
	slices.SortFunc(services, func(a, b int32) int { return cmp.Compare(p.positions[a], p.positions[b]) })
	var layout *blockLayout
	var telemetry *gatheredTelemetry
	for _, service := range services {
		source, lane := p.blocks[p.positions[service]/vec.LaneCount], int(p.positions[service]%vec.LaneCount)
		if layout == nil || len(layout.services) == vec.LaneCount || layout.isWide != source.isWide {
			gathered := &gatheredTelemetry{sampleCount: p.Snapshot.SampleCount}
			if !source.isWide {
				gathered.weights = make([]vec.ShortColumn, len(source.services[lane].slots))
			}
			layout, telemetry = &blockLayout{isWide: source.isWide, gathered: gathered}, gathered
			blocks = append(blocks, layout)
		}
		layout.services = append(layout.services, source.services[lane])
		telemetry.addLane(source, lane)
	}
	return blocks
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
