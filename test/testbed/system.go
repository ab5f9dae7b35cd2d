package testbed

import (
	"context"
	"fmt"
	"net/http/httptest"
	"sync"
	"syscall"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/test/testbed/appserver"
)

const controlLoopPeriod = second

// Options describes one run.
type Options struct {
	Tools
	Fleet *Fleet
	// Directory receives sockets, config files and logs. It must exist, and have a path of at most 70 bytes.
	Directory string
	Speed     appserver.Speed
	Change    *Change // on every target host from the start; nil for none
	Faults    []Fault
}

// System is a running fleet. It is not safe for concurrent use.
type System struct {
	Options
	now         Duration
	services    []*service
	balancer    *process
	controllers [controller.RoleNodeAutoscaler]controllerProcess // The testbed has no shared machines.

	cluster      *cluster
	monitoring   *prometheus
	metricsProxy *httptest.Server

	lags lagMeter
}

// Start starts the processes of a fleet, with warm servers. The caller must call Close.
func Start(ctx context.Context, options Options) (*System, error) {
	system := &System{Options: options}
	if err := system.startProcesses(ctx); err != nil {
		system.Close()
		return nil, err
	}
	return system, nil
}

func (s *System) startProcesses(ctx context.Context) error {
	rates := s.Fleet.computeRequestRates()
	for _, definition := range s.Fleet.Services {
		service, err := newService(s, &definition, rates[definition.Name])
		if err != nil {
			return err
		}
		s.services = append(s.services, service)
	}
	for role := range controller.RoleNodeAutoscaler {
		if err := s.startController(role); err != nil {
			return err
		}
	}
	if err := s.startBalancer(ctx); err != nil {
		return err
	}
	for _, service := range s.services {
		for _, host := range service.hosts[:service.HostCount] {
			host.isListed = true
			if err := host.installMachine(true); err != nil {
				return err
			}
			if err := waitUntil(ctx, host.name+" listens", host.isListening); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close ends every process of the fleet. Run must have returned.
func (s *System) Close() {
	defer s.stopMonitoring()
	if s.cluster != nil {
		s.cluster.stop(syscall.SIGTERM)
	}
	s.balancer.stop(syscall.SIGKILL)
	for _, child := range s.controllers {
		child.stop(syscall.SIGKILL)
	}
	for _, service := range s.services {
		for _, host := range service.hosts {
			host.shutDownMachine(hostUnused, 0)
		}
	}
}

// Run sends load, injects the faults and runs the controllers for a further duration. If ctx ends
// sooner, it returns the outcome so far with the context's error.
func (s *System) Run(ctx context.Context, duration Duration) (Outcome, error) {
	var generators sync.WaitGroup
	defer generators.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, service := range s.services {
		if service.ExternalRate > 0 {
			generators.Go(func() { service.generateLoad(ctx) })
		}
	}
	realStart, start := time.Now(), s.now
	ticker := time.NewTicker(s.Speed.ToReal(controlLoopPeriod))
	defer ticker.Stop()
	var err error
	for err == nil && s.now < start+duration {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-ticker.C:
			err = s.advance(start + min(duration, s.Speed.MeasureSince(realStart)))
		}
	}
	return s.collectOutcome(), err
}

func (s *System) advance(now Duration) error {
	previousTime := s.now
	s.now = now
	for range now/minute - previousTime/minute {
		if err := s.sampleSeries(); err != nil {
			return err
		}
	}
	if err := s.injectFaults(previousTime); err != nil {
		return err
	}
	for _, service := range s.services {
		if err := service.advance(now); err != nil {
			return fmt.Errorf("service %s at %v: %w", service.Name, time.Duration(now), err)
		}
	}
	return nil
}
