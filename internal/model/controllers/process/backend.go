package process

import (
	"bytes"
	"math/bits"
	"runtime"
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/table"
	"github.com/kobaltline/twin/internal/sim"
)

// A transition is a value of the transition table: one of the kinds below, and then an encoded decision.
type transition []byte

const (
	// transitionComplete has the decision that the model receives.
	transitionComplete = iota
	// transitionIdle is a polling controller's fixed point: it has no action, and keeps the state.
	// Its wake conditions are not derived yet.
	transitionIdle
	// transitionSleeping is transitionIdle with its wake conditions, and is complete.
	transitionSleeping
)

func newTransition(kind byte, decision *controller.Decision) transition {
	return wire.AppendDecision([]byte{kind}, decision)
}

func (t transition) isFixedPoint() bool { return t[0] != transitionComplete }

func (t transition) lacksWake() bool { return t[0] == transitionIdle }

func (t transition) getReply() []byte { return t[1:] }

// backend holds the processes and the transition table of one program. All runs share it, whatever their snapshot.
type backend struct {
	*program
	deciders *pool
	verifier verifier
	// transitions also holds unverified entries. They are queued in verifier before they are stored,
	// so the Verify of every session that reads one covers it.
	transitions table.Table
}

func newBackend(program *program) *backend {
	b := &backend{program: program, deciders: newPool(program), verifier: verifier{pool: newPool(program)}}
	// A process with more cores runs more scenarios, and has more memory: the limit doubles at 2, 4 and 8 cores.
	b.transitions.GenerationBytes = table.DefaultGenerationBytes << min(bits.Len(uint(runtime.GOMAXPROCS(0)))-1, 3)
	return b
}

func (b *backend) close() {
	b.deciders.close()
	b.verifier.pool.close()
}

func (b *backend) findReply(request []byte) ([]byte, bool) {
	stored, isStored := b.transitions.Get(request)
	if !isStored || transition(stored).lacksWake() {
		return nil, false
	}
	return transition(stored).getReply(), true
}

func (b *backend) answerCalls(session *Session, calls []*sim.Call) error {
	requests := make([][]byte, len(calls))
	for index, call := range calls {
		requests[index] = call.Request
	}
	transitions, err := b.getTransitions(session, requests)
	if err != nil {
		return err
	}
	if err := b.deriveWakes(session, requests, transitions); err != nil {
		return err
	}
	for index, call := range calls {
		call.Reply = transitions[index].getReply()
	}
	return b.verifier.verifyBacklog(session)
}

// getTransitions returns one transition per request. A process decides each distinct input that the table lacks.
func (b *backend) getTransitions(session *Session, requests [][]byte) ([]transition, error) {
	transitions := make([]transition, len(requests))
	var missing [][]byte
	for index, request := range requests {
		stored, isStored := b.transitions.Get(request)
		transitions[index] = stored
		if !isStored {
			missing = append(missing, request)
		}
	}
	if len(missing) == 0 {
		return transitions, nil
	}
	slices.SortFunc(missing, bytes.Compare)
	missing = slices.CompactFunc(missing, bytes.Equal)
	decided, err := b.callProcess(session, missing)
	if err != nil {
		return nil, err
	}
	for index, request := range requests {
		if transitions[index] == nil {
			position, _ := slices.BinarySearchFunc(missing, request, bytes.Compare)
			transitions[index] = decided[position]
		}
	}
	return transitions, nil
}

// callProcess obtains, validates and stores the transition of each request.
func (b *backend) callProcess(session *Session, requests [][]byte) ([]transition, error) {
	replies, err := b.deciders.exchange(session.ctx, requests, &session.cpuTime)
	if err != nil {
		return nil, err
	}
	b.verifier.enqueueDecisions(requests, replies)
	var validator controllers.Validator
	var decision controller.Decision
	transitions := make([]transition, len(requests))
	for index, request := range requests {
		errorMessage, err := wire.ParseDecision(replies[index], &decision)
		if err != nil {
			return nil, b.newFault(FaultProtocol, "decision %.80q: %v", replies[index], err)
		}
		transitions[index] = b.buildTransition(&validator, request, &decision, errorMessage)
		b.transitions.Set(request, transitions[index])
	}
	return transitions, nil
}

func (b *backend) buildTransition(validator *controllers.Validator, request []byte, decision *controller.Decision, errorMessage string) transition {
	if b.declaration.Polling {
		decision.Wake = controller.Wake{}
	}
	if err := validator.CheckDecision(b.role, request, decision); err != nil && errorMessage == "" {
		errorMessage = err.Error()
	}
	switch {
	case errorMessage != "":
		return wire.AppendDecisionError([]byte{transitionComplete}, errorMessage)
	case !b.declaration.Polling:
	case len(decision.Actions) == 0 && bytes.Equal(decision.State, validator.GetState(b.role)):
		return newTransition(transitionIdle, decision)
	default:
		decision.Wake.At = controllers.NextPoll
	}
	return newTransition(transitionComplete, decision)
}
