package worker

import (
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"
)

const (
	// minCollectedBytes is the least heap size that counts toward the garbage collector's headroom.
	minCollectedBytes = 32 << 20
	// maxCollectedDecodedBytes bounds the part of a decoded snapshot that counts toward it.
	maxCollectedDecodedBytes = 96 << 20
)

// readInitialCollectorPercent returns GOGC, which is negative if it is "off".
var readInitialCollectorPercent = sync.OnceValue(func() int64 {
	samples := []runtimemetrics.Sample{{Name: "/gc/gogc:percent"}}
	runtimemetrics.Read(samples)
	return int64(samples[0].Value.Uint64())
})

// setCollectorHeadroom applies GOGC to the live heap without its chunkBytes and most of the
// decodedBytes of a large snapshot. Those have few pointers, so a collection costs less than the
// first touch of headroom for them.
func setCollectorHeadroom(liveBytes, chunkBytes, decodedBytes int64) {
	if percent := readInitialCollectorPercent(); percent > 0 && liveBytes > 0 {
		excludedBytes := chunkBytes + max(decodedBytes-maxCollectedDecodedBytes, 0)
		collectedBytes := min(max(liveBytes-excludedBytes, minCollectedBytes), liveBytes)
		debug.SetGCPercent(int(max(percent*collectedBytes/liveBytes, 1)))
	}
}
