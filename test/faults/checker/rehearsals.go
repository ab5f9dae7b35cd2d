package checker

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/faults/history"
)

// timeoutGraceSeconds is how long after its timeout `twin rehearse` reports a rehearsal as timed out.
const timeoutGraceSeconds = 3

// attemptLimitPattern matches the one documented way in which faults may end a rehearsal.
var attemptLimitPattern = regexp.MustCompile(`has no verdict: attempt 12 on worker`)

// rehearsalIndex holds the decoded exchanges about rehearsals.
type rehearsalIndex struct {
	rehearsals []reply[api.Rehearsal]
	// summaries also has the entries of lists.
	summaries []reply[api.RehearsalSummary]
	// requests is keyed by change name, which the workload makes unique for each submission.
	requests map[string]api.RehearsalRequest
	// changes is keyed by digest.
	changes  map[string]*spec.Change
	policies []reply[spec.Policy]
}

func (c *checker) indexRehearsals() {
	c.requests, c.changes = map[string]api.RehearsalRequest{}, map[string]*spec.Change{}
	for _, submission := range c.listRequests("POST /v1/rehearsals") {
		if request := decodeDocument[api.RehearsalRequest](c, submission.Request); request.Change != nil {
			if request.Snapshot == "" && submission.IsSuccess() {
				request.Snapshot = decodeDocument[api.RehearsalSummary](c, submission.Response).Snapshot
			}
			c.requests[request.Change.Name], c.changes[request.Change.Digest()] = request, request.Change
		}
	}
	for _, input := range listReplies[api.RehearsalInput](c, "GET /v1/rehearsals/*/input") {
		if digest := input.document.Change.Digest(); c.changes[digest] == nil {
			c.changes[digest] = &input.document.Change
		}
	}
	for _, write := range c.listRequests("PUT /v1/policy") {
		c.policies = append(c.policies, reply[spec.Policy]{write, decodeDocument[spec.Policy](c, write.Request)})
	}
	c.rehearsals = listReplies[api.Rehearsal](c, "POST /v1/rehearsals", "GET /v1/rehearsals/*", "POST /v1/rehearsals/*/cancel")
	for _, read := range c.rehearsals {
		c.summaries = append(c.summaries, reply[api.RehearsalSummary]{read.Exchange, read.document.RehearsalSummary})
	}
	for _, list := range listReplies[api.RehearsalList](c, "GET /v1/rehearsals", "POST /v1/rehearsals/cancel") {
		for _, summary := range list.document.Rehearsals {
			c.summaries = append(c.summaries, reply[api.RehearsalSummary]{list.Exchange, summary})
		}
	}
}

// findRequest returns the zero request for a rehearsal that the gate started: on a derived snapshot, or
// with a scenario that the policy gained.
func (c *checker) findRequest(summary api.RehearsalSummary) api.RehearsalRequest {
	request := c.requests[summary.ChangeName]
	if request.Snapshot == summary.Snapshot && summary.ScenarioCount <= len(request.ScenarioNames) {
		return request
	}
	return api.RehearsalRequest{}
}

func (c *checker) checkRehearsals() {
	alwaysRequired := c.listAlwaysRequiredScenarios()
	outcomes := map[string]api.RehearsalSummary{}
	for _, read := range c.rehearsals {
		if defect := findFalsePass(read, c.findRequest(read.document.RehearsalSummary), alwaysRequired); defect != "" {
			c.addViolation(history.CheckFalsePass, "rehearsal %s %s: %v", read.document.ID, defect, read.Exchange)
		}
		if !outcomes[read.document.ID].Status.IsFinal() || outcomes[read.document.ID].ID == "" {
			outcomes[read.document.ID] = read.document.RehearsalSummary
		}
		if read.Matches("POST /v1/rehearsals") {
			request := decodeDocument[api.RehearsalRequest](c, read.Request)
			hasOtherScenarios := read.document.ScenarioCount > len(request.ScenarioNames)
			hasOtherSnapshot := request.Snapshot != "" && read.document.Snapshot != request.Snapshot
			if read.document.Change != request.Change.Digest() || hasOtherSnapshot || hasOtherScenarios {
				c.addViolation(history.CheckReply, "the reply is for another change, snapshot or set of scenarios: %v", read.Exchange)
			}
		}
	}
	for command := range c.listExchanges("POST /v1/rehearsals") {
		switch {
		case command.ExitCode == nil || command.IsSuccess():
		case *command.ExitCode == 0:
			c.addViolation(history.CheckFalsePass, "exit code 0 without a rehearsal: %v", command)
		case *command.ExitCode != exitCodeNoAnswer:
			c.addViolation(history.CheckReply, "exit code %d without a rehearsal: %v", *command.ExitCode, command)
		}
	}
	for _, outcome := range outcomes {
		c.checkOutcome(outcome)
	}
}

func (c *checker) listAlwaysRequiredScenarios() (names []string) {
	policyCounts := map[string]int{}
	for _, policy := range c.policies {
		for _, required := range policy.document.Scenarios {
			if policyCounts[required.Name]++; policyCounts[required.Name] == len(c.policies) {
				names = append(names, required.Name)
			}
		}
	}
	return names
}

