package process

import (
	"bytes"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers"
)

// A transition is a value of the transition table: one of the kinds below, and then an encoded decision.
const (
	// transitionComplete has the decision that the model receives.
	transitionComplete = iota
	// transitionIdle is a polling controller's fixed point: it has no action, and keeps the state.
	// Its wake conditions need a search, and it has no decision yet.
	transitionIdle
	// transitionSleeping is a fixed point with its wake conditions, and is complete.
	transitionSleeping
)

func appendTransition(buffer []byte, kind byte, decision *controller.Decision) []byte {
	return wire.AppendDecision(append(buffer, kind), decision)
}

func isFixedPoint(transition []byte) bool { return transition[0] != transitionComplete }

func needsSearch(transition []byte) bool { return transition[0] == transitionIdle }

func getReply(transition []byte) []byte { return transition[1:] }

// transitionBuilder converts the replies of a program's processes into transitions.
type transitionBuilder struct {
	*program
	validator controllers.Validator
	decision  controller.Decision
}

// appendValidated appends the transition for a process's reply to request. A decision that violates the contract
// becomes an error reply.
func (b *transitionBuilder) appendValidated(buffer, request, reply []byte) ([]byte, error) {
	decision := &b.decision
	errorMessage, err := wire.ParseDecision(reply, decision)
	if err != nil {
		return nil, b.newFault(FaultProtocol, "decision %.80q: %v", reply, err)
	}
	if b.declaration.Polling {
		decision.Wake = controller.Wake{}
	}
	if err := b.validator.CheckDecision(b.role, request, decision); err != nil && errorMessage == "" {
		errorMessage = err.Error()
	}
	switch {
	case errorMessage != "":
		return wire.AppendDecisionError(append(buffer, transitionComplete), errorMessage), nil
	case !b.declaration.Polling:
	case len(decision.Actions) == 0 && bytes.Equal(decision.State, b.validator.GetState(b.role)):
		return b.appendFixedPoint(buffer, b.validator.GetInput(b.role), decision), nil
	default:
		decision.Wake.At = controllers.NextPoll
	}
	return appendTransition(buffer, transitionComplete, decision), nil
}

// appendFixedPoint appends the transition of an input whose decision is a fixed point.
func (p *program) appendFixedPoint(buffer []byte, input any, decision *controller.Decision) []byte {
	decision.Wake = controller.Wake{At: controllers.NextPoll}
	switch input := input.(type) {
	case *controller.AutoscalerInput:
		observation := &input.Observation
		step := controllers.GetSignalStep(input, &p.declaration.Resolution)
		switch {
		case observation.Metrics != nil: // No wake condition covers the further metrics.
		case step >= minSearchedStep:
			return append(buffer, transitionIdle)
		default:
			decision.Wake = controller.Wake{OnChange: true, Below: observation.CPU, AtLeast: observation.CPU + step}
		}
	case *controller.RepairInput:
		// The age of a failure changes at every poll.
		if len(input.Observation.Failing) == 0 {
			decision.Wake = controller.Wake{OnChange: true}
		}
	}
	return appendTransition(buffer, transitionSleeping, decision)
}
