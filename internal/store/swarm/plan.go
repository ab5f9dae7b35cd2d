package swarm

import (
	"math/rand/v2"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	// A chunk has a seed, which fetches it from the servers, for every machinesPerSeed machines.
	machinesPerSeed = 24
	maxSeedCount    = 4
	// maxRequestCount bounds the requests to the servers, and those to all peers. Each peer has an equal
	// part, so a slow one holds back few chunks.
	maxRequestCount = 16
	// maxFailureCount failed requests exclude a peer, which may be listing chunks that it cannot deliver.
	maxFailureCount = 8
	// After maxStallCount successive stalls, a worker that is no seed becomes one. Its only source may be waiting for it.
	maxStallCount = 12
	// After maxWaitCount checks in which no chunk has arrived, the peers that hold requests are excluded.
	maxWaitCount = 20
)

type chunkState uint8

const (
	chunkMissing chunkState = iota
	chunkRequested
	chunkHeld
)

// peer is what a download knows about one of its sources.
type peer struct {
	address      string
	inventory    *twinv1.ChunkInventory
	requestCount int
	failureCount int
}

// request asks a peer for a chunk, or the servers if peer is nil.
type request struct {
	chunkIndex int
	peer       *peer
}

// plan decides which chunk a download requests from which source. It does no I/O.
type plan struct {
	states []chunkState
	// holderCounts holds the number of peers that have each chunk.
	holderCounts []int
	heldCount    int
	peers        []*peer
	// refusedChunks holds the chunks that the servers have failed to deliver since the last chunk arrived.
	refusedChunks []int

	machineIndex, machineCount, initialSeedCount int
	// seedCount is the number of machines that are to seed each chunk. It rises when the download stalls.
	seedCount                        int
	requestCount, serverRequestCount int
	// hasAdvanced is true if a chunk has arrived since the last checkForStall.
	hasAdvanced bool
	// stallCount is the number of stalls since a chunk last arrived.
	stallCount int
	// waitCount is the number of successive checks with requests to peers, and without an arrival.
	waitCount int
	// isOnlyFetcher is true while no peer is known to fetch further chunks. The worker then seeds all of them.
	isOnlyFetcher bool
}

func newPlan(isHeld []bool, sources *twinv1.ChunkSources) *plan {
	p := &plan{
		states: make([]chunkState, len(isHeld)), holderCounts: make([]int, len(isHeld)),
		machineIndex: int(sources.GetMachineIndex()), machineCount: max(1, int(sources.GetMachineCount())),
		initialSeedCount: min((int(sources.GetMachineCount())+machinesPerSeed-1)/machinesPerSeed, maxSeedCount),
	}
	for index := range isHeld {
		if isHeld[index] {
			p.states[index] = chunkHeld
			p.heldCount++
		}
	}
	for _, address := range sources.GetAddresses() {
		p.peers = append(p.peers, &peer{address: address, inventory: &twinv1.ChunkInventory{Downloading: true}})
	}
	p.seedCount, p.isOnlyFetcher = p.initialSeedCount, len(p.peers) == 0
	return p
}

func containsChunk(inventory *twinv1.ChunkInventory, index int) bool {
	bitmap := inventory.GetBitmap()
	return index/8 < len(bitmap) && bitmap[index/8]&(1<<(index%8)) != 0
}

// buildBitmap returns the ChunkInventory.Bitmap of the held chunks.
func (p *plan) buildBitmap() []byte {
	bitmap := make([]byte, (len(p.states)+7)/8)
	for index, state := range p.states {
		if state == chunkHeld {
			bitmap[index/8] |= 1 << (index % 8)
		}
	}
	return bitmap
}

func (p *plan) isComplete() bool { return p.heldCount == len(p.states) }

// setInventory ignores a peer that has failed maxFailureCount requests.
func (p *plan) setInventory(source *peer, inventory *twinv1.ChunkInventory) {
	if source.failureCount >= maxFailureCount {
		inventory = nil
	}
	for index := range p.holderCounts {
		if containsChunk(source.inventory, index) {
			p.holderCounts[index]--
		}
		if containsChunk(inventory, index) {
			p.holderCounts[index]++
		}
	}
	source.inventory, p.isOnlyFetcher = inventory, p.isOnlyFetcher && !inventory.GetDownloading()
}

