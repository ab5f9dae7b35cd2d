package plan

import (
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api"
)

// A replica stands for one pod of a workload during the rollout that updates it, whose ID is its DiskID. It ignores the keys of all others.

const replicaSeparator = "~"

// FormatReplicaName returns the host name of a replica.
func FormatReplicaName(service string, index int) string {
	return service + replicaSeparator + strconv.Itoa(index)
}

// IsReplicaName reports whether host is a result of FormatReplicaName for service.
func IsReplicaName(host, service string) bool {
	suffix, hasService := strings.CutPrefix(host, service)
	return hasService && strings.HasPrefix(suffix, replicaSeparator)
}

func (h *Host) isReplica() bool { return IsReplicaName(h.Name, h.Service) }

// excludesHost reports whether host is a replica of another rollout.
func (r *Rollout) excludesHost(host *Host) bool { return host.isReplica() && host.DiskID != r.ID }

// ignoresWrite reports whether the host is a replica in whose pod write changes nothing. No stage lists such a write, because it is no evidence.
func (v *hostView) ignoresWrite(write *Write) bool {
	return v.isReplica() && !write.HasRollout(v.DiskID) && v.observed.GetValue(api.WorkloadRolloutKey) == write.Target.GetValue(api.WorkloadRolloutKey)
}

// needsNoStage reports whether the host takes a write without a stage's rollout at once.
func (v *hostView) needsNoStage(write *Write) bool {
	return (v.isJoining() || v.ignoresWrite(write)) && !write.isPartial
}

// addAbsentReplicas adds the replicas of rollout to hosts if none of them is connected. Their controller is then down, and would have to
// update the remaining ones after the completion, when no failure reverses them.
func (s *State) addAbsentReplicas(hosts *HostSet, rollout *rolloutState) {
	if len(rollout.targets) != 1 {
		return
	}
	service := s.services[rollout.targets[0].Service]
	isOwn := func(host *hostState) bool { return host.DiskID == rollout.ID && host.isReplica() }
	if slices.ContainsFunc(s.getSummary(service).connected, isOwn) {
		return
	}
	for _, host := range service.hosts {
		if isOwn(host) && host.presence != PresenceReconnecting && !s.getView(host).holdsRollout(rollout) {
			hosts.AddHost(host.Name, "")
		}
	}
}

// isRemovedReplica reports whether h is a replica that will never return to apply difference. One returns only for the reversal of its own rollout.
func (h *hostState) isRemovedReplica(difference Difference) bool {
	return h.isReplica() && !h.presence.isConnected() && (difference.Rollout != h.DiskID || string(difference.From) != strconv.Quote(h.DiskID))
}
