package appserver

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	burnTimeSlice     = time.Millisecond
	cpuReportInterval = 200 * time.Millisecond
)

// WorkShapes maps each Program.WorkShape to a function that draws a factor with a mean of 1.
var WorkShapes = map[string]func() float64{
	"narrow":      func() float64 { return 0.8 + 0.4*rand.Float64() },
	"lognormal":   func() float64 { return math.Exp(0.5*rand.NormFloat64() - 0.125) },
	"exponential": rand.ExpFloat64,
	"bimodal": func() float64 { // a cache with a tenth of misses
		if rand.IntN(10) == 0 {
			return 3 + 1.4*rand.Float64()
		}
		return 0.5 + 0.4*rand.Float64()
	},
}

func readProcessCPUTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

// burnCPU consumes the given CPU time, and yields to the other workers after each time slice.
func burnCPU(remaining time.Duration) {
	for remaining > 0 {
		start := readProcessCPUTime()
		var consumed time.Duration
		for consumed < min(remaining, burnTimeSlice) {
			consumed = readProcessCPUTime() - start
		}
		remaining -= min(consumed, 2*burnTimeSlice) // more than that was another goroutine's
		runtime.Gosched()
	}
}

// CountCores returns the number of cores that a fully utilized host uses.
func CountCores(burnsCPU bool, concurrency int) int {
	if burnsCPU {
		return 1
	}
	return concurrency
}

func (s *server) measureCPUUsage() time.Duration {
	if s.settings.Load().BurnsCPU {
		return readProcessCPUTime()
	}
	return time.Duration(s.sleptNanoseconds.Load())
}

// ReadCPUUsage returns the CPU time that all server processes of the host in directory have used.
func ReadCPUUsage(directory string) (time.Duration, error) {
	content, err := os.ReadFile(filepath.Join(directory, CPUFileName))
	if err != nil {
		return 0, err
	}
	var microseconds int64
	_, err = fmt.Sscanf(string(content), "usage_usec %d", &microseconds)
	return time.Duration(microseconds) * time.Microsecond, err
}

// reportCPUUsage keeps CPUFileName up to date. It returns only on an error.
func (s *server) reportCPUUsage() error {
	earlierUsage, err := ReadCPUUsage(s.directory)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(s.directory, CPUFileName), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		time.Sleep(cpuReportInterval)
		usage := earlierUsage + s.measureCPUUsage()
		if _, err := file.WriteAt(fmt.Appendf(nil, "usage_usec %d\n", usage.Microseconds()), 0); err != nil {
			return err
		}
	}
}
