package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kobaltline/twin/internal/base/wakeup"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// stageRequestTimeout ends the request of a stage that its driver has stopped repeating.
	stageRequestTimeout = 3 * time.Second
	// stageRetryDelay follows a rehearsal that ended without the verdicts, and doubles up to maxStageRetryDelay.
	stageRetryDelay    = time.Second
	maxStageRetryDelay = 5 * time.Minute
	// maxRepeatDelay is the longest wait after the hosts' reports have voided a rehearsal.
	maxRepeatDelay = 30 * time.Second
)

const invalidChangeAdvice = "; rehearse the change again and start it with --supersede, or revert the rollout"

var errStageWithdrawn = errors.New("the stage is no longer proposed")

// stageGate rehearses forward stages one at a time, in the order of their requests. Each stage changes the
// mix on which the others must pass, so without turns a slow rehearsal could be overtaken forever.
// It implements supervisor.StageGate.
type stageGate struct {
	*leaderState
	// turn is held from pinning a mix until the command that its verdicts admit has been decided.
	turn     *semaphore.Weighted
	requests chan struct{}

	queueMutex sync.Mutex
	queue      []*stageRequest
}

// stageRequest is a rollout's next stage. stageGate.queueMutex guards it.
type stageRequest struct {
	rolloutID string
	hosts     []rollout.Member
	departed  []string
	kind      rehearsalKind
	// catchUp is the rollout if it has ended, and otherwise nil.
	catchUp *rollout.Rollout
	// queuedAt is the time of the first request, repeatedAt that of the last, and servedAt that of its last turn.
	queuedAt, repeatedAt, servedAt time.Time
	// passed is set while the request holds the turn with verdicts. repeatCount counts those that the hosts' reports have voided.
	passed      *passedStage
	repeatCount int
	// obstacle says why the last attempt had no result. The next one is due at retryAt.
	obstacle   string
	retryAt    time.Time
	retryDelay time.Duration
	// isInvalid is true if the change does not fit the fleet, so that no further attempt can have a result.
	isInvalid bool
}

func newStageGate(l *leaderState) *stageGate {
	return &stageGate{leaderState: l, turn: semaphore.NewWeighted(1), requests: make(chan struct{}, 1)}
}

// SubmitStage implements supervisor.StageGate.
func (g *stageGate) SubmitStage(ctx context.Context, r *rollout.Rollout, proposal rollout.Proposal) (waitingFor string, err error) {
	isRehearsalDue := false
	err = g.ledger.ReadLocal(func(view *ledger.View) (err error) {
		if r.StageFailure != nil && !view.HasVersion3() {
			return ledger.ErrUpgradePending // Version 2 would count a recording's copy as a further recording.
		}
		isRehearsalDue, err = view.CheckStageFailure(r)
		return err
	})
	if !isRehearsalDue {
		return "", err
	}
	request, passed, waitingFor := g.repeatRequest(r, proposal)
	current, _ := g.readRequest(func(other *stageRequest) bool { return other == request })
	if current.isInvalid && !r.HasEnded() {
		return g.haltRollout(ctx, r, request, waitingFor+invalidChangeAdvice)
	}
	if passed == nil {
		return waitingFor, nil
	}
	change, err := g.describeHeldValueChange(passed.stage, passed.held, current.repeatCount)
	if err != nil {
		return "", err
	}
	if change != "" {
		g.updateQueue(func() {
			request.passed, request.repeatCount, request.obstacle = nil, request.repeatCount+1, ": "+change
			request.retryAt = time.Now().Add(min(time.Duration(request.repeatCount-maxRepeatCount)*stageRetryDelay, maxRepeatDelay))
		})
		return waitingFor + ": " + change, nil
	}
	err = g.ledger.AdvanceRollout(ctx, proposal, passed.RehearsedMix, getBuiltInReferences())
	g.updateQueue(func() {
		request.passed = nil
		// After a conflict the request stays first in line.
		if !errors.Is(err, ledger.ErrConflict) {
			request.repeatedAt = time.Time{}
		}
		if err == nil {
			g.logger.Info("stage started", "rollout", r.ID, "stage", proposal.ExpectedStage, "new_hosts", len(proposal.Hosts), "snapshot", passed.Snapshot,
				"wait_seconds", time.Since(request.queuedAt).Seconds(), "turn_seconds", time.Since(request.servedAt).Seconds())
		}
	})
	return "", err
}

