package rollout

import (
	"fmt"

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
