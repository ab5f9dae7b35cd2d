package promimport

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// finding is something true of a service that rehearsals lack. key is one of spec's Unmodelled keys, or empty for a mere warning.
type finding struct{ key, description string }

// addUnmodelled makes those edits of service unverified that depend on the behavior that key stands for.
func (r *recording) addUnmodelled(service, key, description string) {
	r.findings[finding{key, description}] = append(r.findings[finding{key, description}], service)
}

// addWarnedService lists service in a warning.
func (r *recording) addWarnedService(warning, service string) { r.addUnmodelled(service, "", warning) }

// reportFindings turns the findings into settings and warnings.
func (r *recording) reportFindings() {
	descriptions := map[[2]string][]string{}
	for current, services := range r.findings {
		if current.key == "" {
			r.server.warnAboutNames(current.description, services)
			continue
		}
		r.server.warnAboutNames(fmt.Sprintf("services with %s, because %s", current.key, current.description), services)
		for _, service := range services {
			id := [2]string{service, current.key}
			descriptions[id] = append(descriptions[id], current.description)
		}
	}
	for id, texts := range descriptions {
		slices.Sort(texts)
		r.settings.addSettings(id[0], spec.Settings{id[1]: spec.EncodeValue(strings.Join(slices.Compact(texts), ", and "))})
	}
}
