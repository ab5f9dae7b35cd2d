package process

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/controllers/workload"
)

const (
	checkInstanceCount = 128
	checkStepCount     = 32
	// diagnosisProcessCount is how many new processes repeat a mismatched input.
	diagnosisProcessCount = 24
)

// CheckOptions describes the command that Check tests.
type CheckOptions struct {
	Command []string
	// Roles and Codecs list what to try. Each role is checked with the first
	// codec in which the command answers it, and one role must be answered.
	Roles  []controller.Role
	Codecs []wire.Codec
	// Timeout limits the wait for one batch.
	Timeout time.Duration
}

// CheckResult is the outcome for one role.
type CheckResult struct {
	Role  controller.Role `json:"role"`
	Codec string          `json:"codec"`
	// DecisionCount counts the decisions that were made, validated and repeated.
	DecisionCount int `json:"decisions"`
	// Fault is nil if the controller passed.
	Fault *Fault `json:"fault,omitempty"`
}

// Check runs a controller on generated inputs, under the validation and
// verification of a rehearsal. It returns a result for each role that the
// command implements or, if there is none, the most specific fault.
func Check(ctx context.Context, options CheckOptions) ([]CheckResult, error) {
	var programs []*program
	for _, role := range options.Roles {
		for _, codec := range options.Codecs {
			programs = append(programs, &program{
				role: role, name: strings.Join(options.Command, " "), command: options.Command, codec: codec, timeout: options.Timeout,
			})
		}
	}
	probeErrors := make([]error, len(programs))
	var probes sync.WaitGroup
	for index, program := range programs {
		probes.Go(func() { probeErrors[index] = program.probeSupport(ctx) })
	}
	probes.Wait()

	var checked, unsupported []CheckResult
	for index, program := range programs {
		if len(checked) > 0 && checked[len(checked)-1].Role == program.role {
			continue
		}
		result, err := CheckResult{Role: program.role, Codec: program.codec.Name()}, probeErrors[index]
		destination := &unsupported
		if err == nil {
			destination = &checked
			result.DecisionCount, err = program.runWorkload(ctx)
		}
		if err != nil && !errors.As(err, &result.Fault) {
			return nil, err
		}
		*destination = append(*destination, result)
	}
	if len(checked) == 0 && len(unsupported) > 0 {
		return []CheckResult{slices.MinFunc(unsupported, compareSpecificity)}, nil
	}
	return checked, nil
}

// compareSpecificity orders first the faults that a wrong role or codec is least
// likely to cause.
func compareSpecificity(a, b CheckResult) int {
	order := []FaultKind{FaultHang, FaultProtocol, FaultCrash, FaultDecision}
	return slices.Index(order, a.Fault.Kind) - slices.Index(order, b.Fault.Kind)
}

// probeSupport returns nil if the program answers any input without an error.
func (p *program) probeSupport(ctx context.Context) error {
	requests := generateRequests(p.role, 0, make([]controller.Decision, checkInstanceCount))
	replies, err := p.runOnce(ctx, requests)
	if err != nil {
		return err
	}
	for index, reply := range replies {
		if err = p.parseReply(requests[index], reply, new(controller.Decision)); err == nil {
			break
		}
	}
	return err
}

// runWorkload steps many instances, each with its own state, and then verifies
// all of their decisions. It returns their count.
func (p *program) runWorkload(ctx context.Context) (int, error) {
	session := &Session{ctx: ctx}
	session.endpoints[p.role].backend = newBackend(p)
	defer session.endpoints[p.role].backend.close()

	decisions := make([]controller.Decision, checkInstanceCount)
	for step := range checkStepCount {
		requests := generateRequests(p.role, step, decisions)
		replies, err := session.decideBatch(p.role, requests)
		if err != nil {
			return 0, p.diagnoseMismatch(ctx, err)
		}
		for index, reply := range replies {
			if err := p.parseReply(requests[index], reply, &decisions[index]); err != nil {
				return 0, err
			}
		}
	}
	if err := session.Verify(); err != nil {
		return 0, p.diagnoseMismatch(ctx, err)
	}
	return checkStepCount * checkInstanceCount, nil
}

// generateRequests returns one input per instance, given its previous decision.
func generateRequests(role controller.Role, step int, previous []controller.Decision) [][]byte {
	const startTime, stepDuration = 3_600_000, 30_000
	random := rand.New(rand.NewPCG(uint64(role), uint64(step)))
	requests := make([][]byte, len(previous))
	for index := range requests {
		generator := workload.Generator{Random: random, Now: startTime + int64(step)*stepDuration, Seed: uint32(index), State: previous[index].State}
		requests[index] = generator.NewRequest(role)
	}
	return requests
}

func (p *program) parseReply(request, reply []byte, decision *controller.Decision) error {
	if errorMessage, err := wire.ParseDecision(reply, decision); err != nil || errorMessage != "" {
		return p.newFault(FaultDecision, "%s for the input %s", formatReply(reply), formatRequest(p.role, request))
	}
	return nil
}

// runOnce exchanges one batch with a new process.
func (p *program) runOnce(ctx context.Context, requests [][]byte) ([][]byte, error) {
	process, err := p.startChild()
	if err != nil {
		return nil, err
	}
	defer process.stop()
	return process.exchangeFinalBatch(ctx, requests)
}

// diagnoseMismatch returns err. If err reports nondeterminism, it first adds the
// likely cause, found by sending that input alone to new processes over time.
func (p *program) diagnoseMismatch(ctx context.Context, err error) error {
	fault, isFault := errors.AsType[*Fault](err)
	if !isFault || fault.Kind != FaultNondeterministic {
		return err
	}
	cause := "it probably keeps state between calls outside of the decision's state"
	var firstReply []byte
	for attempt := range diagnosisProcessCount {
		replies, runError := p.runOnce(ctx, [][]byte{fault.request})
		if runError != nil || sleep(ctx, 2*clockProbeDelay/diagnosisProcessCount) != nil {
			return err
		}
		if attempt == 0 {
			firstReply = replies[0]
		} else if !areRepliesEqual(firstReply, replies[0]) {
			cause = "it probably reads a clock or a random source, or depends on map order"
			break
		}
	}
	fault.Detail = cause + ": " + fault.Detail
	return err
}
