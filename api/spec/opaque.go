package spec

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/agnivade/levenshtein"
	"go.yaml.in/yaml/v4"
)

// Envelope bounds an effect that nobody knows, as factors. A zero field is not stated.
type Envelope struct {
	CPUCost     Ratio `json:"cpu_cost,omitempty"`
	StartupTime Ratio `json:"startup_time,omitempty"`
}

func (d *decoder) bindEnvelope(envelope *Envelope) func(string, *yaml.Node) {
	parse := newRangeParser(parseFactor, One, 100*One)
	return func(name string, node *yaml.Node) {
		d.readFields(name, node, fields{
			cpuCostKey:     bindScalar(d, &envelope.CPUCost, parse),
			startupTimeKey: bindScalar(d, &envelope.StartupTime, parse),
		})
	}
}

// IsOpaque reports whether nobody stated the effect of a key: it is not built in or inert, and has no effects.
func (f *FleetConfig) IsOpaque(key string) bool {
	if keysByName[key] != nil || len(f.Keys[key].Effects) > 0 || f.IsControllerSetting(key) || slices.Contains(ContextKeys, key) ||
		strings.HasPrefix(key, InertMetadataPrefix) {
		return false
	}
	for _, name := range listKeyAndParents(key) {
		if declaration, isDeclared := f.Keys[name]; isDeclared {
			return !declaration.Inert
		}
	}
	return true
}

// listKeyAndParents returns db.pool.max, db.pool and db for db.pool.max.
func listKeyAndParents(key string) []string {
	names := []string{key}
	for index := len(key) - 1; index > 0; index-- {
		if key[index] == '.' {
			names = append(names, key[:index])
		}
	}
	return names
}

// ListOpaqueKeys returns the sorted opaque keys of a change.
func (f *FleetConfig) ListOpaqueKeys(change *Change) []string {
	return slices.DeleteFunc(change.ListKeys(), func(key string) bool { return !f.IsOpaque(key) })
}

// GivesOpaqueKey reports whether change gives a service an opaque key in some zone.
func (f *FleetConfig) GivesOpaqueKey(change *Change, service string) bool {
	return slices.ContainsFunc(append(change.ListZones(service), ""), func(zone string) bool {
		return slices.ContainsFunc(change.GetEdit(service, zone).ListKeys(), f.IsOpaque)
	})
}

// PinEnvelope returns the change to rehearse. If it has an opaque key, the factors that its envelope does not
// state are those of policyEnvelope. They are then part of its digest, so a verdict does not depend on the policy.
func (f *FleetConfig) PinEnvelope(change *Change, policyEnvelope Envelope) *Change {
	if len(f.ListOpaqueKeys(change)) == 0 {
		return change
	}
	pinned := *change
	pinned.Envelope.CPUCost = cmp.Or(change.Envelope.CPUCost, policyEnvelope.CPUCost)
	pinned.Envelope.StartupTime = cmp.Or(change.Envelope.StartupTime, policyEnvelope.StartupTime)
	return &pinned
}

// isBuiltInSection reports whether name is the part of a built-in key before its dot, such as autoscaler.
func isBuiltInSection(name string) bool {
	prefix := normalizeName(name) + "."
	return slices.ContainsFunc(builtInKeys, func(key Key) bool { return strings.HasPrefix(key.Name, prefix) })
}

// CheckKey returns an *InputError if the key is neither built in nor declared, but resembles one that is.
// Rehearsed as opaque, such a key would pass without the effect that its author means.
func (f *FleetConfig) CheckKey(name string) error {
	if _, isDeclared := f.Keys[name]; isDeclared || keysByName[name] != nil || f.IsControllerSetting(name) {
		return nil
	}
	const message = "key %q is neither built in nor declared under `keys` in fleet.yaml%s"
	if unescaped, isEscaped := UnescapeKey(name); isEscaped {
		builtIn := keysByName[normalizeName(unescaped)]
		return Errorf("", 0, message, name, fmt.Sprintf("; did you mean the %s %q? If the application has its own key %q, declare it as `%s: {}`",
			builtIn.Type, builtIn.Name, unescaped, name))
	}
	known := slices.AppendSeq(slices.Collect(maps.Keys(keysByName)), maps.Keys(f.Keys))
	if section, _, _ := strings.Cut(name, "."); isBuiltInSection(section) && section != name {
		return Errorf("", 0, message, name, SuggestName(name, sortUnique(known)))
	}
	similar := slices.DeleteFunc(known, func(knownName string) bool { return !isNearMiss(name, knownName) })
	if len(similar) == 0 {
		return nil
	}
	return Errorf("", 0, message, name, fmt.Sprintf("; did you mean %q? If not, declare it as `%s: {}`", slices.Min(similar), name))
}

// isNearMiss reports whether name is probably a misspelling of known. Names that differ in a number, such as
// feature_v1 and feature_v2, are distinct, and so are a minimum and a maximum.
func isNearMiss(name, known string) bool {
	if _, member, hasSection := strings.Cut(known, "."); hasSection && strings.Contains(member, "_") && normalizeName(name) == member {
		return true
	}
	if strings.HasSuffix(name, "."+known) || strings.HasSuffix(name, "_"+known) {
		return false
	}
	name, known = foldSpelling(name), foldSpelling(known)
	maxDistance := min(len(known)/5, 2)
	if max(len(name)-len(known), len(known)-len(name)) > maxDistance {
		return false
	}
	if name == known {
		return true
	}
	if removeQualifiers(name) == removeQualifiers(known) {
		return false
	}
	distance := levenshtein.ComputeDistance(name, known)
	hasSameLetters := slices.Equal(slices.Sorted(slices.Values([]byte(name))), slices.Sorted(slices.Values([]byte(known))))
	return distance <= maxDistance || distance == 2 && hasSameLetters
}

// foldSpelling removes letter case and separators.
func foldSpelling(name string) string {
	return strings.Map(func(character rune) rune {
		if strings.ContainsRune("_-. ", character) {
			return -1
		}
		return unicode.ToLower(character)
	}, name)
}

var qualifierPattern = regexp.MustCompile(`\d|min|max`)

func removeQualifiers(name string) string { return qualifierPattern.ReplaceAllString(name, "") }
