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
