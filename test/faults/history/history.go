// Package history defines the record of a fault run, and its file format.
package history

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
)

// UniqueKey is the config key to which each harmless change gives a value that no other change has.
// It is inert, so the mix of a stage omits it.
const UniqueKey = "banner_text"

// ModelledKey is the config key that each harmless change multiplies by a random factor. The mix of a stage has its values.
const ModelledKey = "cpu_cost"

// History is everything that the checker knows about a run.
type History struct {
	Exchanges   []*Exchange  `json:"exchanges,omitempty"`
	Faults      []Fault      `json:"faults,omitempty"`
	Snapshots   []Snapshot   `json:"snapshots,omitempty"`
	Processes   []Process    `json:"processes,omitempty"`
	ConfigFiles []ConfigFile `json:"config_files,omitempty"`
	Violations  []Violation  `json:"violations,omitempty"` // found during the run
	// Counts are coverage figures that the exchanges do not show.
	Counts map[string]int `json:"counts,omitempty"`
}

// Exchange is one attempt of a request, and its reply. A CLI command is recorded as the request
// that it makes, with its JSON output as the response.
type Exchange struct {
	Client string `json:"client"`
	Server string `json:"server,omitempty"`
	Method string `json:"method"`
	Path   string `json:"path"`
	// RequestID is equal for all attempts of one request.
	RequestID  string          `json:"request_id"`
	Request    json.RawMessage `json:"request,omitempty"`
	CallTime   time.Time       `json:"call_time"`
	ReturnTime time.Time       `json:"return_time"`
	// Status is the HTTP status, or 0 if there was no reply; Error then has the cause.
	Status int    `json:"status"`
	Error  string `json:"error,omitempty"`
	// Response is omitted unless the body is JSON. ResponseDigest is the SHA-256 of a chunk.
	Response       json.RawMessage `json:"response,omitempty"`
	ResponseDigest string          `json:"response_digest,omitempty"`
	// ExitCode is set only for a CLI command.
	ExitCode *int `json:"exit_code,omitempty"`
}

// IsSuccess reports whether the request was acknowledged.
func (e *Exchange) IsSuccess() bool { return e.Status == http.StatusOK }

// IsDefinite reports whether the reply says if this attempt took effect.
func (e *Exchange) IsDefinite() bool {
	return e.Status != 0 && e.Status < http.StatusInternalServerError
}

// Matches reports whether the method and the path match a pattern such as "GET /v1/rehearsals/*".
func (e *Exchange) Matches(pattern string) bool {
	route, _, _ := strings.Cut(e.Path, "?")
	isMatch, _ := path.Match(pattern, e.Method+" "+route)
	return isMatch
}

// GetResourceID returns the ID in a path of the form /v1/COLLECTION/ID.
func (e *Exchange) GetResourceID() string {
	return strings.FieldsFunc(e.Path, func(character rune) bool { return character == '/' || character == '?' })[2]
}

func (e *Exchange) String() string {
	return fmt.Sprintf("%s %s (%s to %s at %s): status %d %s%.300s",
		e.Method, e.Path, e.Client, e.Server, FormatTime(e.CallTime), e.Status, e.Error, e.Response)
}

// FormatTime formats an instant for comparison with the processes' logs.
func FormatTime(instant time.Time) string { return instant.UTC().Format("15:04:05.000") }

// OldDiskFault is the Fault.Kind that gives a process an earlier copy of its data directory.
const OldDiskFault = "old-disk"

// Fault is one fault of one process.
type Fault struct {
	Kind string `json:"kind"`
	// Target is a Process.Name.
	Target string `json:"target"`
	// IsIsolated means that the target could complete no round trip with any other process.
	IsIsolated bool `json:"isolated,omitempty"`
	// IsReachable means that the target could still pass on a halt.
	IsReachable bool `json:"reachable,omitempty"`
	// LosesData means that the target's disk lost synced writes.
	LosesData bool `json:"loses_data,omitempty"`
	// StartTime precedes the injection, and EndTime the healing.
	StartTime time.Time `json:"start_time"`
	EndTime   time.Time `json:"end_time"`
}

// Process is one process of the cluster.
type Process struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Address string `json:"address,omitempty"`
	// Events is the content of an agent's event log.
	Events []api.AgentEvent `json:"events,omitempty"`
}

// ConfigFile is one version of the config file of a host with a real agent. A host's first version is empty.
type ConfigFile struct {
	Host   string        `json:"host"`
	Values spec.Settings `json:"values"`
	// The version was written between WrittenAfter and WrittenBefore.
	WrittenAfter  time.Time `json:"written_after"`
	WrittenBefore time.Time `json:"written_before"`
}

// Check names a property. docs/internals/testing.md maps the checks to the promises.
type Check string

// The checks.
const (
	CheckDeterminism     Check = "determinism"
	CheckLinearizability Check = "linearizability"
	CheckChunks          Check = "chunks"
	CheckFalsePass       Check = "false-pass"
	CheckAdmission       Check = "admission"
	CheckGate            Check = "gate"
	CheckBudget          Check = "budget"
	CheckFinalConfig     Check = "final-config"
	CheckConfigFiles     Check = "config-files"
	CheckHalt            Check = "halt"
	CheckHaltLatency     Check = "halt-latency"
	CheckPermitExpiry    Check = "permit-expiry"
	CheckProgress        Check = "progress"
	CheckReply           Check = "reply"
	CheckCrash           Check = "crash"
)

// Violation is a failed check.
type Violation struct {
	Check   Check  `json:"check"`
	Message string `json:"message"`
}
