package rollout

import (
	"slices"
)

// SharesKey reports whether a key of d is, contains or is a member of one of keys.
func (d *Definition) SharesKey(keys []string) bool {
	return slices.ContainsFunc(d.Keys, func(own string) bool {
		return slices.ContainsFunc(keys, func(key string) bool { return ContainsKey(key, own) || ContainsKey(own, key) })
	})
}

// SharesService reports whether d changes one of services.
func (d *Definition) SharesService(services []string) bool {
	return slices.ContainsFunc(services, func(service string) bool {
		_, found := slices.BinarySearch(d.Services, service)
		return found
	})
}
