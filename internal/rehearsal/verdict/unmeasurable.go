package verdict

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// listUnmeasurableKeys returns the opaque keys whose envelope the live stages cannot enforce on the hosts that get the value.
func (e *Evaluation) listUnmeasurableKeys(recipientCounts map[opaqueValue]int) (unverified unverifiedList) {
	for index := range e.effects.Groups {
		group := &e.effects.Groups[index]
		for _, value := range e.listOpaqueValues(group) {
			hostCount := recipientCounts[value]
			if group.Edit.Envelope != e.run.Change.Envelope { // The stages compare the hosts of several services only with the widest envelope.
				hostCount = e.countServiceRecipients(group.Service, value)
			}
			if reason := e.describeUnmeasurable(group, hostCount); reason != "" && !e.run.Change.IsReturn(e.getServiceName(group.Service)) {
				unverified.addKeys(e.getServiceName(group.Service), []string{value.key}, reason)
			}
		}
	}
	return unverified
}

func (e *Evaluation) countServiceRecipients(service int, value opaqueValue) (hostCount int) {
	for index := range e.effects.Groups {
		if group := &e.effects.Groups[index]; group.Service == service && slices.Contains(e.listOpaqueValues(group), value) {
			hostCount += len(group.InitialSlots)
		}
	}
	return hostCount
}

// describeUnmeasurable returns "" if the stages can measure the group's envelope on hostCount hosts.
func (e *Evaluation) describeUnmeasurable(group *scenario.Effect, hostCount int) string {
	envelope, narrowest, change := group.Edit.Envelope, health.GetMinEnvelope(hostCount, e.effects.TargetHostCount), e.run.Change
	lacksCPU, lacksStartup := envelope.CPUCost < narrowest.CPUCost, envelope.StartupTime < narrowest.StartupTime
	if !lacksCPU && !lacksStartup {
		return ""
	}
	var remedies []string
	if lacksCPU && change.IsFitted(spec.FittedCPUCost) {
		remedies = append(remedies, describeCPUHeadroom(group.After, divide(int64(narrowest.CPUCost), int64(envelope.CPUCost))))
	}
	if lacksStartup && change.IsFitted(spec.FittedStartupTime) {
		remedies = append(remedies, "tolerate a slower start, with a longer repair.startup_grace, restart_overlaps or more hosts")
	}
	cause := fmt.Sprintf("the envelope is narrower than the stages can measure on %d hosts: cpu_cost %s, startup_time %s",
		hostCount, narrowest.CPUCost, narrowest.StartupTime)
	if len(remedies) > 0 {
		cause = lackOfHeadroom + cause
	} else {
		remedies = []string{"use at least that envelope, with more hosts if it then fails"}
	}
	return formatReason(cause, "a value that costs up to that much can complete its rollout; "+riskOverload, strings.Join(remedies, ", and "))
}

// describeCPUHeadroom returns the settings that give a service of the given config factor times its capacity.
func describeCPUHeadroom(config *spec.Config, factor spec.Ratio) string {
	scaleCount := func(hostCount int) int { return int((spec.Ratio(hostCount)*factor + spec.One - 1) / spec.One) }
	if !config.Autoscaler.Enabled {
		return fmt.Sprintf("first raise replicas from %d to %d", config.Replicas, scaleCount(config.Replicas))
	}
	const precision = spec.One / 100
	limits := &config.Autoscaler
	return fmt.Sprintf("first lower autoscaler.target_cpu to %s, and raise autoscaler.min_hosts to %d and autoscaler.max_hosts to %d",
		max(divide(int64(limits.TargetCPU), int64(factor))/precision*precision, precision), scaleCount(limits.MinHosts), scaleCount(limits.MaxHosts))
}
