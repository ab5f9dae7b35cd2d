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
	"github.com/kobaltline/twin/internal/fleet/spec"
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
	// Initial has the ID, the service and the state with which the scan starts.
	Initial api.Scan
	// Scenarios are those that a fix must pass.
	Scenarios []spec.Scenario
	// TimeLimit is 0 for DefaultScanTimeLimit.
	TimeLimit time.Duration
	// OnProgress receives each new version of the document, one at a time.
	OnProgress func(api.Scan)
}

type scan struct {
	Runner
	ScanOptions

	mutex    sync.Mutex
	document api.Scan
	// candidates and remedies are indexed by the service of the loop.
	candidates map[string][]rankedCandidate
	remedies   map[string][]remedy
}

type rankedCandidate struct {
	candidate
	// distance is 0 if the fault is in the loop's own service, and otherwise 1.
	distance int
}

// Scan searches the runner's snapshot for latent loops. An error is part of the document.
func Scan(ctx context.Context, runner Runner, options ScanOptions) api.Scan {
	s := &scan{Runner: runner, ScanOptions: options, document: options.Initial, candidates: map[string][]rankedCandidate{}, remedies: map[string][]remedy{}}
	s.document.Findings = []api.Finding{}
	limit := cmp.Or(options.TimeLimit, DefaultScanTimeLimit)
	ctx, cancel := context.WithTimeoutCause(ctx, limit, newTimeLimitError(limit))
	defer cancel()
	probeContext, cancelProbes := context.WithTimeout(ctx, limit*probePercent/100)
	defer cancelProbes()
	err := s.probeServices(probeContext)
	if err == nil {
		err = s.examineCandidates(ctx)
	} else if probeContext.Err() != nil {
		err = cmp.Or(s.examineCandidates(ctx), newTimeLimitError(limit))
	}
	finishState(ctx, &s.document.SearchState, err)
	return s.document
}

// updateDocument calls update with exclusive access to the scan, and reports the new document.
func (s *scan) updateDocument(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	s.document.ElapsedSeconds = time.Since(s.document.StartedAt).Seconds()
	s.OnProgress(s.document)
}

func (s *scan) probeServices(ctx context.Context) error {
	plan, err := s.RunTask(ctx, Task{Kind: taskPlanScan, Service: s.Initial.Service})
	if err != nil {
		return err
	}
	s.updateDocument(func() {
		s.document.ServiceCount = len(plan.Services)
		s.addCandidates("", plan.Candidates)
	})
	return forEach(ctx, s.CoreCount, plan.Services, func(ctx context.Context, service string) error {
		result, err := s.RunTask(ctx, Task{Kind: taskProbe, Service: service})
		if err == nil {
			s.updateDocument(func() {
				s.document.ProbedCount++
				s.addCandidates(service, result.Candidates)
			})
		}
		return err
	})
}

// compareCandidates is a total order, so the findings do not depend on the order in which tasks end. Harm counts in
// powers of four, because the triggers of one loop cause about the same.
func compareCandidates(a, b rankedCandidate) int {
	getMagnitude := func(c rankedCandidate) int { return math.Ilogb(c.HostHours) >> 1 }
	return cmp.Or(min(a.Probe.Level, 1)-min(b.Probe.Level, 1), getMagnitude(b)-getMagnitude(a), a.distance-b.distance,
		a.Probe.Level-b.Probe.Level, a.Probe.Trigger-b.Probe.Trigger, a.Probe.Target-b.Probe.Target)
}

func (s *scan) addCandidates(probedService string, candidates []candidate) {
	for _, current := range candidates {
		if s.Initial.Service != "" && !slices.Contains(current.Services, s.Initial.Service) {
			continue
		}
		service, ranked := current.Services[0], rankedCandidate{candidate: current}
		if service != probedService {
			ranked.distance = 1
		}
		kept := append(s.candidates[service], ranked)
		slices.SortFunc(kept, compareCandidates)
		var counts [2]int
		s.candidates[service] = nil
		for _, other := range kept {
			counts[other.distance]++
			if counts[other.distance] <= maxCandidatesPerDistance {
				s.candidates[service] = append(s.candidates[service], other)
			}
		}
	}
}

func (s *scan) examineCandidates(ctx context.Context) error {
	services := slices.Sorted(maps.Keys(s.candidates))
	slices.SortStableFunc(services, func(a, b string) int { return cmp.Compare(s.candidates[b][0].HostHours, s.candidates[a][0].HostHours) })
	if err := forEach(ctx, s.CoreCount, services, s.confirmLoop); err != nil {
		return err
	}
	return s.findFixes(ctx)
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
	for _, current := range s.candidates[service] {
		task.Candidates = append(task.Candidates, current.candidate)
	}
	result, err := s.RunTask(ctx, task)
	if result.Finding != nil {
		s.updateDocument(func() {
			s.storeFinding(*result.Finding)
			s.remedies[service] = result.Remedies
		})
	}
	return err
}
