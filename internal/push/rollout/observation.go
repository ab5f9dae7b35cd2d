package rollout

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

const (
	// MaxHealthReportCount bounds the reports in the presence that an agent sends.
	MaxHealthReportCount = 128
	maxPresenceBytes     = 64 << 10
	maxDiskIDBytes       = 64
)

// Agents holds the presence of each connected host.
type Agents struct {
	ByName    map[string]*twinv1.HostPresence
	ByService map[string][]*twinv1.HostPresence
	// IsStopped holds the disconnected hosts from which this server has had a shutdown notice while they were healthy.
	IsStopped map[string]bool
}

// NewAgents returns an empty Agents with room for hostCount hosts.
func NewAgents(hostCount int) *Agents {
	return &Agents{ByName: make(map[string]*twinv1.HostPresence, hostCount), ByService: map[string][]*twinv1.HostPresence{}}
}

// AddAgent adds a host that a does not have yet.
func (a *Agents) AddAgent(presence *twinv1.HostPresence) {
	a.ByName[presence.GetHost()] = presence
	a.ByService[presence.GetService()] = append(a.ByService[presence.GetService()], presence)
}

// ReplaceAgents returns a copy of a with the presence of each host in changes, or without the host if that is nil.
// It shares the lists of the other services with a, and has no IsStopped.
func (a *Agents) ReplaceAgents(changes map[string]*twinv1.HostPresence) *Agents {
	next := &Agents{ByName: maps.Clone(a.ByName), ByService: maps.Clone(a.ByService)}
	isCopied := map[string]bool{}
	copyService := func(service string) {
		if isCopied[service] {
			return
		}
		var presences []*twinv1.HostPresence
		for _, presence := range a.ByService[service] {
			if replacement, isChanged := changes[presence.GetHost()]; !isChanged {
				presences = append(presences, presence)
			} else if replacement != nil && replacement.GetService() == service {
				presences = append(presences, replacement)
			}
		}
		if isCopied[service], next.ByService[service] = true, presences; len(presences) == 0 {
			delete(next.ByService, service)
		}
	}
	for _, host := range slices.Sorted(maps.Keys(changes)) {
		previous, presence := a.ByName[host], changes[host]
		if previous != nil {
			copyService(previous.GetService())
		}
		switch {
		case presence == nil:
			delete(next.ByName, host)
		case previous != nil && previous.GetService() == presence.GetService():
			next.ByName[host] = presence
		default:
			copyService(presence.GetService())
			next.AddAgent(presence)
		}
	}
	return next
}

// hasEqualConnection ignores what changes with each halt and survey.
func hasEqualConnection(a, b *twinv1.HostPresence) bool {
	return a == b || a.GetHost() == b.GetHost() && a.GetInstance() == b.GetInstance() && a.GetDiskId() == b.GetDiskId() && a.GetUnavailable() == b.GetUnavailable()
}

// ScanChangedAgents yields, from a and from previous, at least the presences of the hosts whose connection, service, disk or health differs.
func (a *Agents) ScanChangedAgents(previous *Agents) iter.Seq[*twinv1.HostPresence] {
	return func(yield func(*twinv1.HostPresence) bool) {
		for _, pair := range [][2]*Agents{{a, previous}, {previous, a}} {
			for service, presences := range pair[0].ByService {
				others := pair[1].ByService[service]
				if len(others) == len(presences) && len(others) > 0 && &others[0] == &presences[0] {
					continue
				}
				for index, presence := range presences {
					if (index >= len(others) || !hasEqualConnection(others[index], presence)) && !yield(presence) {
						return
					}
				}
			}
		}
	}
}

// ValidatePresence checks the names and the size of a presence that comes from an agent.
func ValidatePresence(presence *twinv1.HostPresence) error {
	if size := proto.Size(presence); size > maxPresenceBytes {
		return fmt.Errorf("the presence has %d bytes; the limit is %d", size, maxPresenceBytes)
	}
	if size := len(presence.GetDiskId()); size > maxDiskIDBytes {
		return fmt.Errorf("disk_id has %d bytes; the limit is %d", size, maxDiskIDBytes)
	}
	return ValidateMember(Member{Name: presence.GetHost(), Service: presence.GetService()})
}

// CheckAgentRelease refuses an agent of release 0.2.0, which has no instance.
func CheckAgentRelease(presence *twinv1.HostPresence) error {
	if presence.GetInstance() == "" {
		return fmt.Errorf("the agent of host %q runs release 0.2.0, which has no rolling upgrade: restart it with this release", presence.GetHost())
	}
	return nil
}
