package plan

import (
	"slices"

	"github.com/kobaltline/twin/internal/push/revision"
)

// maxPublicValueCount bounds Service.PublicValues. An older value is hidden again.
const maxPublicValueCount = 32

// IsPublicValue reports whether a value of a once secret path came after the declaration that is still in force.
func (r *Recording) IsPublicValue(service *Service, leaf revision.Leaf) bool {
	return !r.IsSecret(leaf.Path) && slices.Contains(service.PublicValues, revision.Leaf{Path: leaf.Path, Value: leaf.Value})
}

// addPublicValues follows the start of edits, and adds their values and those of fleet.yaml.
func (service *Service) addPublicValues(edits []Edit, given revision.Values) {
	for _, edit := range edits {
		if edit.IsSecret || !service.Secrets.Overlaps(edit.Path) {
			continue
		}
		for _, value := range []revision.Value{given.GetValue(edit.Path), revision.Value(edit.Value)} {
			leaf := revision.Leaf{Path: edit.Path, Value: value}
			others := slices.DeleteFunc(slices.Clone(service.PublicValues), func(other revision.Leaf) bool { return other == leaf })
			service.PublicValues = append(others[max(0, len(others)+1-maxPublicValueCount):], leaf)
		}
	}
}

// IsSecret reports whether a path of service has had a secret value, as far as the ledger or an agent knows.
func (s *State) IsSecret(service string, path revision.Path) bool {
	found := s.findService(service)
	isMarkedSecret := func(host *hostState) bool { return host.Secrets.Overlaps(path) }
	return s.isSecret(found, path) || !s.recording.Fleet.IsReadInPublic(string(path)) && slices.ContainsFunc(found.hosts, isMarkedSecret)
}

// IsSecretValue reports whether no document may show a value of service. editedHost is empty unless the value is the drift of that host.
func (s *State) IsSecretValue(service string, leaf revision.Leaf, editedHost string) bool {
	if host := s.GetHost(editedHost); host != nil && s.recording.Fleet.IsDeclaredPublic(string(leaf.Path)) &&
		revision.Values(host.Drift).ListPaths().Has(leaf.Path) && !revision.Values(host.Unexplained).ListPaths().Has(leaf.Path) {
		return false
	}
	return s.IsSecret(service, leaf.Path) && !s.recording.IsPublicValue(s.GetService(service), leaf)
}
