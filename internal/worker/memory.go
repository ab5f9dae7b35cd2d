package worker

import runtimemetrics "runtime/metrics"

// Shares of the memory limit. The rest is for running work and for garbage.
const (
	controlCachePercent    = 15
	fleetCachePercent      = 15
	checkpointStorePercent = 10
)

type memoryUsage struct {
	// residentBytes is the memory that the Go runtime holds from the operating system.
	residentBytes int64
}

func readMemoryUsage() memoryUsage {
	samples := []runtimemetrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	runtimemetrics.Read(samples)
	return memoryUsage{residentBytes: int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())}
}
