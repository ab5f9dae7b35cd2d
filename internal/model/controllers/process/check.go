package process

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers/workload"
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
	// Roles and Codecs list what to try; neither is empty.
	// Each role is checked with the first codec in which the command answers it.
	Roles  []controller.Role
	Codecs []wire.Codec
	// Declarations holds what fleet.yaml declares for each role. Its executables are not used.
	Declarations map[spec.ControllerName]spec.ControllerProcess
	// Timeout limits the wait for one batch.
	Timeout time.Duration
	// RequiredRoles holds the roles that are never skipped, each with the codecs that replace Codecs.
	RequiredRoles map[controller.Role][]wire.Codec
}

// CheckStatus is the outcome for one role.
type CheckStatus string

// The outcomes of Check.
const (
	CheckPassed CheckStatus = "pass"
	CheckFailed CheckStatus = "fail"
	// CheckSkipped means that the command exits or returns only errors for this
	// role, and implements another one.
	CheckSkipped CheckStatus = "skip"
)

// CheckResult is the result for one role.
type CheckResult struct {
	Role   controller.Role `json:"role"`
	Status CheckStatus     `json:"status"`
	Codec  string          `json:"codec"`
	// DecisionCount counts the decisions that were made, validated and repeated.
	DecisionCount int `json:"decisions"`
	// StockMatchCount counts the decisions with the same actions as the stock controller's.
	StockMatchCount int `json:"stock_matches"`
	// StockDifference describes the first other decision.
	StockDifference string `json:"stock_difference,omitempty"`
	// Fault is nil if the role passed.
	Fault *Fault `json:"fault,omitempty"`
}

