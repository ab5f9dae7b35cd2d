package testbed

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/kobaltline/twin/test/testbed/appserver"
)

// service is a running Service.
type service struct {
	*Service
	system   *System
	settings Settings
	config   config
	program  appserver.Program
	hosts    []*host

	surgeFactor atomic.Pointer[float64]

	autoscaler, repair, pusher controllerInstance
	nextScalingAt              Duration
	membershipChangedAt        Duration // of the oldest unpushed change; 0 if there is none
	nextRollingRestartAt       Duration

	series        Series
	current       actionCounts // since the last sample of series
	sampledCounts requestCounts
}

func newService(system *System, definition *Service, requestRate float64) (*service, error) {
	if appserver.WorkShapes[definition.WorkShape] == nil || requestRate == 0 {
		return nil, fmt.Errorf("service %s has the shape %q and %g requests per second; expected a known shape and requests",
			definition.Name, definition.WorkShape, requestRate)
	}
	s := &service{Service: definition, system: system, settings: system.Fleet.resolveSettings(definition)}
	recorded, err := parseConfig(s.settings)
	if err != nil {
		return nil, err
	}
	if system.Change != nil && slices.Contains(system.Change.Services, s.Name) {
		maps.Copy(s.settings, system.Change.Set)
	}
	s.config, err = parseConfig(s.settings)
	if err != nil {
		return nil, err
	}
	busyCoreCount := s.Utilization * float64(s.HostCount*appserver.CountCores(s.BurnsCPU, recorded.Concurrency))
	s.program = appserver.Program{
		Speed: system.Speed, MeanWork: Duration(busyCoreCount / requestRate * float64(second)), WorkShape: s.WorkShape,
		BurnsCPU: s.BurnsCPU, HasSequentialCalls: s.HasSequentialCalls,
	}
	for _, call := range s.Calls {
		call.SocketPath = system.getBalancerSocket(call.Callee)
		s.program.Calls = append(s.program.Calls, call)
	}
	s.surgeFactor.Store(new(1.0))
	for index := range 3 * max(s.HostCount, s.config.MaxHosts) { // draining hosts do not count toward max_hosts
		added := &host{service: s, index: index, name: fmt.Sprintf("%s-%d", s.Name, index), hasRunVersion: map[string]bool{}}
		added.directory = filepath.Join(system.Directory, added.name)
		added.client = appserver.NewClient(added.getSocketPath())
		s.hosts = append(s.hosts, added)
	}
	return s, nil
}

func (s *service) selectHosts(isSelected func(*host) bool) []*host {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return !isSelected(h) })
}

// advance is one iteration of the service's control loop.
func (s *service) advance(now Duration) error {
	for _, host := range s.hosts {
		if err := host.advance(now); err != nil {
			return fmt.Errorf("host %s: %w", host.name, err)
		}
	}
	return errors.Join(s.runRepair(), s.runAutoscaler(now), s.runPusher(now), s.continueRollingRestart(now), s.updateBalancer())
}
