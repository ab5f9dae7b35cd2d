package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/workload"
	"github.com/kobaltline/twin/internal/sim"
)

// checkStartTime is later than the oldest failure that a generated input can have.
const checkStartTime = 3_600_000

// comparison steps many instances of a program and of the stock controller through the same observations.
type comparison[S, O any] struct {
	*backend
	session        *Session
	result         *CheckResult
	checked, stock *controllers.Invoker[S, O]
	newInput       func(workload.Generator) *controller.Input[S, O]
	period         controller.Millis
}

// runWorkload validates, verifies and compares the program's decisions, and counts them in result.
func (p *program) runWorkload(ctx context.Context, result *CheckResult) (err error) {
	b, session := newBackend(p), &Session{ctx: ctx}
	defer b.close()
	b.verifier.pool.identity = selectAlternateIdentity(time.Now())
	session.backends[p.role] = b
	checked, stock := session.NewControllerSet(), controllers.NewSet()
	switch p.role {
	case controller.RoleAutoscaler:
		err = comparison[controller.AutoscalerSettings, controller.AutoscalerObservation]{
			b, session, result, &checked.Autoscaler, &stock.Autoscaler, workload.Generator.NewAutoscalerInput, workload.AutoscalerPeriod,
		}.runSteps()
	case controller.RoleRepair:
		err = comparison[[]controller.RepairSettings, controller.RepairObservation]{
			b, session, result, &checked.Repair, &stock.Repair, workload.Generator.NewRepairInput, controller.MinPeriod,
		}.runSteps()
	case controller.RolePusher:
		err = comparison[controller.PusherSettings, controller.PusherObservation]{
			b, session, result, &checked.Pusher, &stock.Pusher, workload.Generator.NewPusherInput, controller.MinPeriod,
		}.runSteps()
	case controller.RoleNodeAutoscaler:
		err = comparison[controller.NodeAutoscalerSettings, controller.NodeAutoscalerObservation]{
			b, session, result, &checked.NodeAutoscaler, &stock.NodeAutoscaler, workload.Generator.NewNodeAutoscalerInput, 6 * controller.MinPeriod,
		}.runSteps()
	}
	if err == nil {
		err = session.Verify()
	}
	return p.diagnoseMismatch(ctx, err)
}

func (c comparison[S, O]) runSteps() error {
	random := rand.New(rand.NewPCG(uint64(c.role), 0))
	inputs := make([]*controller.Input[S, O], checkInstanceCount)
	decisions := make([]controller.Decision, checkInstanceCount)
	stockDecisions := make([]controller.Decision, checkInstanceCount)
	for step := range int64(checkStepCount) {
		for index := range inputs {
			inputs[index] = c.newInput(workload.Generator{
				Random: random, Now: checkStartTime + step*c.period, Seed: uint32(index),
				State: slices.Clone(decisions[index].State), Declaration: c.declaration,
			})
		}
		if err := c.decideAll(inputs, decisions); err != nil {
			return err
		}
		if err := c.checkDeclaration(inputs, decisions); err != nil {
			return err
		}
		for index, input := range inputs {
			if err := c.compareWithStock(*input, &decisions[index], &stockDecisions[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// decideAll obtains the decisions as a run does.
func (c comparison[S, O]) decideAll(inputs []*controller.Input[S, O], decisions []controller.Decision) error {
	var calls []sim.Call
	var callers []int
	failures := make([]error, len(inputs))
	for index, input := range inputs {
		request, err := c.checked.Invoke(input, &decisions[index])
		failures[index] = err
		if request != nil {
			calls = append(calls, sim.Call{Endpoint: sim.Endpoint(c.role), Request: request})
			callers = append(callers, index)
		}
	}
	if err := c.session.CallBatch(calls); err != nil {
		return err
	}
	for position, index := range callers {
		failures[index] = c.checked.Finish(calls[position].Reply, &decisions[index])
	}
	for index, err := range failures {
		if err != nil {
			return c.newFault(FaultDecision, "%v, for the input %s", errors.Unwrap(err), formatJSON(inputs[index], nil))
		}
	}
	return nil
}

// checkDeclaration requires the same decisions from a polling controller with a seed and without rounding.
func (c comparison[S, O]) checkDeclaration(inputs []*controller.Input[S, O], decisions []controller.Decision) error {
	if !c.declaration.Polling {
		return nil
	}
	requests := make([][]byte, len(inputs))
	for index, input := range inputs {
		requests[index] = c.checked.EncodeExactRequest(*input)
	}
	replies, err := c.deciders.exchange(c.session.ctx, requests, &c.session.cpuTime)
	if err != nil {
		return err
	}
	var exact controller.Decision
	for index, reply := range replies {
		errorMessage, err := wire.ParseDecision(reply, &exact)
		rounded := &decisions[index]
		if err != nil || errorMessage != "" || !slices.Equal(exact.Actions, rounded.Actions) || !slices.Equal(exact.State, rounded.State) {
			return cmp.Or[error](c.session.Verify(), c.newFault(FaultDeclaration, "it decided %s for the input %s, but %s once that is rounded and has no seed",
				formatReply(reply), formatRequest(c.role, requests[index]), formatJSON(controller.Decision{State: rounded.State, Actions: rounded.Actions}, nil)))
		}
	}
	return nil
}

func (c comparison[S, O]) compareWithStock(input controller.Input[S, O], decision, stockDecision *controller.Decision) error {
	input.State = slices.Clone(stockDecision.State)
	if _, err := c.stock.Invoke(&input, stockDecision); err != nil {
		return err
	}
	c.result.DecisionCount++
	if slices.Equal(decision.Actions, stockDecision.Actions) {
		c.result.StockMatchCount++
	} else if c.result.StockDifference == "" {
		c.result.StockDifference = fmt.Sprintf("%s instead of %s for the observation %s and the settings %s",
			formatJSON(append([]controller.Action{}, decision.Actions...), nil),
			formatJSON(append([]controller.Action{}, stockDecision.Actions...), nil),
			formatJSON(input.Observation, nil), formatJSON(input.Settings, nil))
	}
	return nil
}
