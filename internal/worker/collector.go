package worker

import (
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"
)

// minCollectedBytes is the least heap size that counts toward the garbage collector's headroom.
const minCollectedBytes = 32 << 20

// readInitialCollectorPercent returns GOGC, which is negative if it is "off".
var readInitialCollectorPercent = sync.OnceValue(func() int64 {
	samples := []runtimemetrics.Sample{{Name: "/gc/gogc:percent"}}
	runtimemetrics.Read(samples)
	return int64(samples[0].Value.Uint64())
})

// excludeFromCollectorHeadroom applies GOGC to the live heap without its chunkBytes. The collector
// does not scan chunks, so headroom for them would cost memory and save no work.
func excludeFromCollectorHeadroom(chunkBytes, liveBytes int64) {
	if percent := readInitialCollectorPercent(); percent > 0 && liveBytes > 0 {
		collectedBytes := min(max(liveBytes-chunkBytes, minCollectedBytes), liveBytes)
		debug.SetGCPercent(int(max(percent*collectedBytes/liveBytes, 1)))
	}
}
