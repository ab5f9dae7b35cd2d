// Package controllers gives the fleet model one way to invoke a controller,
// whether it is a linked stock controller or a child process.
package controllers

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers/autoscaler"
	"github.com/kobaltline/twin/internal/model/controllers/nodeautoscaler"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/model/controllers/repair"
)

// Set holds one invoker per role. It is safe for concurrent use.
type Set struct {
	Autoscaler     Invoker[controller.AutoscalerSettings, controller.AutoscalerObservation]
	Repair         Invoker[[]controller.RepairSettings, controller.RepairObservation]
	Pusher         Invoker[controller.PusherSettings, controller.PusherObservation]
	NodeAutoscaler Invoker[controller.NodeAutoscalerSettings, controller.NodeAutoscalerObservation]
}

// NewSet returns a set in which processRoles are child processes that declare nothing, and the other
// roles are the linked stock controllers.
func NewSet(processRoles ...controller.Role) *Set {
	var processes [controller.RoleCount]*spec.ControllerProcess
	for _, role := range processRoles {
		processes[role] = new(spec.ControllerProcess)
	}
	return NewProcessSet(processes)
}

// NewProcessSet returns a set in which the roles with a nil process are the linked stock controllers.
func NewProcessSet(processes [controller.RoleCount]*spec.ControllerProcess) *Set {
	return &Set{
		Autoscaler:     newInvoker(wire.Autoscaler, autoscaler.Controller{}, normalizeAutoscalerInput, processes),
		Repair:         newInvoker(wire.Repair, repair.Controller{}, normalizeRepairInput, processes),
		Pusher:         newInvoker(wire.Pusher, pusher.Controller{}, nil, processes),
		NodeAutoscaler: newInvoker(wire.NodeAutoscaler, nodeautoscaler.Controller{}, nil, processes),
	}
}

// Invoker obtains the decisions of one role.
type Invoker[S, O any] struct {
	schema    wire.Schema[S, O]
	stock     controller.Controller[S, O]
	normalize normalizer[S, O]
	// process is nil if the role is the stock controller.
	process *spec.ControllerProcess
	// encoders holds *requestEncoder[S, O] values, so that AppendRequest allocates nothing.
	encoders *sync.Pool
}

type requestEncoder[S, O any] struct {
	input   controller.Input[S, O]
	scratch O
}

func newInvoker[S, O any](
	schema wire.Schema[S, O], stock controller.Controller[S, O], normalize normalizer[S, O], processes [controller.RoleCount]*spec.ControllerProcess,
) Invoker[S, O] {
	encoders := &sync.Pool{New: func() any { return new(requestEncoder[S, O]) }}
	return Invoker[S, O]{schema: schema, stock: stock, normalize: normalize, process: processes[schema.Role], encoders: encoders}
}

// IsProcess reports whether a child process implements the role.
func (i *Invoker[S, O]) IsProcess() bool { return i.process != nil }

// ReadsInput reports whether the controller has declared an optional input. The caller leaves the others zero.
func (i *Invoker[S, O]) ReadsInput(input spec.ControllerInput) bool {
	return i.process != nil && slices.Contains(i.process.Inputs, input)
}

// Invoke starts a decision. If the role is the stock controller, it overwrites decision and returns a nil request.
// Otherwise the caller must send request to the endpoint whose number is the role, and pass the reply to Finish.
func (i *Invoker[S, O]) Invoke(input *controller.Input[S, O], decision *controller.Decision) (request []byte, err error) {
	if i.process != nil {
		return i.AppendRequest(nil, input), nil
	}
	decision.Reset()
	return nil, wrapError(i.schema.Role, i.stock.Decide(input, decision))
}

// AppendRequest appends the request that Invoke returns for a role that is a process.
func (i *Invoker[S, O]) AppendRequest(buffer []byte, input *controller.Input[S, O]) []byte {
	if !i.process.Polling {
		return i.schema.AppendInput(buffer, input)
	}
	encoder := i.encoders.Get().(*requestEncoder[S, O])
	defer i.encoders.Put(encoder)
	encoder.input = *input
	encoder.input.Seed = 0
	i.normalize(&encoder.input, &encoder.scratch, &i.process.Resolution)
	return i.schema.AppendInput(buffer, &encoder.input)
}

// EncodeExactRequest returns a polling controller's request with the seed and without rounding.
func (i *Invoker[S, O]) EncodeExactRequest(input controller.Input[S, O]) []byte {
	i.normalize(&input, new(O), &spec.InputResolution{})
	return i.schema.AppendInput(nil, &input)
}

// Finish is ParseReply for the invoker's role.
func (i *Invoker[S, O]) Finish(reply []byte, decision *controller.Decision) error {
	return ParseReply(i.schema.Role, reply, decision)
}

// ParseReply overwrites decision with the reply to a request of role. The process host has already validated
// the reply against the input. A polling controller's Wake.At is NextPoll, which is not later than now.
func ParseReply(role controller.Role, reply []byte, decision *controller.Decision) error {
	errorMessage, err := wire.ParseDecision(reply, decision)
	if errorMessage != "" {
		err = errors.New(errorMessage)
	}
	return wrapError(role, err)
}

// NextPoll is a Wake.At that has passed at every later test of the wake conditions.
const NextPoll controller.Millis = 1

func wrapError(role controller.Role, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s controller could not decide: %w", role, err)
}
