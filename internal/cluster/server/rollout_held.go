package server

import (
	"fmt"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// maxRepeatCount is how often a stage or a revert is at once rehearsed again after a change of heldValues. From then on only
// modelled keys count, because no other alters a verdict. The stage then waits between its rehearsals; see also repeatRevert.
const maxRepeatCount = 3

type hostKey struct{ service, host, key string }

// heldValues holds the values of a mix that come from the hosts' reports. They change without View.MixRevision.
type heldValues struct {
	// outdated has only keys with a modelled effect.
	drifted, outdated map[hostKey]rollout.Value
}

func (s *Server) readHeldValues(view *ledger.View, stage mix.Stage) heldValues {
	recording := s.getRecording()
	held := heldValues{drifted: s.addDrift(view, s.readDesiredConfigs(view)), outdated: map[hostKey]rollout.Value{}}
	for _, service := range recording.ListServices() {
		for _, host := range s.listOutdatedHosts(view, service, view.GetServiceConfig(service), stage) {
			for _, setting := range host.settings {
				if isModelledKey(&recording.Config, setting.Key) {
					held.outdated[hostKey{service, host.name, setting.Key}] = setting.Value
				}
			}
		}
	}
	return held
}

// listOutdatedServices returns the sorted services of h.outdated.
func (h heldValues) listOutdatedServices() (services []string) {
	for key := range h.outdated {
		services = append(services, key.service)
	}
	slices.Sort(services)
	return slices.Compact(services)
}

// describeChange names a value of h that verdicts with rehearsed do not cover, or returns "". They cover a host that has caught up,
// because a stage also passes with the desired values. repeatCount is the number of earlier verdicts that such a change has voided.
func (h heldValues) describeChange(fleet *spec.FleetConfig, rehearsed heldValues, repeatCount int) (description string) {
	for _, pair := range [][2]map[hostKey]rollout.Value{{h.drifted, rehearsed.drifted}, {rehearsed.drifted, h.drifted}, {h.outdated, rehearsed.outdated}} {
		for changed, value := range pair[0] {
			other, found := pair[1][changed]
			if (!found || other != value) && (repeatCount < maxRepeatCount || isModelledKey(fleet, changed.key)) {
				description = max(description, fmt.Sprintf("key %s of host %s changed during the last rehearsal", changed.key, changed.host))
			}
		}
	}
	return description
}

// describeHeldValueChange is heldValues.describeChange for the current values.
func (s *Server) describeHeldValueChange(stage mix.Stage, rehearsed heldValues, repeatCount int) (description string, err error) {
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		description = s.readHeldValues(view, stage).describeChange(&s.getRecording().Config, rehearsed, repeatCount)
		return nil
	})
	return description, err
}
