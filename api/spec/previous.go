package spec

import (
	"cmp"
	"maps"
	"slices"
)

// These keys are only in Change.Previous. They describe the resources in the two versions of a manifest, with which
// the gate tells a repeated diff from one that follows a return to its old version.
const (
	OldResourcesKey = "pod.resources"
	NewResourcesKey = "pod.new_resources"
)

// IsValidValue reports whether a key accepts a value. An application key accepts any.
func IsValidValue(name string, value Value) bool {
	key := keysByName[normalizeKeyName(name)]
	if key == nil {
		return true
	}
	_, err := key.normalizeValue(string(value))
	return err == nil
}

// CheckPrevious refuses a change whose Previous contradicts the value that twin assumes for a built-in key which the
// fleet does not state, because its rehearsal would be that of another edit. It is for submissions only: Previous is
// outside the digest, so it must not affect a verdict.
func (v *ChangeValidator) CheckPrevious(c *Change) error {
	source := cmp.Or(c.source, &changeSource{})
	for _, service := range slices.Sorted(maps.Keys(c.Previous)) {
		for _, zone := range append(c.ListZones(service), "") {
			if key := v.findContradictedKey(c, service, zone); key != "" {
				return Errorf(source.file, source.keyLines[key], "%s of service %q was %s before the change, but the fleet does not state that, "+
					"so the edit would be rehearsed from an assumed value; add `%[1]s: %[3]s` to the service in fleet.yaml, and create a new snapshot",
					key, service, c.Previous[service][key])
			}
		}
	}
	return nil
}

func (v *ChangeValidator) findContradictedKey(c *Change, service, zone string) string {
	previous := c.Previous[service]
	keys := slices.DeleteFunc(c.GetEdit(service, zone).ListKeys(), func(key string) bool {
		return keysByName[key] == nil || previous[key] == "" || key == "replicas" // The recording shows the replicas.
	})
	if len(keys) == 0 {
		return ""
	}
	var pushed []Edit
	if v.ListPushedEdits != nil {
		pushed = v.ListPushedEdits(service, zone)
	}
	values, _ := v.fleet.ResolveValues(service, Inferred{}, pushed...) // ValidateChange reports the error.
	for _, key := range keys {
		if current := values[key]; current.Origin == OriginDefault &&
			(keysByName[key].Default == "" || !EqualValues(key, current.Value, previous[key])) {
			return key
		}
	}
	return ""
}
