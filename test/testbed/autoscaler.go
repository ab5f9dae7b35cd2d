package testbed

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/controller"
)

func (s *service) observeHosts() controller.AutoscalerObservation {
	var observation controller.AutoscalerObservation
	var utilizationSum float64
	for _, host := range s.hosts {
		utilization, hasSample := host.measureUtilization()
		switch {
		case host.state == hostProvisioning:
			observation.Pending++
		case !host.isMember():
		case !host.isReady, !hasSample && s.config.Algorithm == controller.AlgorithmHPA: // Kubernetes ignores fresh pods
			observation.Unready++
		case !hasSample:
			observation.Missing++
		default:
			observation.Ready++
			utilizationSum += utilization
		}
	}
	observation.CPU = toMillionths(utilizationSum / float64(max(1, observation.Ready)))
	return observation
}

func (s *service) runAutoscaler(now Duration) error {
	if !s.config.IsAutoscaled || now < s.nextScalingAt {
		return nil
	}
	s.nextScalingAt += s.config.ScalingPeriod
	settings := controller.AutoscalerSettings{
		Enabled: true, Algorithm: s.config.Algorithm, Period: toMillis(s.config.ScalingPeriod),
		TargetCPU: toMillionths(s.config.TargetCPU), Tolerance: toMillionths(s.config.Tolerance),
		ScaleDownWindow: toMillis(s.config.ScaleDownWindow), MinHosts: s.config.MinHosts, MaxHosts: s.config.MaxHosts,
	}
	actions, err := requestActions(s.system, controller.RoleAutoscaler, &s.autoscaler, settings, s.observeHosts())
	for _, action := range actions {
		if action.Kind == controller.ScaleUp {
			return s.addHosts(action.Count)
		}
		s.removeHosts(now, action.Count)
	}
	return err
}

func (s *service) addHosts(count int) error {
	unused := s.selectHosts(func(h *host) bool { return h.state == hostUnused && !h.isListed })
	if count > len(unused) {
		return fmt.Errorf("service %s needs %d more hosts, and the load balancer has %d unused entries", s.Name, count,
			len(unused))
	}
	for _, host := range unused[:count] {
		host.repairs = repairHistory{}
		host.shutDownMachine(hostProvisioning, s.config.ProvisionTime)
	}
	return nil
}

// removeHosts takes pending hosts first, then unready ones, then the newest, as a ReplicaSet does.
func (s *service) removeHosts(now Duration, count int) {
	candidates := slices.Concat(
		s.selectHosts(func(h *host) bool { return h.isMember() && h.isReady }),
		s.selectHosts(func(h *host) bool { return h.isMember() && !h.isReady }),
		s.selectHosts(func(h *host) bool { return h.state == hostProvisioning }))
	for _, host := range candidates[len(candidates)-count:] {
		if host.isReady {
			host.state, host.stateEnd = hostDraining, now+s.config.DrainTime
		} else {
			host.shutDownMachine(hostUnused, 0)
		}
	}
}
