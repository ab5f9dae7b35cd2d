package model

import (
	"slices"
)

// stagingState is a service's part in the rollouts.
type stagingState struct {
	// imageLayers holds the layers of new and reimaged hosts: a deployed change, and completed rollouts.
	imageLayers layerSet
	// imageConfig is the config of the service as a whole, and changedConfig the same with a staged change.
	imageConfig, changedConfig uint16
	// stagedCount is the count of hosts that the unfinished rollout of the change has covered.
	stagedCount int32
}

func (s *service) getImageConfig() *hostConfig { return s.configs[s.staging.imageConfig] }

func (s *service) getChangedConfig() *hostConfig { return s.configs[s.staging.changedConfig] }

// getMajorityConfig returns the config of the service as a whole, with the change if most hosts have it.
func (s *service) getMajorityConfig() *hostConfig {
	if 2*s.counts[classChanged] > s.countMachines() {
		return s.getChangedConfig()
	}
	return s.getImageConfig()
}

func (s *service) setImageLayers(layers layerSet) {
	s.staging.imageLayers = layers
	s.staging.imageConfig = s.findServiceConfig(layers, s.epochStart)
	s.staging.changedConfig = s.findServiceConfig(layers.assign(changeLayer, s.variants[0].isTarget), s.epochStart)
	s.selectMetric(s.getImageConfig())
	s.forceDecisions()
	s.markTotalsChanged()
}

// findLayerFault returns the fault that pushes a layer, or nil for the change.
func (s *service) findLayerFault(pushed layer) *serviceFault {
	if pushed == changeLayer {
		return nil
	}
	return s.faults[slices.IndexFunc(s.faults, func(fault *serviceFault) bool { return fault.layer == pushed })]
}

// isWithdrawn reports whether a layer belongs to a fault that has ended.
func (s *service) isWithdrawn(pushed layer) bool {
	return pushed != changeLayer && !s.findLayerFault(pushed).isActive(s.epochStart)
}

// applyStage gives a layer to at most count hosts of a zone, or removes it from -count hosts.
func (s *service) applyStage(pushed layer, zone uint16, count int) {
	if s.isWithdrawn(pushed) {
		return
	}
	if count < 0 {
		s.stopWatching(pushed)
	}
	if pushed == changeLayer {
		s.staging.stagedCount += int32(count)
	}
	remaining := max(count, -count)
	for slot := 0; slot < len(s.hosts) && remaining > 0; slot++ {
		if s.hosts[slot].homeZone != zone || !s.pushLayer(slot, pushed, count > 0, pushImmediate) {
			continue
		}
		remaining--
		if count > 0 {
			s.findWatch(pushed).addToStage(slot)
		}
	}
	s.forceDecisions()
}

// endRollout gives the final config to the hosts that no stage covered, because they joined or were reimaged meanwhile.
func (s *service) endRollout(pushed layer, isCompleted bool) {
	if s.isWithdrawn(pushed) {
		return
	}
	s.stopWatching(pushed)
	if pushed == changeLayer {
		s.staging.stagedCount = 0
	}
	s.setImageLayers(s.staging.imageLayers.assign(pushed, isCompleted))
	for slot := range s.hosts {
		s.pushLayer(slot, pushed, isCompleted, pushRolling)
	}
}

// pushLayer adds a layer to one host or removes it, and reports whether the host needed that.
func (s *service) pushLayer(slot int, pushed layer, isAdded bool, mode pushMode) bool {
	key := s.getConfig(slot).key
	reloads, isTarget := s.variants[key.variant].changeReloads, s.variants[key.variant].isTarget
	if fault := s.findLayerFault(pushed); fault != nil {
		reloads, isTarget = fault.reloads, s.isSelected(slot, fault)
	}
	if !s.hosts[slot].hasMachine() || !isTarget || key.layers.contains(pushed) == isAdded {
		return false
	}
	if !reloads {
		mode = pushSilent
	}
	kind := RecordConfigRevert
	if isAdded {
		kind = RecordConfigPush
	}
	s.recordActivity(slot, kind, ReasonNone)
	s.pushConfig(slot, key.layers.assign(pushed, isAdded), mode)
	return true
}
