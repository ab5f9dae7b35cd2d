package plan

import (
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// maxSampleSize bounds the hosts with which a rule compares a single host, so that its cost per report does not grow with the service.
const maxSampleSize = 64

func (h *Host) getFile() revision.HostFile {
	return revision.HostFile{Scope: h.GetScope(), Values: h.Observed}
}

// sampleFiles returns the values of up to maxSampleSize verified hosts for which isSelected holds, evenly spaced by name. It takes hosts
// without a vote only if there is no other, because only the leader knows which unrecorded hosts are connected.
func (s *State) sampleFiles(service *serviceState, isSelected func(*Host) bool) []revision.HostFile {
	var voting, others []revision.HostFile
	isCandidate := func(host *hostState) bool {
		return host.Trust == TrustVerified && !host.IsController && isSelected(host.Host)
	}
	for hosts := range slices.Chunk(service.hosts, 1+max(0, len(service.hosts)-1)/maxSampleSize) {
		switch index := slices.IndexFunc(hosts, isCandidate); {
		case index < 0:
		case s.hasVote(hosts[index]):
			voting = append(voting, hosts[index].getFile())
		case !s.predatesRestore(hosts[index].Host):
			others = append(others, hosts[index].getFile())
		}
	}
	if len(voting) == 0 {
		return others
	}
	return voting
}
