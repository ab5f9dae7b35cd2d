package search

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
)

const (
	// probePercent is the share of the time limit after which no probe runs, so that time remains for the findings.
	probePercent = 60
	// maxCandidatesPerDistance bounds the triggers in a loop's own service that are minimized, and those elsewhere.
	maxCandidatesPerDistance = 3
	// maxRehearsedFixCount bounds the fixes of one finding that meet the required scenarios.
	maxRehearsedFixCount = 3
)

// ScanOptions holds the input of a scan.
type ScanOptions struct {
	// Initial has the ID, the service and the state with which the scan starts. To continue an interrupted scan,
	// Initial and Checkpoint are the arguments of one of its calls of OnProgress.
	Initial    api.Scan
	Checkpoint ScanCheckpoint
	// Scenarios are those that a fix must pass.
	Scenarios []spec.Scenario
	// TimeLimit is 0 for DefaultScanTimeLimit.
	TimeLimit time.Duration
	// OnProgress receives each new version of the document, one at a time. The scan does not modify them afterwards.
	OnProgress func(api.Scan, ScanCheckpoint)
}

// ScanCheckpoint is the progress of a scan that its document lacks. It is JSON-serializable.
type ScanCheckpoint struct {
	// ProbedPrefixLength counts the services at the start of the plan that are all probed.
	ProbedPrefixLength int `json:"probed_prefix_length"`
	// Candidates is indexed by the service of the loop.
	Candidates map[string][]rankedCandidate `json:"candidates"`
	// FinishedServices lists the services whose findings are final.
	FinishedServices []string `json:"finished_services"`
}

type scan struct {
	Runner
	ScanOptions

	mutex    sync.Mutex
	document api.Scan
	// remedies is indexed by the service of the loop.
	remedies map[string][]remedy
}

type rankedCandidate struct {
	candidate
	// Distance is 0 if the fault is in the loop's own service, and otherwise 1.
	Distance int `json:"distance"`
}

// Scan searches the runner's snapshot for latent loops. An error is part of the document.
func Scan(ctx context.Context, runner Runner, options ScanOptions) api.Scan {
	s := &scan{Runner: runner, ScanOptions: options, document: options.Initial, remedies: map[string][]remedy{}}
	s.document.Findings = append([]api.Finding{}, s.document.Findings...)
	limit := cmp.Or(options.TimeLimit, DefaultScanTimeLimit)
	ctx, cancel := applyTimeLimit(ctx, s.document.SearchState, limit)
	defer cancel()
	probeContext, cancelProbes := context.WithDeadlineCause(ctx, s.document.StartedAt.Add(limit*probePercent/100), newTimeLimitError(limit))
	defer cancelProbes()
	err := s.probeServices(probeContext)
	if err == nil || probeContext.Err() != nil && s.document.ServiceCount > 0 {
		if err != nil {
			err = context.Cause(probeContext)
		}
		finishState(ctx, &s.document.SearchState, cmp.Or(s.examineCandidates(ctx), err))
	} else {
		finishState(probeContext, &s.document.SearchState, err)
	}
	return s.document
}

// updateDocument calls update with exclusive access to the scan, and reports the new document.
func (s *scan) updateDocument(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	s.document.ElapsedSeconds = time.Since(s.document.StartedAt).Seconds()
	s.OnProgress(s.document, s.Checkpoint)
}

func (s *scan) probeServices(ctx context.Context) error {
	if s.document.ServiceCount > 0 && s.Checkpoint.ProbedPrefixLength == s.document.ServiceCount {
		return nil
	}
	plan, err := s.RunTask(ctx, Task{Kind: taskPlanScan, Service: s.Initial.Service})
	if err != nil {
		return err
	}
	prefixLength, isProbed := &s.Checkpoint.ProbedPrefixLength, map[string]bool{}
	s.updateDocument(func() {
		s.document.ServiceCount, s.document.ProbedCount = len(plan.Services), *prefixLength
		s.addCandidates("", plan.Candidates)
	})
	return forEach(ctx, s.CountCores(), plan.Services[*prefixLength:], func(ctx context.Context, service string) error {
		result, err := s.RunTask(ctx, Task{Kind: taskProbe, Service: service})
		if err != nil {
			return err
		}
		s.updateDocument(func() {
			s.document.ProbedCount++
			s.addCandidates(service, result.Candidates)
			isProbed[service] = true
			for *prefixLength < len(plan.Services) && isProbed[plan.Services[*prefixLength]] {
				*prefixLength++
			}
		})
		return nil
	})
}

