package outcome

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// Effect is what twin predicted that a rollout does to one service.
type Effect struct {
	// CPUCost is the expected factor on the CPU of a request, and MaxCPUCost the largest that the rehearsal and the stages allowed.
	CPUCost, MaxCPUCost float64
	// Autoscaler is the config after the rollout. Replicas is 0 unless the rollout changes that.
	Autoscaler spec.AutoscalerConfig
	Replicas   int
	// AcceptedErrorRate and AcceptsRestarts follow from the change's `accept`.
	AcceptedErrorRate float64
	AcceptsRestarts   bool
}

// EffectInput describes a completed rollout in one service.
type EffectInput struct {
	// Fleet has the config before Change, and Inferred the service's defaults in it.
	Fleet    *snapshot.Fleet
	Inferred spec.Inferred
	Change   *spec.Change
	Service  string
	// MeasuredCPUCost is what the stages have measured of the opaque keys, or 0. Tolerance is the policy's envelope.
	MeasuredCPUCost spec.Ratio
	Tolerance       spec.Envelope
}

// ComputeEffect weights the edit of each zone by its hosts. It returns the effect of no change for a service that the fleet lacks.
func ComputeEffect(input EffectInput) (Effect, error) {
	fleet, change, name := input.Fleet, input.Change, input.Service
	serviceIndex, isRecorded := fleet.FindService(name)
	if !isRecorded {
		return Effect{CPUCost: 1, MaxCPUCost: 1}, nil
	}
	resolveConfigs := func(zone string) (before, after spec.Config, err error) {
		current, edit := slices.Clip(fleet.ListZoneEdits(name, zone)), change.GetEdit(name, zone)
		edit.Envelope = spec.Envelope{}
		before, beforeError := fleet.Config.Resolve(name, input.Inferred, current...)
		after, err = fleet.Config.Resolve(name, input.Inferred, append(current, edit)...)
		return before, after, cmp.Or(beforeError, err)
	}
	before, after, err := resolveConfigs("")
	effect := Effect{Autoscaler: after.Autoscaler}
	if after.Replicas != before.Replicas || after.Autoscaler.Enabled != before.Autoscaler.Enabled {
		effect.Replicas = after.Replicas
	}
	slots, hostCounts := fleet.Services[serviceIndex].Slots, map[string]int{}
	zones := change.ListZones(name)
	for _, slot := range slots {
		if zone := fleet.Zones[slot.Zone].Name; slices.Contains(zones, zone) {
			hostCounts[zone]++
		} else {
			hostCounts[""]++
		}
	}
	for _, zone := range append(zones, "") {
		before, after, zoneError := resolveConfigs(zone)
		expected, allowed := spec.One, input.Tolerance.CPUCost
		if edit := change.GetEdit(name, zone); slices.ContainsFunc(edit.ListKeys(), fleet.Config.IsOpaque) {
			expected, allowed = cmp.Or(input.MeasuredCPUCost, spec.One), edit.Envelope.CPUCost*cmp.Or(change.GetTolerance(name, input.Tolerance).CPUCost, spec.One)/spec.One
		}
		modelled := divide(after.CPUCost.Float64(), before.CPUCost.Float64()) * float64(hostCounts[zone]) / float64(len(slots))
		effect.CPUCost, effect.MaxCPUCost = effect.CPUCost+modelled*expected.Float64(), effect.MaxCPUCost+modelled*max(allowed, expected).Float64()
		err = cmp.Or(err, zoneError)
	}
	// A saving that fails to appear is a wrong prediction, and no harm.
	effect.MaxCPUCost = max(1, effect.MaxCPUCost)
	effect.addAcceptances(change.Accept, name)
	return effect, err
}

func (e *Effect) addAcceptances(acceptances []spec.Acceptance, service string) {
	for _, acceptance := range acceptances {
		switch {
		case acceptance.Service != service && acceptance.Service != "":
		case acceptance.Check == "churn":
			e.AcceptsRestarts = true
		case slices.Contains([]string{"failed_requests", "error_spike", "recovery"}, acceptance.Check):
			e.AcceptedErrorRate = max(e.AcceptedErrorRate, acceptance.UpTo.Float64())
		}
	}
}