// Check runs a controller on generated inputs, under the validation and
// verification of a rehearsal. It returns one result per role.
func Check(ctx context.Context, options CheckOptions) ([]CheckResult, error) {
	results := make([]CheckResult, len(options.Roles))
	group, ctx := errgroup.WithContext(ctx)
	for index, role := range options.Roles {
		group.Go(func() (err error) {
			results[index], err = checkRole(ctx, options, role)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	// A wrong codec can cause any fault, and a wrong role a crash or an error.
	// So a fault counts if it is in the codec that another role works with.
	// That omits the node autoscaler, whose inputs a program of an earlier SDK takes for an empty batch.
	implemented := slices.IndexFunc(results, func(result CheckResult) bool { return result.Status != CheckSkipped })
	for index, result := range results {
		_, isRequired := options.RequiredRoles[result.Role]
		if result.Status == CheckSkipped && (isRequired || implemented < 0 || result.Role != controller.RoleNodeAutoscaler &&
			result.Codec == results[implemented].Codec && (result.Fault.Kind == FaultHang || result.Fault.Kind == FaultProtocol)) {
			results[index].Status = CheckFailed
		}
	}
	return results, nil
}

// checkRole checks role with the first codec in which the command answers it. If
// there is none, the result is CheckSkipped with the most specific fault.
func checkRole(ctx context.Context, options CheckOptions, role controller.Role) (CheckResult, error) {
	var skipped []CheckResult
	codecs, isRequired := options.RequiredRoles[role]
	if !isRequired {
		codecs = options.Codecs
	}
	for _, codec := range codecs {
		program := &program{
			role: role, name: strings.Join(options.Command, " "), command: options.Command, codec: codec, timeout: options.Timeout,
			declaration:   options.Declarations[spec.ControllerName(role.String())],
			readablePaths: options.Command[1:], // An interpreter reads the script that its arguments name.
		}
		result := CheckResult{Role: role, Status: CheckSkipped, Codec: codec.Name()}
		err := program.probeSupport(ctx)
		if errors.As(err, &result.Fault) {
			skipped = append(skipped, result)
			continue
		}
		if err == nil {
			result.Status = CheckPassed
			err = program.runWorkload(ctx, &result)
		}
		if err == nil {
			err = program.probeDates(ctx)
		}
		if errors.As(err, &result.Fault) {
			result.Status, err = CheckFailed, nil
		}
		return result, err
	}
	return slices.MinFunc(skipped, compareSpecificity), nil
}

// compareSpecificity orders first the faults that a wrong role or codec is least
// likely to cause.
func compareSpecificity(a, b CheckResult) int {
	order := []FaultKind{FaultHang, FaultProtocol, FaultCrash, FaultDecision}
	return slices.Index(order, a.Fault.Kind) - slices.Index(order, b.Fault.Kind)
}

// generateFirstRequests returns the same inputs without a state on each call.
func (p *program) generateFirstRequests() [][]byte {
	generator := workload.Generator{Random: rand.New(rand.NewPCG(uint64(p.role), 0)), Now: checkStartTime, Declaration: p.declaration}
	requests := make([][]byte, checkInstanceCount)
	for index := range requests {
		generator.Seed = uint32(index)
		requests[index] = generator.NewRequest(p.role)
	}
	return requests
}

// probeDates returns a Fault if a decision differs on another date. Absolute timeouts expire at once on an earlier one, and never
// on a later one, so a process that fails, hangs or returns an error shows nothing.
func (p *program) probeDates(ctx context.Context) error {
	// The multiples of dateStep have every day of the week, and differ in their hours, months and years.
	const dateCount, dateStep, futureOffset = 7, 414*24*time.Hour + 3*time.Hour + 13*time.Minute, 10 * 365 * 24 * time.Hour
	requests := p.generateFirstRequests()
	expected, err := p.runOnce(ctx, standardIdentity, requests)
	if err != nil {
		return err
	}
	compareReplies := func(clockOffset time.Duration) (isAnswered bool, fault error) {
		identity := standardIdentity
		identity.clockOffset = clockOffset
		replies, runError := p.runOnce(ctx, identity, requests)
		for index, reply := range replies {
			if runError == nil && canonicalizeReply(reply) != nil && !areRepliesEqual(expected[index], reply) {
				return true, p.newFault(FaultNondeterministic, "it probably reads the date: it decided %s today and %s on %s for the input %s", formatReply(expected[index]),
					formatReply(reply), time.Now().Add(clockOffset).UTC().Format(time.DateOnly), formatRequest(p.role, requests[index]))
			}
		}
		return runError == nil, nil
	}
	for count, isAnswered := 1, true; isAnswered && count <= dateCount; count++ {
		if isAnswered, err = compareReplies(-time.Duration(count) * dateStep); err != nil {
			return err
		}
	}
	_, err = compareReplies(futureOffset)
	return cmp.Or(err, context.Cause(ctx))
}

// probeSupport returns nil if the program answers any input without an error.
func (p *program) probeSupport(ctx context.Context) error {
	requests := p.generateFirstRequests()
	replies, err := p.runOnce(ctx, standardIdentity, requests)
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

func (p *program) parseReply(request, reply []byte, decision *controller.Decision) error {
	if errorMessage, err := wire.ParseDecision(reply, decision); err != nil || errorMessage != "" {
		return p.newFault(FaultDecision, "%s for the input %s", formatReply(reply), formatRequest(p.role, request))
	}
	return nil
}

// runOnce exchanges one batch with a new process.
func (p *program) runOnce(ctx context.Context, identity machineIdentity, requests [][]byte) ([][]byte, error) {
	process, err := p.startChild(identity)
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
	for attempt := range diagnosisProcessCount + 1 {
		identity, dependency := standardIdentity, "it probably reads a clock or a random source, or depends on map order"
		if attempt == diagnosisProcessCount {
			identity, dependency = selectAlternateIdentity(time.Now()), "it probably reads the host name, the date or the time zone"
		}
		replies, runError := p.runOnce(ctx, identity, [][]byte{fault.request})
		if runError != nil || sleep(ctx, 2*clockProbeDelay/diagnosisProcessCount) != nil {
			return err
		}
		if attempt == 0 {
			firstReply = replies[0]
		} else if !areRepliesEqual(firstReply, replies[0]) {
			cause = dependency
			break
		}
	}
	fault.Detail = cause + ": " + fault.Detail
	return err
}
