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
	// Message is the line of `twin status`, which scripts match. It has commands in backticks.
	Message string `json:"message"`
	// Detail is a further sentence for the web console.
	Detail string `json:"detail,omitempty"`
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
		addError("lost", "no server has %d snapshot chunks; upload their snapshots again, or delete them", s.LostChunkCount)
	}
	if s.Leader != "" && !slices.ContainsFunc(s.Workers, func(worker Worker) bool { return !worker.Incompatible && !worker.Draining && !worker.DiskStalled }) {
		addError("idle", "no worker that takes tasks is connected, so rehearsals and forward stages wait")
	}
	for _, halt := range s.Halts {
		warnings = append(warnings, halt.buildWarning())
	}
	return append(warnings, s.listNodeWarnings()...)
}

func (h *HaltProgress) buildWarning() Warning {
	scope, author, suffix := "rollout "+h.Rollout, "by "+h.CreatedBy, ""
	if h.All {
		scope, suffix = "all rollouts", " of all rollouts"
	}
	if !h.Committed {
		author = "is not committed"
	}
	message := fmt.Sprintf("%d of %d agents have confirmed halt %s%s (clear it with `twin rollout resume %s`)",
		h.ConfirmedCount, h.AgentCount, h.ID, suffix, cmp.Or(h.Rollout, "--all"))
	if h.Reason != "" {
		message += ": " + h.Reason
	}
	return Warning{Kind: "halted", Message: message, Detail: fmt.Sprintf("Halt of %s %s", scope, author)}
}

// formatWarningNames lists the first of names, which are themselves the first of count.
func formatWarningNames(names []string, count int) string {
	names = names[:min(len(names), maxWarningNameCount)]
	if count > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), count-len(names))
	}
	return strings.Join(names, ", ")
}

func (s *Status) listNodeWarnings() (warnings []Warning) {
	var servers, workers, stalledWorkers, certificates []string
	for _, replica := range s.Replicas {
		if !replica.CanVote() {
			servers = append(servers, fmt.Sprintf("%s (%s)", replica.Address, replica.State))
		}
	}
	for _, worker := range s.Workers {
		if worker.Incompatible {
			workers = append(workers, fmt.Sprintf("%s (version %d)", worker.Address, worker.ModelVersion))
		}
		if worker.DiskStalled {
			stalledWorkers = append(stalledWorkers, worker.Address)
		}
	}
	addNodes := func(kind, noun, problem, detail string, names []string, count int) {
		if count > 0 {
			warnings = append(warnings, Warning{Kind: kind, Message: english.Plural(count, noun, "") + problem + ": " + formatWarningNames(names, count), Detail: detail})
		}
	}
	addNodes("degraded", "server", " cannot vote", "", servers, len(servers))
	addNodes("incompatible", "worker", " of another model version", "Such a worker gets no task", workers, len(workers))
	addNodes("degraded", "worker", " with a stalled disk", "Such a worker gets no task", stalledWorkers, len(stalledWorkers))
	addNodes("disconnected", "worker", "", "This covers the last hour", s.Disconnected.Workers, len(s.Disconnected.Workers))
	addNodes("disconnected", "relay", "", "This covers the last hour", s.Disconnected.Relays, len(s.Disconnected.Relays))
	addNodes("disconnected", "agent", "", "", s.Disconnected.Hosts, s.Disconnected.HostCount)
	if count := len(s.DuplicateHosts); count > 0 {
		message := fmt.Sprintf("%d host names, such as %q, have a second agent, which gets no permit", count, s.DuplicateHosts[0])
		warnings = append(warnings, Warning{Kind: "duplicate", Message: message, Detail: "Names: " + formatWarningNames(s.DuplicateHosts, count)})
	}
	for _, certificate := range s.ExpiringCertificates {
		certificates = append(certificates, fmt.Sprintf("%s %q at %s", certificate.Role, certificate.Name, certificate.ExpiresAt.Format(time.RFC3339)))
	}
	if count := len(certificates); count > 0 {
		message := fmt.Sprintf("%d certificates expire within 30 days, first that of %s", count, certificates[0])
		warnings = append(warnings, Warning{Kind: "renew", Message: message, Detail: "Certificates: " + formatWarningNames(certificates, count)})
	}
	return warnings
}
