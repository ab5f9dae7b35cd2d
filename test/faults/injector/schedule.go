package injector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/faults/history"
)

const (
	statusTimeout = 500 * time.Millisecond
	pollInterval  = 100 * time.Millisecond
)

// errNoProgress ends a schedule early: after a failed recovery, more faults could exceed the fault tolerance.
var errNoProgress = errors.New("the cluster made no progress")

// Schedule selects the faults of a run. The seed fixes the order of the plans and their durations.
// Targets also depend on which process leads or is busiest.
type Schedule struct {
	Seed uint64
	// Plans selects plans by name.
	Plans *regexp.Regexp
	// RoundCount is how often each selected plan runs at least. The roles run their plans concurrently,
	// in a new order for each round, and continue until all of them have finished the rounds.
	RoundCount int
	// ProgressTimeout bounds each recovery.
	ProgressTimeout time.Duration
	// Rehearse returns nil once a new rehearsal has its verdicts.
	Rehearse func(context.Context) error
	// RehearseHarmfulChange is Rehearse for a change whose task delegates runs. It submits at once.
	RehearseHarmfulChange func(context.Context) error
	// HaltFleet halts all rollouts, and resumes them 6 s later.
	HaltFleet func(context.Context) error
}

// scheduler runs the plans of one role, one at a time.
type scheduler struct {
	*Cluster
	schedule Schedule
	ctx      context.Context
	abort    context.CancelCauseFunc
	random   *rand.Rand
	role     pki.Role
	members  []*node
	plans    []plan
}

// InjectFaults runs a schedule, and returns once all faults are healed and the cluster has recovered.
// A failure of the cluster is recorded as a violation; an error is a failure of the injector.
func (c *Cluster) InjectFaults(ctx context.Context, schedule Schedule) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	var schedulers []*scheduler
	for index, role := range []pki.Role{pki.RoleServer, pki.RoleWorker, pki.RoleRelay, pki.RoleAgent} {
		plans := slices.DeleteFunc(c.listPlans(role), func(candidate plan) bool { return !schedule.Plans.MatchString(candidate.name) })
		if members := c.listNodes(role); len(plans) > 0 && len(members) > 0 {
			schedulers = append(schedulers, &scheduler{c, schedule, ctx, abort, rand.New(rand.NewPCG(schedule.Seed, uint64(index))), role, members, plans})
		}
	}
	if len(schedulers) == 0 {
		return fmt.Errorf("no fault plan matches %q", schedule.Plans)
	}
	var finishedCount atomic.Int64
	var group sync.WaitGroup
	for _, s := range schedulers {
		group.Go(func() {
			for index := 0; ctx.Err() == nil && int(finishedCount.Load()) < len(schedulers); index++ {
				s.runPlan(index)
				if index+1 == schedule.RoundCount*len(s.plans) {
					finishedCount.Add(1)
				}
			}
		})
	}
	group.Wait()
	schedulers[0].requireProgress("the recovery of all processes", c.WaitUntilReady)
	if err := context.Cause(ctx); !errors.Is(err, errNoProgress) {
		return err
	}
	return nil
}

func (s *scheduler) runPlan(index int) {
	if index%len(s.plans) == 0 {
		shuffleElements(s, s.plans)
	}
	s.plans[index%len(s.plans)].run(s)
	if s.role == pki.RoleServer {
		s.waitForServers()
	}
	if s.sleepBetween(200*time.Millisecond, 1500*time.Millisecond); s.isLivePushRole() {
		s.sleepBetween(0, 3*time.Second) // Rollouts advance only while all roles work.
	}
	s.abortOnError(s.restartExited(s.members...))
}

func (s *scheduler) abortOnError(err error) {
	if err != nil {
		s.abort(fmt.Errorf("inject a %s fault: %w", s.role, err))
	}
}

func drawElement[Element any](s *scheduler, elements ...Element) Element {
	return elements[s.random.IntN(len(elements))]
}

func shuffleElements[Element any](s *scheduler, elements []Element) {
	s.random.Shuffle(len(elements), func(a, b int) { elements[a], elements[b] = elements[b], elements[a] })
}

func (s *scheduler) sleepBetween(minimum, maximum time.Duration) {
	select {
	case <-s.ctx.Done():
	case <-time.After(minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)))):
	}
}

// holdFault sleeps for a time on either side of the failure detectors' timeouts, or of a permit's lifetime.
func (s *scheduler) holdFault() {
	if s.sleepBetween(100*time.Millisecond, 3500*time.Millisecond); s.isLivePushRole() {
		s.sleepBetween(0, 3500*time.Millisecond)
	}
}

func (s *scheduler) isLivePushRole() bool { return s.role == pki.RoleRelay || s.role == pki.RoleAgent }

// rankMembers returns the role's nodes in random order, but with the leader or the worker with the
// most tasks first, if the cluster reports one.
func (s *scheduler) rankMembers() []*node {
	nodes := slices.Clone(s.members)
	shuffleElements(s, nodes)
	ctx, cancel := context.WithTimeout(s.ctx, statusTimeout)
	defer cancel()
	status, _ := s.Client.GetStatus(ctx)
	firstAddress := status.Leader
	if s.role == pki.RoleWorker && len(status.Workers) > 0 {
		firstAddress = slices.MaxFunc(status.Workers, func(a, b api.Worker) int { return cmp.Compare(a.RunningTasks, b.RunningTasks) }).Address
	}
	if index := slices.IndexFunc(nodes, func(member *node) bool { return member.Address == firstAddress }); index > 0 {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	return nodes
}

// requireProgress repeats attempt until it succeeds. After the progress timeout it records a
// violation, ends the schedule and returns false.
func (s *scheduler) requireProgress(description string, attempt func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(s.ctx, s.schedule.ProgressTimeout)
	defer cancel()
	var lastError error
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		err := attempt(ctx)
		if err == nil {
			return true
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
	}
	if s.ctx.Err() == nil {
		s.recorder.AppendViolation(history.CheckProgress, "%s did not finish within %v: %v", description, s.schedule.ProgressTimeout, lastError)
		s.abort(errNoProgress)
	}
	return false
}

// waitForServers waits for the documented condition under which another disk may be lost: no replica
// waits for anything.
func (s *scheduler) waitForServers() bool {
	return s.requireProgress("the recovery of the servers", func(ctx context.Context) error {
		s.abortOnError(s.restartExited(s.members...))
		status, err := s.Client.GetStatus(ctx)
		if err == nil && (status.Leader == "" || slices.ContainsFunc(status.Replicas, isRecovering)) {
			err = fmt.Errorf("leader %q, replicas %+v", status.Leader, status.Replicas)
		}
		return err
	})
}

func isRecovering(replica api.Replica) bool {
	return replica.WaitingFor != "" || replica.State != "leader" && replica.State != "follower"
}
