package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
)

// maxWarningNameCount limits the nodes that one warning names. The other fields of Status have the rest.
const maxWarningNameCount = 10

// Warning is a condition of the cluster that needs an operator's attention.
type Warning struct {
	// Kind is one lower-case word, such as "halted" or "lost".
	Kind string `json:"kind"`
	// IsError is true if data is lost or rehearsals cannot open the gate.
	IsError bool `json:"error,omitempty"`
	// Message has commands in backticks.
	Message string `json:"message"`
}

// CanVote reports whether the replica counts toward a majority.
func (r Replica) CanVote() bool { return r.State == "leader" || r.State == "follower" }

// ListWarnings returns what `twin status` and the web console warn of, apart from Error and HostDifferences.
func (s *Status) ListWarnings() (warnings []Warning) {
	addError := func(kind, format string, arguments ...any) {
		warnings = append(warnings, Warning{Kind: kind, IsError: true, Message: fmt.Sprintf(format, arguments...)})
	}
	for _, alarm := range s.Alarms {
		if alarm.Change == "" {
			addError("alarm", "%s", alarm.Message)
		} else {
			addError("alarm", "the gate is closed for change %.12s: %s", alarm.Change, alarm.Message)
		}
	}
	for _, quarantine := range s.Quarantines {
		addError("quarantined", "controller %.12s: %s", quarantine.ControllerDigest, quarantine.Message)
	}
	if s.LostChunkCount > 0 {
		addError("lost", "no server has %s; upload their snapshots again, or delete them", english.Plural(s.LostChunkCount, "snapshot chunk", ""))
	}
	if s.Leader != "" && !slices.ContainsFunc(s.Workers, func(worker Worker) bool { return !worker.Incompatible && !worker.Draining }) {
		addError("idle", "no worker that takes tasks is connected, so rehearsals and forward stages wait")
	}
	for _, halt := range s.Halts {
		warnings = append(warnings, Warning{Kind: "halted", Message: halt.describe()})
	}
	return append(warnings, s.listNodeWarnings()...)
}

func (h *HaltProgress) describe() string {
	scope, author := "rollout "+h.Rollout, "by "+h.CreatedBy
	if h.All {
		scope = "all rollouts"
	}
	if !h.Committed {
		author = "is not committed"
	}
	return fmt.Sprintf("Halt of %s %s: %d of %d agents confirmed halt %s (clear it with `twin rollout resume %s`)",
		scope, author, h.ConfirmedCount, h.AgentCount, h.ID, cmp.Or(h.Rollout, "--all"))
}

func (s *Status) listNodeWarnings() (warnings []Warning) {
	var servers, workers, certificates []string
	for _, replica := range s.Replicas {
		if !replica.CanVote() {
			servers = append(servers, fmt.Sprintf("%s (%s)", replica.Address, replica.State))
		}
	}
	for _, worker := range s.Workers {
		if worker.Incompatible {
			workers = append(workers, fmt.Sprintf("%s (version %d)", worker.Address, worker.ModelVersion))
		}
	}
	for _, certificate := range s.ExpiringCertificates {
		certificates = append(certificates, fmt.Sprintf("%s %q at %s", certificate.Role, certificate.Name, certificate.ExpiresAt.Format(time.RFC3339)))
	}
	addNodes := func(kind, noun, problem string, names []string, count int) {
		if count == 0 {
			return
		}
		names = names[:min(len(names), maxWarningNameCount)]
		message := fmt.Sprintf("%s %s: %s", english.Plural(count, noun, ""), problem, strings.Join(names, ", "))
		if count > len(names) {
			message += fmt.Sprintf(" and %d more", count-len(names))
		}
		warnings = append(warnings, Warning{Kind: kind, Message: message})
	}
	addNodes("degraded", "server", "cannot vote", servers, len(servers))
	addNodes("incompatible", "worker", "with another model version, which gets no task", workers, len(workers))
	addNodes("disconnected", "worker", "disconnected in the last hour", s.Disconnected.Workers, len(s.Disconnected.Workers))
	addNodes("disconnected", "relay", "disconnected in the last hour", s.Disconnected.Relays, len(s.Disconnected.Relays))
	addNodes("disconnected", "host", "without a connected agent", s.Disconnected.Hosts, s.Disconnected.HostCount)
	addNodes("duplicate", "host", "with a second agent, which gets no permit", s.DuplicateHosts, len(s.DuplicateHosts))
	addNodes("renew", "certificate", "will expire within 30 days", certificates, len(certificates))
	return warnings
}
