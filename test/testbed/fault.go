package testbed

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kobaltline/twin/test/testbed/appserver"
)

// The kinds of twin's faults that the testbed can inject.
const (
	FaultTrafficSurge = "traffic_surge"
	FaultSlowdown     = "slowdown"
	FaultErrors       = "errors"
	FaultHostLoss     = "host_loss"
	FaultMassRestart  = "mass_restart"
	FaultFalseHealth  = "false_health"
)

// Fault is a fault as twin's scenarios spell it. Zones applies to the kinds that act on single hosts.
type Fault struct {
	Kind     string   `json:"kind"`
	Services []string `json:"services"`
	Zones    []string `json:"zones,omitempty"`
	At       Duration `json:"at"`
	Duration Duration `json:"duration,omitempty"`
	Factor   float64  `json:"factor,omitempty"`
	Latency  Duration `json:"latency,omitempty"`
	Rate     float64  `json:"rate,omitempty"`
}

func (f *Fault) isActive(now Duration) bool {
	return now > f.At && (f.Duration == 0 || now <= f.At+f.Duration)
}

func (f *Fault) selectsHost(h *host) bool {
	return slices.Contains(f.Services, h.service.Name) && (f.Zones == nil || slices.Contains(f.Zones, h.getZone()))
}

func (s *System) hasFault(kind string, h *host) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Kind == kind && f.isActive(s.now) && f.selectsHost(h) })
}

// injectFaults begins and ends the faults that are due since previousTime.
func (s *System) injectFaults(previousTime Duration) error {
	var err error
	for _, fault := range s.Faults {
		for _, service := range s.services {
			if fault.isActive(s.now) != fault.isActive(previousTime) && slices.Contains(fault.Services, service.Name) {
				err = errors.Join(err, service.toggleFault(&fault, fault.isActive(s.now)))
			}
		}
	}
	return err
}

func (s *service) toggleFault(fault *Fault, isOnset bool) error {
	s.combineServiceFaults()
	var err error
	for _, host := range s.selectHosts(func(h *host) bool { return h.server != nil && fault.selectsHost(h) }) {
		switch fault.Kind {
		case FaultTrafficSurge, FaultFalseHealth:
		case FaultSlowdown, FaultErrors:
			err = errors.Join(err, WriteJSON(filepath.Join(host.directory, appserver.ProgramFileName), s.program))
			host.signalReload()
		case FaultMassRestart:
			if isOnset {
				err = errors.Join(err, host.restartServer(false))
			}
		case FaultHostLoss:
			if isOnset {
				host.freezeMachine()
			} else if host.isLost {
				host.isLost = false
				host.agent.sendSignal(syscall.SIGCONT)
				err = errors.Join(err, host.restartServer(false))
			}
		default:
			return fmt.Errorf("the testbed does not implement the fault kind %q", fault.Kind)
		}
	}
	return err
}

// freezeMachine makes the host silent, as a lost machine is: requests to it time out.
func (h *host) freezeMachine() {
	h.isLost = true
	h.server.sendSignal(syscall.SIGSTOP)
	h.agent.sendSignal(syscall.SIGSTOP)
}

// combineServiceFaults sets the effect of the active faults that act on the whole service.
func (s *service) combineServiceFaults() {
	surgeFactor := 1.0
	s.program.AddedLatency, s.program.ErrorRate = 0, 0
	for _, fault := range s.system.Faults {
		if !fault.isActive(s.system.now) || !slices.Contains(fault.Services, s.Name) {
			continue
		}
		if fault.Kind == FaultTrafficSurge {
			surgeFactor *= fault.Factor
		}
		s.program.AddedLatency += fault.Latency
		s.program.ErrorRate += (1 - s.program.ErrorRate) * fault.Rate
	}
	s.surgeFactor.Store(&surgeFactor)
}
