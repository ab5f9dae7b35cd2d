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
		telemetry.sources = append(telemetry.sources, laneSource{source.getTelemetry(), lane, len(source.services[lane].slots)})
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
	*blockTelemetry
	lane, slotCount int
}

func (t *gatheredTelemetry) selectSample(index int, block *traffic.Block) *traffic.Sample {
	next := min(index+1, t.sampleCount-1)
	for lane, source := range t.sources {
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
