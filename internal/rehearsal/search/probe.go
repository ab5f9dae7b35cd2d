package search

import (
	"context"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

const (
	minRecordingDuration = spec.Hour
	// A loop must recur in one of confirmingReplicateCount further replicates.
	confirmingReplicateCount = 3
	maxParticipantCount      = 10
)

// candidate is a loop that one probe started.
type candidate struct {
	Probe probe `json:"probe"`
	// Services starts with the loop's service.
	Services []string `json:"services"`
	// HostHours is loop.ownHostHours, which the scope of a run does not limit.
	HostHours float64 `json:"host_hours"`
}

func (s *simulator) listAllServices() []int {
	services := make([]int, len(s.Snapshot.Services))
	for index := range services {
		services[index] = index
	}
	return services
}

// observeScenario executes one replicate of a scenario, with change deployed unless that is nil.
func (s *simulator) observeScenario(ctx context.Context, source *spec.Scenario, change *spec.Change, replicate int) (*observation, error) {
	request, err := s.PlanCandidate(change, source)
	if err != nil {
		return nil, err
	}
	run := scenario.DeriveReplicate(request.RunSpec, replicate, source.Vary, s.Snapshot.Duration())
	observed := &observation{simulator: s, harmByService: map[int]*serviceHarm{}}
	observed.result, err = s.executor.ExecuteProbe(ctx, s.Fleet, run, s.scope)
	if err != nil || len(run.Faults) == 0 {
		return observed, err
	}
	observed.faultEnd = run.Faults[0].At + run.Faults[0].Duration
	for _, bootOutage := range run.Faults[1:] {
		observed.bootOutageEnd, observed.restartedService = bootOutage.At+bootOutage.Duration+settlingTime, run.Faults[0].Services[0]
	}
	run.Change, run.Faults = nil, nil
	observed.baseline, err = s.executor.ExecuteProbe(ctx, s.Fleet, run, s.scope)
	return observed, err
}

func (s *simulator) executeProbe(ctx context.Context, p probe) (candidates []candidate, err error) {
	source, applies := s.buildScenario(p)
	if !applies {
		return nil, nil
	}
	observed, err := s.observeScenario(ctx, &source, nil, 0)
	if err != nil {
		return nil, err
	}
	for _, found := range observed.listLoops() {
		candidates = append(candidates, candidate{p, s.listNames(s.listParticipants(&found)), found.ownHostHours})
	}
	return candidates, nil
}

// listParticipants adds to those of a loop the callers that multiply their calls: by retries, or with cold caches.
func (s *simulator) listParticipants(found *loop) []int {
	participants := slices.Clone(found.participants)
	hasRetries, hasLoad := slices.Contains(found.reasons, model.ReasonRetries), slices.Contains(found.reasons, model.ReasonCallerLoad)
	if hasRetries || hasLoad {
		for _, caller := range s.listCallers(found.service) {
			config := s.describeService(caller, nil).Config
			amplifiesLoad := config.MaxRetries > 0 && config.RetryBudget > safeRetryBudget || config.ColdCallFactor > maxHarmlessColdCallFactor
			if amplifiesLoad && !slices.Contains(participants, caller) {
				participants = append(participants, caller)
			}
		}
	}
	return truncate(participants, maxParticipantCount)
}

// CheckScanInput returns a *spec.InputError unless fleet can be scanned for the loops of service, which may be empty.
func CheckScanInput(fleet *snapshot.Fleet, service string) error {
	if duration := fleet.Duration(); duration < minRecordingDuration {
		return spec.Errorf("", 0, "the recording lasts %s, and a scan needs at least %s", duration, minRecordingDuration)
	}
	if _, found := fleet.FindService(service); !found && service != "" {
		return spec.Errorf("", 0, "the fleet has no service %.80q%s", service, spec.SuggestName(fmt.Sprintf("%.80s", service), fleet.ServiceNames()))
	}
	return nil
}

// planScan returns the loops that need no fault, and the services to probe: all, or name and its neighbors. Those with
// the most settings that a remedy would replace come first, in case the time limit ends the scan.
func (s *simulator) planScan(ctx context.Context, name string) (Result, error) {
	if err := CheckScanInput(&s.Snapshot.Fleet, name); err != nil {
		return Result{}, err
	}
	services, ranks := s.listAllServices(), map[int]int{}
	if name != "" {
		service := s.getIndex(name)
		services, ranks[service] = sortUnique([]int{service}, s.listCallees(service), s.listCallers(service)), len(rules)+1
	}
	for _, service := range services {
		subject := s.describeService(service, nil)
		for _, current := range rules {
			if current.needsUnusualConfig && current.propose(subject, current.strengths[0]) != nil {
				ranks[service]++
			}
		}
	}
	slices.SortStableFunc(services, func(a, b int) int { return ranks[b] - ranks[a] })
	candidates, err := s.executeProbe(ctx, probe{})
	return Result{Services: s.listNames(services), Candidates: candidates}, err
}

func (s *simulator) probeService(ctx context.Context, service int) (result Result, err error) {
	scoped := s.limitScope(service)
	for index := range triggers {
		for _, level := range triggers[index].listProbedLevels() {
			candidates, err := scoped.executeProbe(ctx, probe{service, index, level})
			if err != nil {
				return result, err
			}
			result.Candidates = append(result.Candidates, candidates...)
		}
	}
	return result, nil
}
