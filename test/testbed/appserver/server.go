// Package appserver is the process that runs on each host of the testbed: an HTTP server with a worker
// pool, a bounded FIFO queue, and calls to other services with timeouts and retries.
package appserver

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"
)

const crashLoopUptime = Duration(40 * time.Second)

type settings struct {
	Program
	Config
}

type server struct {
	directory string
	settings  atomic.Pointer[settings]
	readyAt   time.Time // the zero time for a process that starts warm

	workers          *semaphore.Weighted
	admittedCount    atomic.Int64 // requests that hold a worker or wait for one
	sleptNanoseconds atomic.Int64
	callees          map[string]*calleeClient

	latencies *prometheus.HistogramVec
	calls     *prometheus.CounterVec
}

// Run serves the host in directory until the process is killed or crashes. SIGHUP reloads the files;
// concurrency and a crashing or hanging version need a restart. With isWarm, there is no startup or warm-up.
func Run(directory string, isWarm bool) error {
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	s := &server{directory: directory, callees: map[string]*calleeClient{}}
	if err := s.loadSettings(); err != nil {
		return err
	}
	initial := s.settings.Load()
	var crashTimer <-chan time.Time
	switch initial.Version {
	case VersionCrash:
		return fmt.Errorf("version %q crashed", initial.Version)
	case VersionCrashLoop:
		crashTimer = time.After(initial.Speed.ToReal(initial.StartupTime + crashLoopUptime))
	case VersionHang:
		time.Sleep(24 * time.Hour)
	}
	if !isWarm {
		time.Sleep(initial.Speed.ToReal(Duration(float64(initial.StartupTime) * (0.9 + 0.2*rand.Float64()))))
		s.readyAt = time.Now()
	}
	s.workers = semaphore.NewWeighted(int64(initial.Concurrency))
	for _, call := range initial.Calls {
		s.callees[call.Callee] = &calleeClient{Client: NewClient(call.SocketPath)}
	}
	failures := make(chan error, 2)
	go func() { failures <- s.reportCPUUsage() }()
	go func() { failures <- s.serveSocket() }()
	for {
		select {
		case <-reloads:
			if err := s.loadSettings(); err != nil {
				return err
			}
		case <-crashTimer:
			return fmt.Errorf("version %q crashed", initial.Version)
		case err := <-failures:
			return err
		}
	}
}

func (s *server) loadSettings() error {
	var loaded settings
	err := errors.Join(
		ReadJSON(filepath.Join(s.directory, ProgramFileName), &loaded.Program),
		ReadJSON(filepath.Join(s.directory, ConfigFileName), &loaded.Config))
	switch loaded.Version {
	case VersionErrors:
		loaded.ErrorRate = 0.5
	case VersionDoubleCPU:
		loaded.CPUCost *= 2
	}
	s.settings.Store(&loaded)
	return err
}

func (s *server) serveSocket() error {
	registry := prometheus.NewRegistry()
	s.latencies = promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "request_seconds", Buckets: prometheus.ExponentialBuckets(0.02, 1.15, 50),
	}, []string{"result"})
	s.latencies.WithLabelValues("error") // a host without errors must report 0, not a missing series
	s.calls = promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: "calls_total"}, []string{"callee", "kind"})
	promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{Name: "cpu_seconds_per_core_total"}, func() float64 {
		current := s.settings.Load()
		return s.measureCPUUsage().Seconds() / float64(CountCores(current.BurnsCPU, current.Concurrency))
	})
	routes := http.NewServeMux()
	routes.HandleFunc("/{$}", s.handleRequest)
	routes.HandleFunc("/health", s.handleProbe)
	routes.Handle("/metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))
	socketPath := filepath.Join(s.directory, SocketFileName)
	if err := os.RemoveAll(socketPath); err != nil {
		return err
	}
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return err
	}
	return http.Serve(listener, routes)
}