// haltRollout halts r once its driver has recorded cause, which then stays until a resume.
func (g *stageGate) haltRollout(ctx context.Context, r *rollout.Rollout, request *stageRequest, cause string) (waitingFor string, err error) {
	if waitingFor = rollout.WaitingForOperator + cause; r.WaitingFor != waitingFor {
		return waitingFor, nil
	}
	err = g.ledger.SaveExplainedHalt(ctx, rollout.HaltRecord{ID: "gate-" + rand.Text(), Rollout: r.ID, CreatedBy: gateSubmitter}, cause)
	if err == nil {
		g.updateQueue(func() { request.repeatedAt = time.Time{} })
	}
	return "", err
}

func (g *stageGate) updateQueue(update func()) {
	g.queueMutex.Lock()
	defer g.queueMutex.Unlock()
	update()
	g.queue = slices.DeleteFunc(g.queue, (*stageRequest).isWithdrawn)
	wakeup.Send(g.requests)
}

func (r *stageRequest) isWithdrawn() bool { return time.Since(r.repeatedAt) > stageRequestTimeout }

// repeatRequest queues or renews the request of r. passed is not nil if proposal may be committed now.
func (g *stageGate) repeatRequest(r *rollout.Rollout, proposal rollout.Proposal) (request *stageRequest, passed *passedStage, waitingFor string) {
	kind := rehearsalOfStage
	if proposal.Action == rollout.ActionFinish {
		kind = rehearsalOfCompletion
	}
	hosts := slices.SortedFunc(slices.Values(proposal.Hosts), func(a, b rollout.Member) int { return cmp.Compare(a.Name, b.Name) })
	g.updateQueue(func() {
		index := slices.IndexFunc(g.queue, func(other *stageRequest) bool { return other.rolloutID == r.ID })
		if index < 0 {
			index, g.queue = len(g.queue), append(g.queue, &stageRequest{rolloutID: r.ID, queuedAt: time.Now()})
		}
		request = g.queue[index]
		request.hosts, request.departed, request.kind, request.repeatedAt = hosts, proposal.Departed, kind, time.Now()
		if r.HasEnded() {
			request.catchUp = r
		}
		if request.passed != nil && (kind != request.passed.kind || !slices.Equal(hosts, request.passed.stage.NewHosts)) {
			request.passed = nil
		}
		passed, waitingFor = request.passed, fmt.Sprintf("the rehearsal of stage %d%s", r.CountStages(), request.obstacle)
	})
	return request, passed, waitingFor
}

// readRequest returns a copy of the first request that isSelected accepts, and the request itself or nil.
func (g *stageGate) readRequest(isSelected func(*stageRequest) bool) (stageRequest, *stageRequest) {
	g.queueMutex.Lock()
	defer g.queueMutex.Unlock()
	for _, request := range g.queue {
		if !request.isWithdrawn() && isSelected(request) {
			return *request, request
		}
	}
	return stageRequest{}, nil
}

// run serves the requests until the term ends.
func (g *stageGate) run() {
	for g.turn.Acquire(g.term, 1) == nil {
		copied, request := g.readRequest(func(request *stageRequest) bool { return time.Now().After(request.retryAt) })
		if request != nil {
			g.serveRequest(request, mix.Stage{Rollout: copied.rolloutID, NewHosts: copied.hosts, DepartedHosts: copied.departed}, copied.kind)
		}
		g.turn.Release(1)
		if request == nil {
			g.waitForRequests()
		}
	}
}

func (g *stageGate) waitForRequests() {
	select {
	case <-g.term.Done():
	case <-g.requests:
	case <-time.After(stageRequestTimeout):
	}
}