const exitCodeNoAnswer = 3

// findFalsePass describes how a reply claims more than its verdicts support, or returns "".
func findFalsePass(read reply[api.Rehearsal], request api.RehearsalRequest, required []string) string {
	document := read.document
	lacksVerdict := func(name string) bool {
		return !slices.ContainsFunc(document.Verdicts, func(saved api.Verdict) bool { return saved.Scenario == name && saved.Saved })
	}
	hasFailure := slices.ContainsFunc(document.Verdicts, func(saved api.Verdict) bool { return saved.Result != verdict.Pass })
	expectedExitCode, isAnswer := map[api.RehearsalStatus]int{api.StatusPass: 0, api.StatusFail: 1}[document.Status]
	if !isAnswer {
		expectedExitCode = exitCodeNoAnswer
	}
	switch {
	case read.ExitCode != nil && *read.ExitCode != expectedExitCode:
		return fmt.Sprintf("has status %s and exit code %d", document.Status, *read.ExitCode)
	case read.Matches("POST /v1/rehearsals/*/cancel") && !document.Status.IsFinal():
		return "continues after its cancellation"
	case slices.ContainsFunc(required, func(name string) bool { return lacksVerdict(name) && !slices.Contains(document.MissingRequired, name) }):
		return "omits a scenario from missing_required"
	case !isAnswer:
		return ""
	case len(document.Verdicts) != document.ScenarioCount || slices.ContainsFunc(request.ScenarioNames, lacksVerdict):
		return fmt.Sprintf("has status %s without a saved verdict for every scenario", document.Status)
	case hasFailure != (document.Status == api.StatusFail):
		return fmt.Sprintf("has status %s, which contradicts its verdicts", document.Status)
	case !hasFailure && request.TimeoutSeconds > 0 && document.ElapsedSeconds > request.TimeoutSeconds+timeoutGraceSeconds:
		return fmt.Sprintf("passed after %.1f s with a timeout of %.2f s", document.ElapsedSeconds, request.TimeoutSeconds)
	}
	return ""
}

// checkOutcome requires that faults cost a rehearsal only time.
func (c *checker) checkOutcome(outcome api.RehearsalSummary) {
	description := string(outcome.Status)
	switch cause := outcome.Error; {
	case !outcome.Status.IsFinal():
		c.addViolation(history.CheckProgress, "accepted rehearsal %s never ended", outcome.ID)
	case cause == nil:
	case cause.Code == api.CodeCanceled, cause.Code == api.CodeTimeout && c.findRequest(outcome).TimeoutSeconds > 0:
		description = string(cause.Code)
	case attemptLimitPattern.MatchString(cause.Message) && c.hasWorkerFaultDuring(outcome):
		description = "attempt limit"
	default:
		c.addViolation(history.CheckProgress, "rehearsal %s ended without an answer: %s", outcome.ID, cause.Message)
	}
	c.report.Counts["rehearsals"]++
	c.report.Counts["rehearsals with outcome "+description]++
}

// hasWorkerFaultDuring reports whether a worker had a fault, or was recovering, between a rehearsal's submission and its end.
func (c *checker) hasWorkerFaultDuring(outcome api.RehearsalSummary) bool {
	elapsed := time.Duration(outcome.ElapsedSeconds * float64(time.Second))
	lifetime := interval{outcome.SubmittedAt, outcome.SubmittedAt.Add(elapsed + clockTolerance)}
	return slices.ContainsFunc(c.Processes, func(process history.Process) bool {
		return process.Role == "worker" && len(intersectIntervals([]interval{lifetime}, c.listProcessFaults(process.Name))) > 0
	})
}

// checkAdmission requires that a submission creates at most one rehearsal, and a refused one none.
func (c *checker) checkAdmission() {
	idsByChangeName := map[string]string{}
	for _, read := range c.summaries {
		summary := read.document
		if c.findRequest(summary).Change == nil {
			continue
		}
		if previousID, found := idsByChangeName[summary.ChangeName]; found && previousID != summary.ID {
			c.addViolation(history.CheckAdmission, "submission %s created rehearsals %s and %s", summary.ChangeName, previousID, summary.ID)
		}
		idsByChangeName[summary.ChangeName] = summary.ID
	}
	attemptCounts := map[string]int{}
	for attempt := range c.listExchanges("POST /v1/rehearsals") {
		if attemptCounts[attempt.RequestID]++; attempt.Status != http.StatusTooManyRequests {
			continue
		}
		if refusal := decodeDocument[api.ErrorDocument](c, attempt.Response).Error; refusal == nil || refusal.RetryAfterSeconds <= 0 {
			c.addViolation(history.CheckAdmission, "a refusal has no retry time: %v", attempt)
		}
		// An earlier, abandoned attempt may still be accepted.
		id, isAccepted := idsByChangeName[decodeDocument[api.RehearsalRequest](c, attempt.Request).Change.Name]
		if isAccepted && attemptCounts[attempt.RequestID] == 1 {
			c.addViolation(history.CheckAdmission, "a refused submission created rehearsal %s: %v", id, attempt)
		}
	}
}
