package legacy

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// Value is the JSON text of a key's value. The empty string means that the key is absent.
type Value string

// fingerprintBytes is the length of a hashed fingerprint, without its prefix.
const fingerprintBytes = 32

// NewValue converts a value of a change or of fleet.yaml.
func NewValue(value spec.Value) Value {
	encoded, _ := value.MarshalJSON() // Valid JSON and strings always encode.
	return Value(encoded)
}

// Decode is the inverse of NewValue. v must not be empty.
func (v Value) Decode() (value spec.Value) {
	if value.UnmarshalJSON([]byte(v)) != nil {
		return spec.NewStringValue(string(v))
	}
	return value
}

// normalizeValue removes differences in white space, escapes and the order of members from reported JSON text.
func normalizeValue(text string) Value {
	if text == "" {
		return ""
	}
	return NewValue(Value(text).Decode())
}

// computeFingerprint returns a short text that is equal only for equal values, and never empty.
func (v Value) computeFingerprint() string {
	if len(v) <= fingerprintBytes {
		return "=" + string(v)
	}
	digest := sha256.Sum256([]byte(v))
	return fmt.Sprintf("#%x", digest[:fingerprintBytes/2])
}

// EqualValues reports whether two values of key mean the same, as 240s and 4m do for a built-in key.
func EqualValues(key string, a, b Value) bool {
	return a == b || a != "" && b != "" && spec.EqualValues(key, a.Decode(), b.Decode())
}

// GetGivenValue returns the value that fleet.yaml states for a key of a service.
func GetGivenValue(fleet *spec.FleetConfig, service, key string) Value {
	for _, settings := range listGivenSettings(fleet, service) {
		if value, isGiven := settings[key]; isGiven {
			return NewValue(value)
		}
	}
	return ""
}

// listGivenSettings returns the sections of fleet.yaml that apply to a service, in descending precedence.
func listGivenSettings(fleet *spec.FleetConfig, service string) []spec.Settings {
	return []spec.Settings{fleet.Services[service], fleet.Imported[service], fleet.Defaults, fleet.ImportedDefaults}
}

// listComparedValues returns the given values with which hosts' files are compared. A built-in key describes
// the platform rather than the file, and a snapshot has no secret values.
func listComparedValues(fleet *spec.FleetConfig, service string) map[string]Value {
	compared := map[string]Value{}
	for _, settings := range slices.Backward(listGivenSettings(fleet, service)) {
		for key, value := range settings {
			if !spec.IsBuiltInKey(key) && fleet.RedactValue(key, value) != spec.RedactedValue {
				compared[key] = NewValue(value)
			}
		}
	}
	return compared
}

// IsOutdatedCorrection reports whether s corrects a value that fleet.yaml does not give to service.
func (s *Setting) IsOutdatedCorrection(fleet *spec.FleetConfig, service string) bool {
	if name, isController := strings.CutPrefix(s.Key, spec.ControllerKeyPrefix); isController && service == "" && s.Corrects != nil {
		var reverted spec.ControllerProcess
		return json.Unmarshal([]byte(*s.Corrects), &reverted) != nil || !fleet.HasController(spec.ControllerName(name), reverted)
	}
	return s.Corrects != nil && !EqualValues(s.Key, *s.Corrects, GetGivenValue(fleet, service, s.Key))
}

// SelectEffective returns the config as it applies to a recording: with the recording's names of zones and its secret keys, and without
// the corrections of values that fleet.yaml does not have.
func (c *ServiceConfig) SelectEffective(fleet *spec.FleetConfig, zones []snapshot.Zone, service string) ServiceConfig {
	// An exception keeps a committed value from the hosts of its layer, whatever fleet.yaml states.
	isException := func(setting Setting) bool {
		return slices.ContainsFunc(c.Committed, func(committed Setting) bool {
			return committed.Corrects == nil && committed.Key == setting.Key && committed.Sequence < setting.Sequence
		})
	}
	selectSettings := func(settings []Setting) (selected []Setting) {
		for _, setting := range settings {
			if setting.IsOutdatedCorrection(fleet, service) && !isException(setting) {
				continue
			}
			for _, zone := range listCurrentZones(setting, zones) {
				setting.Zone = zone
				selected = append(selected, setting.Declassify(fleet))
			}
		}
		return selected
	}
	effective := ServiceConfig{Committed: selectSettings(c.Committed)}
	for _, layer := range c.Layers {
		layer.Settings = selectSettings(layer.Settings)
		effective.Layers = append(effective.Layers, layer)
	}
	return effective
}
