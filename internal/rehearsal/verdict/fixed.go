package verdict

import (
	"encoding/json"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// A verdict records which services its change fixes. Once a rollout has completed it, their config is a reference for later changes.

const (
	// maxFixedCount keeps a verdict small. A change that fixes more services counts as a fix of all its services.
	maxFixedCount = 100
	// FirstIntervalVersion is the first model version whose verdicts have an Estimate and AssessmentPart.FixedServices.
	FirstIntervalVersion = 7
)

// listFixedServices returns the changed services with a check, of their own or of a callee, that a deployed scenario improves
// by more than its margin, after the platform as "" if the change edits it and improves any check. A lower cost does not count, or each cut of the size would be the reference of the next.
func (e *Evaluation) listFixedServices() (names []string) {
	if e.run.Mode != spec.ModeDeployed || !e.needsAssessment() {
		return nil
	}
	// An envelope would hide the benefit of the modelled edits beside it.
	source := e.trials[0]
	if len(e.stepTrials) > 0 && !e.stepTrials[0].hasReference() {
		source = e.stepTrials[0]
	}
	isImproved := map[int]bool{}
	for _, current := range source.test.estimates {
		isConsistent := !slices.ContainsFunc(current.measurements, func(m Measurement) bool { return m.ComputeScore() >= -spec.One })
		if current.Check != CheckCost && (isConsistent || current.getBound(clearingErrorCount) < -spec.One) {
			isImproved[current.Service] = true
		}
	}
	if len(isImproved) > 0 && e.editsPlatform() {
		names = append(names, "")
	}
	for index := 0; len(isImproved) > 0 && index < len(e.effects.Services); index++ {
		service := e.effects.Services[index].Service
		calls := listOutgoingCalls(e.prepared.Snapshot.Calls, service)
		if isImproved[service] || slices.ContainsFunc(calls, func(call snapshot.Call) bool { return isImproved[call.Callee] }) {
			names = append(names, e.getServiceName(service))
		}
	}
	return names
}

func setFixedServices(p *AssessmentPart, names []string) {
	p.FixedServices, p.FixedCount = truncate(names, maxFixedCount), len(names)
}

// FixedSet holds the services that a change fixes.
type FixedSet struct {
	names []string
	isAll bool
}

// Add adds the services that a verdict in its canonical JSON calls fixed. A verdict of an earlier model version does not say,
// and adds all: a service's last config from before the upgrade then stands in for its latest fix.
func (s *FixedSet) Add(encoded []byte) {
	var decoded struct {
		ModelVersion int `json:"model_version"`
		Assessment   struct {
			FixedServices []string `json:"fixed_services"`
			FixedCount    int      `json:"fixed_count"`
		} `json:"assessment"`
	}
	_ = json.Unmarshal(encoded, &decoded) // An unreadable verdict has model version 0.
	part := &decoded.Assessment
	s.isAll = s.isAll || decoded.ModelVersion < FirstIntervalVersion || part.FixedCount > len(part.FixedServices)
	s.names = slices.Compact(slices.Sorted(slices.Values(append(s.names, part.FixedServices...))))
}

// Contains reports whether the change fixes a service that it edits. The platform, which is "", counts only if it is listed.
func (s *FixedSet) Contains(service string) bool {
	_, isListed := slices.BinarySearch(s.names, service)
	return s.isAll && service != "" || isListed
}
