package traffic

import "github.com/kobaltline/twin/internal/model/vec"

//go:generate go run ./generate

// kernelSet holds the kernels for one back end of package vec.
type kernelSet struct {
	warmRows          func(hosts *Hosts, progress *vec.Column, lanes vec.LaneSet) vec.LaneSet
	weighRows         func(hosts *Hosts, inputs *hostInputs, sums *weightSums, corrections *weightCorrections, lanes vec.LaneSet)
	sumLosses         func(hosts *Hosts, inputs *hostInputs, lost *vec.Column, lanes vec.LaneSet)
	loadRows          func(workspace *Workspace, hosts *Hosts, inputs *hostInputs, sums *queueSums, lanes vec.LaneSet)
	commitRows        func(hosts *Hosts) vec.LaneSet
	broadcastInputs   func(target, source *hostInputs, lane int)
	deriveVariation   func(b *Block, lanes vec.LaneSet)
	readMeanWeights   func(b *Block, sample *Sample)
	scaleLoad         func(b *Block, sample *Sample, lanes vec.LaneSet) (changed, queued, lossy, slow vec.LaneSet)
	deriveHealth      func(b *Block, sample *Sample, lanes vec.LaneSet) vec.LaneSet
	deriveOutputs     func(b *Block, sample *Sample, lanes vec.LaneSet) vec.LaneSet
	accumulateMetrics func(b *Block, end int32)
	deriveMetrics     func(b *Block, sample *Sample, clock *Clock) (due, dueLater vec.LaneSet)
	evaluateCalls     func(groups *CallGroups, attempt *attemptDistribution, outcomes []OutcomeRow, needsWaits bool)
}

// backends holds the kernels that this process can execute, by the name of their back end.
var backends = map[string]kernelSet{"scalar": newKernelSet()}

// The initialization of a build with vector kernels selects the widest ones.
var kernels, backendName = backends["scalar"], "scalar"

// BackendName returns the name of the kernels that this process executes: avx512, avx2 or scalar.
func BackendName() string { return backendName }

// SelectBackend replaces the kernels, unless this process cannot execute those of name. No block may be executing.
func SelectBackend(name string) (isSupported bool) {
	selected, isSupported := backends[name]
	if isSupported {
		kernels, backendName = selected, name
	}
	return isSupported
}