// compareCandidates is a total order, so the findings do not depend on the order in which tasks end. Harm counts in
// powers of four, because the triggers of one loop cause about the same.
func compareCandidates(a, b rankedCandidate) int {
	getMagnitude := func(c rankedCandidate) int { return math.Ilogb(c.HostHours) >> 1 }
	return cmp.Or(min(a.Probe.Level, 1)-min(b.Probe.Level, 1), getMagnitude(b)-getMagnitude(a), a.Distance-b.Distance,
		a.Probe.Level-b.Probe.Level, a.Probe.Trigger-b.Probe.Trigger, a.Probe.Target-b.Probe.Target)
}

func (s *scan) addCandidates(probedService string, candidates []candidate) {
	for _, current := range candidates {
		if s.Initial.Service != "" && !slices.Contains(current.Services, s.Initial.Service) {
			continue
		}
		service, ranked := current.Services[0], rankedCandidate{candidate: current}
		if service != probedService {
			ranked.Distance = 1
		}
		// Earlier checkpoints keep their map.
		updated := map[string][]rankedCandidate{}
		maps.Copy(updated, s.Checkpoint.Candidates)
		updated[service] = selectBestCandidates(append(slices.Clone(updated[service]), ranked))
		s.Checkpoint.Candidates = updated
	}
}

// selectBestCandidates sorts candidates, and returns the first distinct ones at each distance.
func selectBestCandidates(candidates []rankedCandidate) (best []rankedCandidate) {
	slices.SortFunc(candidates, compareCandidates)
	var counts [2]int
	for _, current := range slices.CompactFunc(candidates, func(a, b rankedCandidate) bool { return a.Probe == b.Probe }) {
		counts[current.Distance]++
		if counts[current.Distance] <= maxCandidatesPerDistance {
			best = append(best, current)
		}
	}
	return best
}

func (s *scan) examineCandidates(ctx context.Context) error {
	services := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Checkpoint.Candidates)), s.isFinished)
	slices.SortStableFunc(services, func(a, b string) int {
		return cmp.Compare(s.Checkpoint.Candidates[b][0].HostHours, s.Checkpoint.Candidates[a][0].HostHours)
	})
	if err := forEach(ctx, s.CountCores(), services, s.confirmLoop); err != nil {
		return err
	}
	return s.findFixes(ctx)
}

func (s *scan) isFinished(service string) bool {
	return slices.Contains(s.Checkpoint.FinishedServices, service)
}

// storeFinding adds or replaces the finding of a service. Earlier documents keep their slice.
func (s *scan) storeFinding(finding api.Finding) {
	findings := slices.DeleteFunc(slices.Clone(s.document.Findings), func(other api.Finding) bool { return other.Service == finding.Service })
	index, _ := slices.BinarySearchFunc(findings, finding, func(a, b api.Finding) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.Service, b.Service))
	})
	s.document.Findings = slices.Insert(findings, index, finding)
}

// confirmLoop stores the finding of a service, if one of its candidates reproduces.
func (s *scan) confirmLoop(ctx context.Context, service string) error {
	task := Task{Kind: taskMinimize}
	for _, current := range s.Checkpoint.Candidates[service] {
		task.Candidates = append(task.Candidates, current.candidate)
	}
	result, err := s.RunTask(ctx, task)
	if result.Finding != nil {
		s.updateDocument(func() {
			s.remedies[service] = result.Remedies
			// A continued scan keeps the fix that the finding has so far.
			if !slices.ContainsFunc(s.document.Findings, func(stored api.Finding) bool { return stored.Service == service }) {
				s.storeFinding(*result.Finding)
			}
		})
	}
	return err
}
