package main

import "github.com/kobaltline/twin/controller"

// minOnePodHostCount is the size below which the attempt costs more than it saves.
const minOnePodHostCount = 24

// findHostCountWithOnePod returns the recommendation within the host limits, if it follows from Kubernetes' answer
// for a single pod with the same CPU. That answer costs a thousandth of the one for a large service.
func findHostCountWithOnePod(source *podSource, input *controller.AutoscalerInput) (hostCount int, isFound bool) {
	hosts, settings := &input.Observation, &input.Settings
	// The assumed usage of missing hosts can move the mean out of the tolerance.
	if hosts.Total() < minOnePodHostCount || hosts.Missing > 0 {
		return 0, false
	}
	// Kubernetes returns the current count within the tolerance, and otherwise at most 1 below the target.
	const currentCount = -1
	source.setObservation(&controller.AutoscalerObservation{Ready: 1, CPU: hosts.CPU})
	switch count := recommendHosts(source, settings, currentCount); {
	case count == currentCount:
		isFound = true
	case count <= 1:
		isFound = hosts.Total() <= settings.MinHosts
	default:
		isFound = hosts.Total() >= settings.MaxHosts
	}
	return clampHosts(settings, hosts.Total()), isFound
}
