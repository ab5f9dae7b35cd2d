package explain

import (
	"cmp"
	"context"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal"
)

const maxAffectedServiceCount = 200

// Playback shows one service over time in a verdict's control and candidate run.
type Playback struct {
	Service  string        `json:"service"`
	Duration spec.Duration `json:"duration"`
	// SpanLength is the period of the values in a ServiceHistory.
	SpanLength spec.Duration  `json:"span_length"`
	Control    ServiceHistory `json:"control"`
	Candidate  ServiceHistory `json:"candidate"`

	// The remaining fields describe the whole fleet, as in Explanation.
	FirstDivergence *Divergence `json:"first_divergence"`
	Timeline        []Action    `json:"timeline"`
	// AffectedServices lists the first of AffectedServiceCount services, by descending increase of the error rate.
	AffectedServices     []AffectedService `json:"affected_services"`
	AffectedServiceCount int               `json:"affected_service_count"`
	// HasMachines is true for a fleet with shared machines.
	HasMachines bool `json:"has_machines,omitempty"`
}

// AffectedService is a service whose activity or errors the change alters. Its error rates are over the whole window.
type AffectedService struct {
	Service            string     `json:"service"`
	ControlErrorRate   spec.Ratio `json:"control_error_rate"`
	CandidateErrorRate spec.Ratio `json:"candidate_error_rate"`
}

// BuildPlayback executes the subject's runs again and verifies their digests. An empty
// serviceName selects the service of the first violation, or else a changed one.
func (s *Subject) BuildPlayback(ctx context.Context, executor rehearsal.Executor, serviceName string) (*Playback, error) {
	serviceName = cmp.Or(serviceName, s.selectDefaultService())
	service, err := s.findService(serviceName)
	if err != nil {
		return nil, err
	}
	runs, err := s.executeRuns(ctx, executor)
	if err != nil {
		return nil, err
	}
	playback := &Playback{
		Service: serviceName, Duration: s.Fleet.Snapshot.Duration(), SpanLength: spanLength,
		Control: s.buildHistory(runs.Control, service), Candidate: s.buildHistory(runs.Candidate, service),
		Timeline: []Action{}, AffectedServices: []AffectedService{}, HasMachines: s.Fleet.Snapshot.HasMachines(),
	}
	for _, event := range s.buildTimeline(runs) {
		playback.Timeline = append(playback.Timeline, newAction(event))
	}
	s.addAffectedServices(playback, runs)
	return playback, nil
}

func (s *Subject) findService(name string) (int, error) {
	service, found := s.Fleet.Snapshot.FindService(name)
	if !found {
		return 0, spec.Errorf("", 0, "the fleet has no service %q%s", name, spec.SuggestName(name, s.Fleet.Snapshot.ServiceNames()))
	}
	return service, nil
}

func (s *Subject) selectDefaultService() (name string) {
	for _, violation := range s.Verdict.Violations {
		if violation.Service != "" {
			return violation.Service
		}
	}
	mostHostTicks := int64(-1)
	for service, candidate := range s.Fleet.Snapshot.ServiceNames() {
		if hostTicks := s.Fleet.Prepared.GetRecordedSpans(service)[0].HostTicks; hostTicks > mostHostTicks && s.Change.TargetsService(candidate) {
			name, mostHostTicks = candidate, hostTicks
		}
	}
	return name
}

func (s *Subject) addAffectedServices(playback *Playback, runs Runs) {
	affected := playback.AffectedServices
	for difference := range s.listDifferences(runs) {
		if divergence := s.findDivergence(difference); divergence != nil {
			playback.FirstDivergence = selectEarlier(playback.FirstDivergence, divergence)
			affected = append(affected, AffectedService{
				difference.name, computeErrorRate(difference.control.Spans...), computeErrorRate(difference.candidate.Spans...),
			})
		}
	}
	slices.SortStableFunc(affected, func(a, b AffectedService) int {
		return cmp.Compare(b.CandidateErrorRate-b.ControlErrorRate, a.CandidateErrorRate-a.ControlErrorRate)
	})
	playback.AffectedServices, playback.AffectedServiceCount = affected[:min(len(affected), maxAffectedServiceCount)], len(affected)
}
