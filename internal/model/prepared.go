package model

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/sim"
)

// The event budget allows each tick ten times the deliveries of a 100-fold restart storm on every
// edge of an LP, and several control-plane requests for every host.
const (
	budgetEventsPerEdge = 1000
	budgetEventsPerHost = 8
)

// Prepared is the immutable data that all runs of one snapshot share.
type Prepared struct {
	Snapshot *snapshot.Snapshot

	tickCount tick
	// sampleOfTick maps a tick to the index of the telemetry sample that applies to it.
	sampleOfTick  []int32
	recordingSeed uint64
	services      []preparedService
	zones         []preparedZone
	// samples holds encoded sample values. It and envelopes have a row per time with a column per
	// service, because a run visits many services at one time.
	samples   []uint32
	envelopes []spanEnvelopes
	// platform resolves the platform.* keys, which belong to no service.
	platform      configSource
	subscribers   [][]sim.LPID
	subscriptions [][]sim.TopicID
	eventBudget   int64
}

// preparedService is everything about one service that does not depend on the run.
type preparedService struct {
	edges // first, for prefetchCallers
	recording
	configSource
}

// preparedZone counts a zone's machines. Hosts that join a service during the recording start as spares.
type preparedZone struct {
	hostCount, spareCount int32
}

// Prepare derives the shared data of a snapshot, which must include its telemetry.
func Prepare(source *snapshot.Snapshot) (*Prepared, error) {
	if source.PackedCPU == nil {
		return nil, fmt.Errorf("snapshot %s was opened without its CPU samples", source.ID)
	}
	digest := sha256.Sum256([]byte(source.RecordingDigest))
	p := &Prepared{
		Snapshot:      source,
		tickCount:     ceilTicks(source.Duration()),
		recordingSeed: binary.LittleEndian.Uint64(digest[:]),
		services:      make([]preparedService, len(source.Services)),
		zones:         make([]preparedZone, len(source.Zones)),
	}
	for now := range p.tickCount {
		p.sampleOfTick = append(p.sampleOfTick, int32(now.toMillis()/int64(source.Interval)))
	}
	p.samples = make([]uint32, source.SampleCount*len(p.services))
	p.envelopes = make([]spanEnvelopes, p.countSpans()*len(p.services))
	summaries := newSummarizer(p)
	for index := range source.Services {
		if err := p.prepareService(index, summaries); err != nil {
			return nil, err
		}
	}
	for index := range source.Spares {
		zone := &p.zones[source.Spares[index].Zone]
		zone.hostCount++
		zone.spareCount++
	}
	var err error
	if p.platform, err = newConfigSource(&source.Fleet, "", spec.Inferred{}); err != nil {
		return nil, err
	}
	if err := p.linkServices(); err != nil {
		return nil, err
	}
	maxEdgeCount := 0
	for index := range p.services {
		maxEdgeCount = max(maxEdgeCount, p.services[index].edgeCount)
	}
	p.eventBudget = int64(spanTicks) * int64(budgetEventsPerEdge*(maxEdgeCount+1)+budgetEventsPerHost*source.HostCount())
	return p, nil
}

func (p *Prepared) prepareService(index int, summaries *summarizer) (err error) {
	source, service := &p.Snapshot.Services[index], &p.services[index]
	summaries.summarizeService(index)
	for _, slot := range service.slots {
		p.zones[slot.zone].hostCount++
		if !slot.isInitial {
			p.zones[slot.zone].spareCount++
		}
	}
	service.configSource, err = newConfigSource(&p.Snapshot.Fleet, source.Name, summaries.inferDefaults(&service.recording))
	return err
}

// GetInferred returns the config defaults that were inferred from a service's recording.
func (p *Prepared) GetInferred(service int) spec.Inferred { return p.services[service].inferred }

func (p *Prepared) getZoneLP(zone int) sim.LPID { return sim.LPID(len(p.services) + zone) }

func (p *Prepared) countSpans() int { return int((p.tickCount + spanTicks - 1) / spanTicks) }

// getSpanEnd returns the first tick after the span that contains now.
func (p *Prepared) getSpanEnd(now tick) tick { return min((now/spanTicks+1)*spanTicks, p.tickCount) }
