package rollout

import (
	"cmp"
	"slices"

	"github.com/kobaltline/twin/internal/push/health"
)

// Suspect is a health.Suspect with its surprise, in the form that the ledger stores.
type Suspect struct {
	// Service is empty for the hosts of all changed services.
	Service  string       `json:"service,omitempty"`
	Check    health.Check `json:"check"`
	Surprise int64        `json:"surprise"`
}

func decodeSuspects(suspects []Suspect, watched []*serviceInventory) map[health.Suspect]int64 {
	indexes, surprises := map[string]int{"": health.AllServices}, map[health.Suspect]int64{}
	for index, service := range watched {
		indexes[service.name] = index
	}
	for _, suspect := range suspects {
		if index, found := indexes[suspect.Service]; found {
			surprises[health.Suspect{Service: index, Check: suspect.Check}] = suspect.Surprise
		}
	}
	return surprises
}

func encodeSuspects(surprises map[health.Suspect]int64, watched []*serviceInventory) (suspects []Suspect) {
	for key, surprise := range surprises {
		suspect := Suspect{Check: key.Check, Surprise: surprise}
		if key.Service != health.AllServices {
			suspect.Service = watched[key.Service].name
		}
		suspects = append(suspects, suspect)
	}
	slices.SortFunc(suspects, func(a, b Suspect) int {
		return cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Check, b.Check))
	})
	return suspects
}

// markSuspects sets isSuspect of each service for which health.Judgment.IsUnproven is true. It reports whether
// one of them has a host for a second sample, and returns the name of one whose updated hosts still fail, or "".
func (a *assessment) markSuspects() (hasCandidate bool, failingService string) {
	for index, service := range a.watched {
		if service.isSuspect = a.IsUnproven(index, &a.evidence[index]); !service.isSuspect {
			continue
		}
		hasCandidate = hasCandidate || slices.ContainsFunc(service.candidates, func(host *observedHost) bool { return !host.agent.GetUnavailable() })
		if cohorts := &a.evidence[index].Cohorts; cohorts[health.CohortEarlier].ConfirmedCount+cohorts[health.CohortStage].ConfirmedCount > 0 {
			failingService = cmp.Or(failingService, service.name)
		}
	}
	return hasCandidate, failingService
}