// startRequests returns the requests to send now. Each needs a call of finishRequest.
func (p *plan) startRequests() (started []request) {
	startRequest := func(index int, source *peer) {
		p.states[index] = chunkRequested
		p.addRequests(source, 1)
		started = append(started, request{index, source})
	}
	for _, source := range p.peers {
		for source.requestCount < max(1, maxRequestCount/len(p.peers)) {
			index, found := p.findRarestChunk(source)
			if !found {
				break
			}
			startRequest(index, source)
		}
	}
	// The client uploads the chunks in this order.
	for index := 0; index < len(p.states) && p.serverRequestCount < maxRequestCount; index++ {
		if p.states[index] == chunkMissing && p.holderCounts[index] == 0 && p.isSeed(index) {
			startRequest(index, nil)
		}
	}
	return started
}

func (p *plan) addRequests(source *peer, delta int) {
	p.requestCount += delta
	if source == nil {
		p.serverRequestCount += delta
	} else {
		source.requestCount += delta
	}
}

func (p *plan) isSeed(chunkIndex int) bool {
	return p.isOnlyFetcher || (p.machineIndex+chunkIndex*p.initialSeedCount)%p.machineCount < p.seedCount
}

// findRarestChunk returns a missing chunk of source that the fewest peers have. Peers then hold
// different chunks, and have something to exchange until the end.
func (p *plan) findRarestChunk(source *peer) (rarest int, found bool) {
	tieCount := 0
	for index, state := range p.states {
		switch {
		case state != chunkMissing || !containsChunk(source.inventory, index):
		case !found || p.holderCounts[index] < p.holderCounts[rarest]:
			rarest, found, tieCount = index, true, 1
		case p.holderCounts[index] == p.holderCounts[rarest]:
			if tieCount++; rand.IntN(tieCount) == 0 {
				rarest = index
			}
		}
	}
	return rarest, found
}

// finishRequest returns requestErr if the download must end. A slow upload makes the servers report
// missing chunks, so that is only at a chunk's second failure without progress.
func (p *plan) finishRequest(finished request, requestErr error) error {
	p.addRequests(finished.peer, -1)
	p.states[finished.chunkIndex] = chunkMissing
	switch {
	case requestErr == nil:
		p.states[finished.chunkIndex], p.hasAdvanced, p.refusedChunks = chunkHeld, true, nil
		p.heldCount, p.stallCount = p.heldCount+1, 0
	case finished.peer != nil:
		finished.peer.failureCount++
		p.setInventory(finished.peer, nil)
	case slices.Contains(p.refusedChunks, finished.chunkIndex):
		return requestErr
	default:
		p.refusedChunks = append(p.refusedChunks, finished.chunkIndex)
	}
	return nil
}

// excludeSlowPeers precedes checkForStall. The caller ends the requests to the excluded peers, so that other sources get them.
func (p *plan) excludeSlowPeers() (excluded []*peer) {
	if p.waitCount++; p.hasAdvanced || p.requestCount == p.serverRequestCount {
		p.waitCount = 0
	}
	if p.waitCount < maxWaitCount {
		return nil
	}
	p.waitCount = 0
	for _, source := range p.peers {
		if source.requestCount > 0 {
			source.failureCount, excluded = maxFailureCount, append(excluded, source)
		}
	}
	return excluded
}

// checkForStall is called periodically. If the download has had nothing to request since the last
// call, the seeds of the missing chunks have failed or do not load this snapshot. Doubling their
// count replaces them before all machines ask the servers.
func (p *plan) checkForStall() {
	if p.requestCount == 0 && !p.hasAdvanced {
		p.seedCount = min(2*p.seedCount, p.machineCount)
		if p.stallCount++; p.stallCount >= maxStallCount {
			p.seedCount = p.machineCount
		}
		p.isOnlyFetcher = !slices.ContainsFunc(p.peers, func(source *peer) bool { return source.inventory.GetDownloading() })
	}
	p.hasAdvanced = false
}
