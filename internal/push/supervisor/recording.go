package supervisor

import (
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// ReadRecording returns the membership at the end of a recording, and its fleet.yaml.
func ReadRecording(topology *snapshot.Snapshot) *rollout.Recording {
	recording := &rollout.Recording{ID: topology.ID, End: topology.EndTime(), IsDown: map[string]bool{}, Zones: topology.Zones, Config: topology.Config}
	for _, spare := range topology.Spares {
		recording.Spares = append(recording.Spares, spare.Name)
	}
	lastSample := topology.SampleCount - 1
	for _, service := range topology.Services {
		for _, slot := range service.Slots {
			if slot.IsMember(lastSample) {
				recording.AddMember(rollout.Member{Name: slot.Name, Service: service.Name, Zone: topology.Zones[slot.Zone].Name})
			}
		}
		for _, failure := range service.Failures {
			if failure.LastSample == lastSample {
				recording.IsDown[service.Slots[failure.Slot].Name] = true
			}
		}
	}
	return recording
}
