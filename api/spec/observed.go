package spec

import "maps"

// DesiredReplicasKey is the opaque key with which an import reports the count of a workload that has no autoscaler. Under
// the name replicas it would replace the recorded counts of the whole window.
const DesiredReplicasKey = "pod.desired_replicas"

// SelectObserved returns the values that an import has seen in a service, under the keys with which a rollout sets them.
func (f *FleetConfig) SelectObserved(service string) Settings {
	observed := f.Imported[service]
	if count := observed[DesiredReplicasKey]; count != "" && observed["replicas"] == "" {
		observed = maps.Clone(observed)
		observed["replicas"] = count
	}
	return observed
}
