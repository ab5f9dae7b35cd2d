package traffic

import "github.com/kobaltline/twin/internal/model/vec"

//go:generate go run ./generate

// kernelSet holds the kernels for one back end of package vec.
type kernelSet struct {
	warmRows          func(hosts *Hosts, progress *vec.Column, lanes vec.LaneSet) vec.LaneSet
	weighRows         func(hosts *Hosts, inputs *hostInputs, sums *hostSums, lanes vec.LaneSet, hasColdHosts bool)
	loadRows          func(hosts *Hosts, inputs *hostInputs, sums *hostSums, lanes vec.LaneSet, hasColdHosts bool)
	commitRows        func(hosts *Hosts, lanes vec.LaneSet) vec.LaneSet
	broadcastInputs   func(target, source *hostInputs, lane int)
	prepareWeights    func(b *Block, sample *Sample, lanes vec.LaneSet)
	scaleLoad         func(b *Block, sample *Sample, lanes vec.LaneSet)
	deriveHealth      func(b *Block, sample *Sample, lanes vec.LaneSet) vec.LaneSet
	deriveOutputs     func(b *Block, sample *Sample, lanes vec.LaneSet) vec.LaneSet
	accumulateMetrics func(b *Block, sample *Sample, now int) vec.LaneSet
	evaluateCalls     func(table *CallTable) bool
}

// The initialization of a build with vector kernels replaces these if the processor supports it.
var kernels, backendName = newKernelSet(), "scalar"

// BackendName returns the name of the kernels that this process executes: avx2 or scalar.
func BackendName() string { return backendName }
