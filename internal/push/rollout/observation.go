package rollout

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/health"
)

const (
	// MaxHealthReportCount bounds the reports in a presence, and so the rollouts that watch one host.
	MaxHealthReportCount = 128
	maxPresenceBytes     = 64 << 10
	maxDiskIDBytes       = 64
)

// Observation is the input of one planning step. The planner does not modify it, and takes
// Recording, Agents and Limits for unchanged while the pointers are.
type Observation struct {
	// Rollout, IsHalted, Records, Open and Policy come from one view of the ledger.
	Rollout  *Rollout
	IsHalted bool
	// Records holds the rollout's hosts by name. It changes only with Rollout.Revision.
	Records map[string]HostRecord
	Open    []Rollout
	Policy  *spec.Policy
	// IsBlocked is true for the hosts that get no permit of Rollout until they have caught up with another one.
	IsBlocked map[string]bool
	// IsStranded is true for those of IsBlocked that get a permit in a stage without other hosts.
	IsStranded map[string]bool
	// IsExcluded is the result of FindExcludedHosts.
	IsExcluded map[string]bool
	// MergedKeys holds the keys of the rollouts in Rollout.MergedRollouts.
	MergedKeys []string
	// IsOverwritten is the result of FindOverwrittenHosts.
	IsOverwritten map[string]bool
	// UninvolvedRollouts is the result of ListUninvolvedRollouts.
	UninvolvedRollouts []string
	// Recording may be empty: a revert needs none.
	Recording *Recording
	Agents    *Agents
	// Lifecycles includes Agents.
	Lifecycles Lifecycles
	// Limits is nil until it is loaded, and LimitsError then says why. Only forward stages need it.
	Limits      *Limits
	LimitsError error
	// Signals is nil unless the policy has signals.
	Signals *Signals
	// CPUCorrections has an entry for each host whose CPU other rollouts have changed.
	CPUCorrections map[string]CPUCorrection
}

// CPUCorrection is the part of a change of one host's CPU that Limits does not include.
type CPUCorrection struct {
	// Factor multiplies the past CPU of a host of the current stage. Zero means 1.
	Factor spec.Ratio
	// IsUpperBound is true if the actual factor may be smaller. The comparison group then prefers other hosts.
	IsUpperBound bool
}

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

// Limits holds the effect with which a change was rehearsed.
type Limits struct {
	// Services holds the changed services and their hard callers, by name.
	Services map[string]ServiceLimits
}

// ServiceLimits is the part of Limits for one service.
type ServiceLimits struct {
	health.Limits
	// StartupTime is the rehearsed startup time before the change. It is 0 if that was only a default.
	StartupTime spec.Duration
	// RestartTime is how long the change was rehearsed to keep a host down. It is 0 for a hot reload.
	RestartTime spec.Duration
	// ModelledCPUCost is the part of Envelope.CPUCost that other keys than opaque ones explain. It is 0 without an opaque key.
	ModelledCPUCost spec.Ratio
	// Callers holds the services with a hard call to this one.
	Callers []string
}

// Signals holds the results of the policy's queries. signals.Result describes its maps.
type Signals struct {
	// ReadAt is SignalWindow.Now of the reading.
	ReadAt       controller.Millis
	ErrorRates   map[string]health.Reading
	IsMissing    map[string]bool
	IsStalled    map[string]bool
	DesiredSizes map[string]health.DesiredSize
	// Err is set if a query has no complete result.
	Err error
}

func (s *Signals) hasSamples(host string) bool {
	_, hasSeries := s.ErrorRates[host]
	return hasSeries && !s.IsMissing[host]
}

func (s *Signals) describeMissingSamples(service string) string {
	text := fmt.Sprintf("the policy's signals: no current sample shows the effect on service %q", service)
	if s.Err != nil {
		return fmt.Sprintf("%s: %v", text, s.Err)
	}
	return text + "; if it exports none, add it to signals.exempt_services"
}

// SignalWindow holds the times, on the rollout's clock, that a reading of the signals depends on.
type SignalWindow struct {
	StageStartedAt, AppliedAt, Now controller.Millis
	Bake                           spec.Duration
}

// IsBakeOver reports whether the reading can be the stage's last.
func (w SignalWindow) IsBakeOver() bool { return spec.Duration(w.Now-w.AppliedAt) >= w.Bake }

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
