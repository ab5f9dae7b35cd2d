// Package controllers gives the fleet model one way to invoke a controller,
// whether it is a linked stock controller or a child process.
package controllers

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers/autoscaler"
	"github.com/kobaltline/twin/internal/model/controllers/pusher"
	"github.com/kobaltline/twin/internal/model/controllers/repair"
)

// requestCapacity is enough for an autoscaler input, or a small repair input.
const requestCapacity = 128

// Set holds one invoker per role. It is immutable and safe for concurrent use.
type Set struct {
	Autoscaler Invoker[controller.AutoscalerSettings, controller.AutoscalerObservation]
	Repair     Invoker[[]controller.RepairSettings, controller.RepairObservation]
	Pusher     Invoker[controller.PusherSettings, controller.PusherObservation]
}

// NewSet returns a set in which processRoles are child processes, and the other
// roles are the linked stock controllers.
func NewSet(processRoles ...controller.Role) *Set {
	return &Set{
		Autoscaler: newInvoker(wire.Autoscaler, autoscaler.Controller{}, processRoles),
		Repair:     newInvoker(wire.Repair, repair.Controller{}, processRoles),
		Pusher:     newInvoker(wire.Pusher, pusher.Controller{}, processRoles),
	}
}

// Invoker obtains the decisions of one role.
type Invoker[S, O any] struct {
	schema wire.Schema[S, O]
	// linked is nil if the role is a child process.
	linked controller.Controller[S, O]
}

func newInvoker[S, O any](schema wire.Schema[S, O], stock controller.Controller[S, O], processRoles []controller.Role) Invoker[S, O] {
	if slices.Contains(processRoles, schema.Role) {
		return Invoker[S, O]{schema: schema}
	}
	return Invoker[S, O]{schema: schema, linked: stock}
}

// Invoke starts a decision. For a linked controller it overwrites decision and
// returns a nil request. Otherwise the logical process must send request to the
// endpoint whose number is the role, and pass the reply to Finish.
func (i *Invoker[S, O]) Invoke(input *controller.Input[S, O], decision *controller.Decision) (request []byte, err error) {
	if i.linked == nil {
		return i.schema.AppendInput(make([]byte, 0, requestCapacity), input), nil
	}
	decision.Reset()
	return nil, i.wrapError(i.linked.Decide(input, decision))
}

// Finish overwrites decision with the reply to a request from Invoke. The
// process host has already validated the reply against the input.
func (i *Invoker[S, O]) Finish(reply []byte, decision *controller.Decision) error {
	errorMessage, err := wire.ParseDecision(reply, decision)
	if errorMessage != "" {
		err = errors.New(errorMessage)
	}
	return i.wrapError(err)
}

func (i *Invoker[S, O]) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s controller could not decide: %w", i.schema.Role, err)
}
