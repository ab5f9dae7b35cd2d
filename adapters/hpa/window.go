package main

import (
	"encoding/binary"
	"fmt"

	"github.com/kobaltline/twin/controller"
)

// clampHosts applies the host limits. MinHosts takes precedence over MaxHosts.
func clampHosts(settings *controller.AutoscalerSettings, hostCount int) int {
	return max(min(hostCount, settings.MaxHosts), settings.MinHosts)
}

// requestHosts adds the action that changes the service's host count to desiredCount, within its limits.
func requestHosts(input *controller.AutoscalerInput, desiredCount int, decision *controller.Decision) {
	difference := clampHosts(&input.Settings, desiredCount) - input.Observation.Total()
	switch {
	case difference > 0:
		decision.Actions = append(decision.Actions, controller.Action{Kind: controller.ScaleUp, Count: difference})
	case difference < 0:
		decision.Actions = append(decision.Actions, controller.Action{Kind: controller.ScaleDown, Count: -difference})
	}
}

// agedCount is a host count with the time since it was computed. A state is a list of them.
type agedCount struct {
	HostCount int
	Age       controller.Millis
}

const agedCountBytes = 8

// appendTo appends the count to a state.
func (c agedCount) appendTo(state []byte) []byte {
	state = binary.LittleEndian.AppendUint32(state, uint32(c.HostCount))
	return binary.LittleEndian.AppendUint32(state, uint32(c.Age))
}

// decodeState returns the counts of the previous poll, with their ages at this one.
func decodeState(input *controller.AutoscalerInput) ([]agedCount, error) {
	if input.Seed != 0 && input.Now > max(input.Settings.Period, controller.MinPeriod) {
		return nil, fmt.Errorf("now is %d ms: this controller needs `polling: true` in fleet.yaml", input.Now)
	}
	var counts []agedCount
	for state := input.State; len(state) >= agedCountBytes; state = state[agedCountBytes:] {
		counts = append(counts, agedCount{
			HostCount: int(binary.LittleEndian.Uint32(state)),
			Age:       int64(binary.LittleEndian.Uint32(state[4:])) + input.Now,
		})
	}
	return counts, nil
}