// serveRequest rehearses a stage. If it passes, serveRequest returns once its driver has submitted or withdrawn it.
func (g *stageGate) serveRequest(request *stageRequest, stage mix.Stage, kind rehearsalKind) {
	readCurrent := func() (stageRequest, bool) {
		current, found := g.readRequest(func(other *stageRequest) bool { return other == request })
		return current, found != nil && g.term.Err() == nil
	}
	var catchUp *rollout.Rollout
	g.updateQueue(func() { request.servedAt, catchUp = time.Now(), request.catchUp })
	var passed *passedStage
	var err error
	if catchUp != nil {
		err = g.rehearseCatchUp(catchUp, stage.NewHosts)
	} else {
		passed, err = g.rehearseStage(stage, kind, func() bool {
			_, isRequested := readCurrent()
			return isRequested
		})
	}
	g.updateQueue(func() {
		request.passed, request.obstacle = passed, ""
		_, request.isInvalid = errors.AsType[*spec.InputError](err)
		switch {
		case err != nil && !errors.Is(err, ledger.ErrConflict):
			request.retryDelay = min(max(2*request.retryDelay, stageRetryDelay), maxStageRetryDelay)
			request.obstacle, request.retryAt = ": "+err.Error(), time.Now().Add(request.retryDelay)
		case err == nil && passed == nil:
			request.repeatedAt = time.Time{}
		}
	})
	for current, isRequested := readCurrent(); isRequested && current.passed != nil; current, isRequested = readCurrent() {
		g.waitForRequests()
	}
}

// rehearsalKind says why a rollout under way is rehearsed.
type rehearsalKind int

const (
	rehearsalOfStage rehearsalKind = iota
	rehearsalOfCompletion
	rehearsalAfterRevert
)

// passedStage is a stage with the mix and the hosts' values on which it has passed.
type passedStage struct {
	ledger.RehearsedMix
	stage mix.Stage
	held  heldValues
	kind  rehearsalKind
}

