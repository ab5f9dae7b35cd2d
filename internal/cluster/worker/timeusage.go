package worker

import (
	"fmt"
	"os"
	runtimemetrics "runtime/metrics"
	"syscall"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/link"
)

func readTimeUsage() *twinv1.TimeUsage {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for an invalid argument.
	samples := []runtimemetrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
	runtimemetrics.Read(samples)
	return &twinv1.TimeUsage{
		KernelSeconds: time.Duration(usage.Stime.Nano()).Seconds(), CollectorSeconds: samples[0].Value.Float64(),
		SendingSeconds: link.ReadWriteTime().Seconds(), DiskWaitSeconds: readDiskWait().Seconds(),
	}
}

// readDiskWait returns 0 if the kernel has no pressure stall information.
func readDiskWait() time.Duration {
	pressure, _ := os.ReadFile("/proc/pressure/io")
	var average float64
	var microseconds int64
	_, _ = fmt.Sscanf(string(pressure), "some avg10=%f avg60=%f avg300=%f total=%d", &average, &average, &average, &microseconds)
	return time.Duration(microseconds) * time.Microsecond
}
