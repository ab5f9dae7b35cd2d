// Package checker judges a recorded history against the promises. It reads only the history, and
// never the cluster.
package checker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/faults/history"
)

// maxListedViolations bounds the violations that a report lists for each check.
const maxListedViolations = 5

// Report is the result of all checks.
type Report struct {
	// Counts shows what the history covers.
	Counts          map[string]int        `json:"counts"`
	ViolationCounts map[history.Check]int `json:"violation_counts"`
	// Violations lists the first few violations of each check.
	Violations []history.Violation `json:"violations"`
}

// WriteText prints the report.
func (r *Report) WriteText(output io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(output, "%8d  %s\n", r.Counts[name], name)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "VIOLATION %s (%d in all): %s\n", violation.Check, r.ViolationCounts[violation.Check], violation.Message)
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(output, "No violation.")
	}
}

type checker struct {
	*history.History
	report *Report
	rehearsalIndex
	rolloutIndex
	// fleets is keyed by snapshot ID.
	fleets map[string]*rehearsal.Fleet
	// lacksFleets is true if the regeneration of a fleet has failed.
	lacksFleets bool
}

// CheckHistory runs every check. An error means that a check could not be completed.
func CheckHistory(ctx context.Context, recorded *history.History) (*Report, error) {
	c := &checker{History: recorded, report: &Report{Counts: map[string]int{}, ViolationCounts: map[history.Check]int{}}}
	for _, violation := range recorded.Violations {
		c.addViolation(violation.Check, "%s", violation.Message)
	}
	c.countRecords()
	c.indexRehearsals()
	c.indexRollouts()
	c.checkRehearsals()
	c.checkAdmission()
	c.checkChunks()
	c.checkAlarms()
	c.checkHalts()
	c.checkIsolatedAgents()
	if err := c.checkLinearizability(); err != nil {
		return c.report, err
	}
	if err := c.regenerateFleets(ctx); err != nil {
		// A wrong verdict or a wrong write can be the reason for which a client failed to read a snapshot.
		c.lacksFleets = true
		c.checkFileWrites()
		return c.report, errors.Join(err, c.checkVerdicts(ctx))
	}
	c.checkRollouts()
	return c.report, c.checkVerdicts(ctx)
}

func (c *checker) addViolation(check history.Check, format string, arguments ...any) {
	if c.report.ViolationCounts[check]++; c.report.ViolationCounts[check] <= maxListedViolations {
		c.report.Violations = append(c.report.Violations, history.Violation{Check: check, Message: fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) countIf(condition bool, name string) {
	if condition {
		c.report.Counts[name]++
	}
}

func (c *checker) countRecords() {
	counts := c.report.Counts
	maps.Copy(counts, c.Counts)
	counts["faults"], counts["requests"] = len(c.Faults), len(c.Exchanges)
	for _, fault := range c.Faults {
		counts["faults of kind "+fault.Kind]++
		for _, process := range c.Processes {
			c.countIf(process.Name == fault.Target, "faults on "+process.Role+"s")
		}
	}
	for _, exchange := range c.Exchanges {
		c.countIf(!exchange.IsSuccess(), fmt.Sprintf("requests with status %d", exchange.Status))
		c.countIf(!exchange.IsDefinite() && exchange.Matches("PUT /v1/chunks/*"), "chunk uploads interrupted")
	}
}

// listExchanges yields the exchanges that match one of patterns.
func (c *checker) listExchanges(patterns ...string) iter.Seq[*history.Exchange] {
	return func(yield func(*history.Exchange) bool) {
		for _, exchange := range c.Exchanges {
			if slices.ContainsFunc(patterns, exchange.Matches) && !yield(exchange) {
				return
			}
		}
	}
}

// reply is a successful exchange with its decoded response.
type reply[Document any] struct {
	*history.Exchange
	document Document
}

func listReplies[Document any](c *checker, patterns ...string) (replies []reply[Document]) {
	for exchange := range c.listExchanges(patterns...) {
		if exchange.IsSuccess() {
			replies = append(replies, reply[Document]{exchange, decodeDocument[Document](c, exchange.Response)})
		}
	}
	return replies
}

func decodeDocument[Document any](c *checker, encoded json.RawMessage) (document Document) {
	if err := json.Unmarshal(encoded, &document); err != nil {
		c.addViolation(history.CheckReply, "cannot decode %T from %.200q: %v", document, encoded, err)
	}
	return document
}

// listRequests merges the attempts of each matching request: the result has the call time of the
// first attempt and the outcome of the last one.
func (c *checker) listRequests(patterns ...string) (requests []*history.Exchange) {
	byID := map[string]*history.Exchange{}
	for attempt := range c.listExchanges(patterns...) {
		merged := *attempt
		if previous := byID[attempt.RequestID]; previous != nil {
			merged.CallTime = previous.CallTime
			*previous = merged
		} else {
			byID[attempt.RequestID], requests = &merged, append(requests, &merged)
		}
	}
	return requests
}

// checkChunks relies on the workload, which downloads only chunks of acknowledged, undeleted snapshots.
func (c *checker) checkChunks() {
	for exchange := range c.listExchanges("GET /v1/chunks/*") {
		c.countIf(exchange.IsSuccess(), "chunks read back")
		if exchange.IsDefinite() && exchange.ResponseDigest != exchange.GetResourceID() {
			c.addViolation(history.CheckChunks, "a chunk of an acknowledged snapshot is missing or corrupt: %v", exchange)
		}
	}
}