// rehearseStage gets the verdicts of a rollout's change on each variant of a mix. It returns the stage if that may start,
// and otherwise records the first failure, or the pass, in the ledger. It gives up once isNeeded returns false.
func (g *stageGate) rehearseStage(stage mix.Stage, kind rehearsalKind, isNeeded func() bool) (*passedStage, error) {
	r, needed, err := g.describeStageRehearsal(stage.Rollout)
	if err = cmp.Or(err, g.requireRecording(g.term)); err != nil {
		return nil, err
	}
	recording, err := g.topologies.getTopology(g.term, g.getRecording().ID)
	if err != nil {
		return nil, err
	}
	var variants []mix.Stage
	var held heldValues
	verdict := ledger.MixVerdict{Rollout: r.ID, BuiltIn: getBuiltInReferences(), IsRecheck: kind == rehearsalAfterRevert}
	err = g.readLedger(g.term, func(view *ledger.View) error {
		held = g.readHeldValues(view, stage)
		variants, verdict.MixRevision = g.listVariants(view, stage, held, kind == rehearsalOfCompletion), view.MixRevision()
		if exact := stage; kind != rehearsalOfCompletion && mix.HasUnlistedTarget(&recording.Fleet, view.ScanLayers(), stage) {
			exact.HasExactHosts = true
			variants = slices.Insert(variants, 0, exact)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	hasPassed := true
	for index := 0; index < len(variants) && hasPassed; index++ {
		next := verdict
		if hasPassed, err = g.rehearseMix(r, variants[index], needed, &next, isNeeded); err != nil {
			return nil, err
		}
		if index == 0 || !hasPassed {
			verdict = next
		}
	}
	checkEarlierFailure := func(view *ledger.View) error {
		_, err := view.CheckStageFailure(r)
		return err
	}
	if hasPassed && !verdict.IsRecheck {
		if err := g.ledger.ReadLocal(checkEarlierFailure); err == nil {
			return &passedStage{verdict.RehearsedMix, stage, held, kind}, nil
		} else if !errors.Is(err, ledger.ErrGateRefused) {
			return nil, err
		}
	}
	return nil, g.callLedger(g.term, func(ctx context.Context) error { return g.ledger.RecordMixVerdict(ctx, verdict) })
}

// rehearseMix gets the verdicts of r's change on one mix, and names them in verdict.
func (g *stageGate) rehearseMix(r *rollout.Rollout, stage mix.Stage, needed gateRehearsal, verdict *ledger.MixVerdict, isNeeded func() bool) (hasPassed bool, err error) {
	pinned, err := g.pinMix(g.term, stage)
	if err != nil {
		return false, err
	}
	needed.snapshotID = pinned.ID
	rehearsals, err := g.submitGateRehearsal(g.term, needed)
	if err != nil {
		return false, err
	}
	verdict.Snapshot, verdict.Rehearsal = pinned.ID, strings.Join(rehearsals, "")
	return g.waitForVerdicts(r, *verdict, isNeeded)
}

func (g *stageGate) describeStageRehearsal(rolloutID string) (r *rollout.Rollout, needed gateRehearsal, err error) {
	needed = gateRehearsal{submitter: gateSubmitter, attempt: rand.Text()}
	err = g.ledger.ReadLocal(func(view *ledger.View) (err error) {
		r, err = view.FindRollout(rolloutID)
		if err != nil {
			return err
		}
		record, err := readRehearsal(view, r.Rehearsal)
		if err == nil {
			needed.change, err = record.decodeChange()
		}
		if err == nil {
			// An older release may have computed another digest, and the ledger looks for verdicts under that.
			needed.change = needed.change.WithDigest(r.ChangeDigest)
		}
		return err
	})
	return r, needed, err
}

// waitForVerdicts returns once all required verdicts pass or one fails. It returns an error if the rehearsal ends otherwise.
func (g *stageGate) waitForVerdicts(r *rollout.Rollout, verdict ledger.MixVerdict, isNeeded func() bool) (hasPassed bool, err error) {
	for isNeeded() {
		ctx, cancel := context.WithTimeout(g.term, time.Second)
		g.waitForRehearsal(ctx, verdict.Rehearsal, maxScenarioCount)
		hasEnded, hasFailed := ctx.Err() == nil, false
		cancel()
		err := g.readLedger(g.term, func(view *ledger.View) error {
			policy, err := g.readPolicy(view)
			saved := view.GetVerdicts(r.ChangeDigest, verdict.Snapshot)
			hasFailed = slices.ContainsFunc(policy.required, func(required encodedScenario) bool {
				return saved[required.Digest].Result == ledger.ResultFail
			})
			if err != nil || hasFailed || !hasEnded {
				return err
			}
			return view.CheckRequiredVerdicts(r.ChangeDigest, verdict.Snapshot, verdict.BuiltIn)
		})
		if err != nil || hasFailed || hasEnded {
			return err == nil && !hasFailed, err
		}
	}
	return false, errStageWithdrawn
}

// recheckRollouts rehearses, after a revert, the current mix for each rollout that passed on the earlier one.
// It takes no turn, because it changes no host.
func (g *stageGate) recheckRollouts() {
	for delay := stageRetryDelay; ; {
		select {
		case <-g.term.Done():
			return
		case <-time.After(delay):
		}
		var due []rollout.Rollout
		hasVersion3 := false
		err := g.ledger.ReadLocal(func(view *ledger.View) error {
			hasVersion3 = view.HasVersion3()
			due = slices.DeleteFunc(view.ListOpenRollouts(), func(r rollout.Rollout) bool {
				return r.RecheckRevision == 0 || r.IsReversing || len(view.ListStoppingHalts(&r)) > 0
			})
			return nil
		})
		for _, r := range due {
			_, recheckError := g.rehearseStage(mix.Stage{Rollout: r.ID}, rehearsalAfterRevert, func() bool { return g.term.Err() == nil })
			if _, isInvalid := errors.AsType[*spec.InputError](recheckError); isInvalid && hasVersion3 {
				verdict := ledger.MixVerdict{Rollout: r.ID, IsRecheck: true, InputError: recheckError.Error() + invalidChangeAdvice}
				verdict.MixRevision = r.RecheckRevision
				recheckError = g.callLedger(g.term, func(ctx context.Context) error { return g.ledger.RecordMixVerdict(ctx, verdict) })
			}
			if recheckError != nil && g.term.Err() == nil && !errors.Is(recheckError, ledger.ErrConflict) {
				g.logger.Warn("cannot rehearse the mix after a revert", "rollout", r.ID, "error", recheckError)
				err = recheckError
			}
		}
		delay = min(2*delay, maxStageRetryDelay)
		if err == nil {
			delay = stageRetryDelay
		}
	}
}
