package promimport

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// unmodelledFact is something true of a service that rehearsals lack. key is one of spec's Unmodelled keys.
type unmodelledFact struct{ key, description string }

// addUnmodelled makes those edits of service unverified that depend on the behavior that key stands for.
func (r *recording) addUnmodelled(service, key, description string) {
	fact := unmodelledFact{key, description}
	if services := r.unmodelled[fact]; len(services) == 0 || services[len(services)-1] != service {
		r.unmodelled[fact] = append(services, service)
	}
}

// reportUnmodelled turns the facts into settings and warnings.
func (r *recording) reportUnmodelled() {
	descriptions := map[[2]string][]string{}
	for fact, services := range r.unmodelled {
		r.server.warnAboutNames(fmt.Sprintf("services whose dependent edits are unverified, because %s (%s)", fact.description, fact.key), services)
		for _, service := range services {
			descriptions[[2]string{service, fact.key}] = append(descriptions[[2]string{service, fact.key}], fact.description)
		}
	}
	for id, texts := range descriptions {
		slices.Sort(texts)
		r.settings.addSettings(id[0], spec.Settings{id[1]: spec.EncodeValue(strings.Join(slices.Compact(texts), ", and "))})
	}
}
