package appserver

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

func (s *server) handleRequest(writer http.ResponseWriter, request *http.Request) {
	start, current := time.Now(), s.settings.Load()
	isSuccess := s.executeWork(current, request) && rand.Float64() >= current.ErrorRate && s.makeCalls(current)
	time.Sleep(current.Speed.ToReal(current.AddedLatency))
	result := "success"
	if !isSuccess {
		result = "error"
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	s.latencies.WithLabelValues(result).Observe(time.Duration(current.Speed.MeasureSince(start)).Seconds())
}

// handleProbe waits in the queue like a request, but is never rejected and needs no work.
func (s *server) handleProbe(writer http.ResponseWriter, _ *http.Request) {
	current := s.settings.Load()
	s.acquireWorker()
	s.workers.Release(1)
	for _, call := range current.Calls {
		if current.HealthCheck == "deep" && !call.IsSoft && !s.callees[call.Callee].callWithRetries(current) {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
	}
}

// acquireWorker ignores a closed connection, as a server does that has not read the request yet.
func (s *server) acquireWorker() {
	_ = s.workers.Acquire(context.Background(), 1) // it fails only if the context ends
}

// executeWork reports false if the request is rejected or dropped. The worker is free again during the calls.
func (s *server) executeWork(current *settings, request *http.Request) bool {
	admittedCount := s.admittedCount.Add(1)
	defer s.admittedCount.Add(-1)
	if admittedCount > int64(current.Concurrency+current.QueueLimit) {
		return false
	}
	s.acquireWorker()
	defer s.workers.Release(1)
	start := time.Now()
	deadline, err := strconv.ParseInt(request.Header.Get(deadlineHeader), 10, 64)
	if current.DropExpired && err == nil && start.UnixNano() > deadline {
		return false
	}
	factor := WorkShapes[current.WorkShape]() * current.CPUCost * s.fadeColdFactor(current, current.WarmupCPUCost)
	work := current.Speed.ToReal(Duration(factor * float64(current.MeanWork)))
	if current.BurnsCPU {
		burnCPU(work)
		return true
	}
	time.Sleep(work)
	s.sleptNanoseconds.Add(int64(time.Since(start)))
	return true
}

// fadeColdFactor returns a factor that goes from initialFactor to 1 during the warm-up.
func (s *server) fadeColdFactor(current *settings, initialFactor float64) float64 {
	uptime, warmupTime := time.Since(s.readyAt), current.Speed.ToReal(current.WarmupTime)
	if uptime >= warmupTime {
		return 1
	}
	return initialFactor + (1-initialFactor)*float64(uptime)/float64(warmupTime)
}

// makeCalls waits for its calls, and reports whether the hard ones succeeded. Sequential calls end at the first failure.
func (s *server) makeCalls(current *settings) bool {
	var group sync.WaitGroup
	var hasFailed atomic.Bool
	for _, call := range current.Calls {
		kind := "hard"
		if call.IsSoft {
			kind = "soft"
		}
		meanCount := call.Fraction * current.CallFactor * s.fadeColdFactor(current, current.ColdCallFactor)
		for range int(meanCount + rand.Float64()) {
			s.calls.WithLabelValues(call.Callee, kind).Inc()
			group.Go(func() {
				if !s.callees[call.Callee].callWithRetries(current) && !call.IsSoft {
					hasFailed.Store(true)
				}
			})
		}
		if current.HasSequentialCalls {
			group.Wait()
			if hasFailed.Load() {
				break
			}
		}
	}
	group.Wait()
	return !hasFailed.Load()
}
