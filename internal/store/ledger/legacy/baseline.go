package legacy

import (
	"encoding/json"
	"slices"

	"github.com/kobaltline/twin/api/spec"
)

// Baseline holds the earlier values of a committed key against which a series of small steps is judged.
type Baseline struct {
	// Original is the value before the first rollout of the key.
	Original Value `json:"original,omitempty"`
	// Accepted is the value at AcceptedRevision, at which the service's last rollout with an `accept` completed.
	// That is 0 if the key had not been pushed by then.
	Accepted         Value  `json:"accepted,omitempty"`
	AcceptedRevision uint64 `json:"accepted_revision,omitempty"`
	// Stated is the result of EncodeStatedValues at the start of that rollout.
	Stated Value `json:"stated,omitempty"`
	// Given is the key's value in fleet.yaml at the start of its last rollout. Lowest and Highest bound the numeric values
	// that rollouts have replaced since fleet.yaml has had that value, and since the last `accept`.
	Given   Value `json:"given,omitempty"`
	Lowest  Value `json:"lowest,omitempty"`
	Highest Value `json:"highest,omitempty"`
	// IsBundled marks a setting whose rollout alters another modelled key of the same hosts. The new value may be a trade
	// against that key, beside which no earlier value has existed. So SetBaselines moves Lowest and Highest to the next two
	// fields. Each has one result of EncodeStatedValues per line, with an extreme and the old values of those other keys.
	// A later line has a later config, and a less extreme value.
	IsBundled      bool  `json:"bundled,omitempty"`
	BundledLowest  Value `json:"bundled_lowest,omitempty"`
	BundledHighest Value `json:"bundled_highest,omitempty"`
	// IsGivenReverted is true if a revert has taken Given back. Original is then the value that the revert restored.
	IsGivenReverted bool `json:"given_reverted,omitempty"`
	// StartupTime is what the stages of the setting's own rollout measured. GetBaseline omits it.
	StartupTime StartupTime `json:"startup_time,omitzero"`
}

// parseMagnitude reads a number or a duration.
func parseMagnitude(value Value) (magnitude int64, isNumeric bool) {
	if value == "" {
		return 0, false
	}
	if number, err := spec.ParseRatio(string(value.Decode())); err == nil {
		return int64(number), true
	}
	duration, err := spec.ParseDuration(string(value.Decode()))
	return int64(duration), err == nil
}

// IsRestoredBy reports whether setting has the original value, or given. An export of either could not be told from the unchanged fleet.yaml.
func (b *Baseline) IsRestoredBy(setting *Setting, given Value) bool {
	return slices.ContainsFunc([]Value{b.Original, given}, func(value Value) bool { return value != "" && EqualValues(setting.Key, setting.Value, value) })
}

// EncodeStatedValues takes the values that fleet.yaml gives to a service's pushed keys.
func EncodeStatedValues(values map[string]Value) Value {
	if len(values) == 0 {
		return ""
	}
	encoded, _ := json.Marshal(values) // Plain data always encodes.
	return Value(encoded)
}

// GetStatedValue returns the value of key in b.Stated, or the empty one.
func (b Baseline) GetStatedValue(key string) Value { return decodeStatedValues(b.Stated)[key] }

func decodeStatedValues(encoded Value) (values map[string]Value) {
	if encoded != "" {
		_ = json.Unmarshal([]byte(encoded), &values) // Only the empty value is invalid.
	}
	return values
}

// GetBaseline returns the baseline of an element of c.Committed.
func (c *ServiceConfig) GetBaseline(setting Setting) Baseline {
	baseline := setting.Baseline
	baseline.StartupTime = StartupTime{}
	if baseline == (Baseline{}) {
		baseline.Original = setting.Old
	}
	for _, other := range c.Committed {
		if revision := other.Baseline.AcceptedRevision; revision >= setting.CommitRevision && revision > baseline.AcceptedRevision {
			baseline.copyExtremes(Baseline{})
			if setting.Zone == "" {
				baseline.Accepted, baseline.AcceptedRevision, baseline.Stated = setting.Value, revision, other.Baseline.Stated
			}
		}
	}
	return baseline
}

// SetBaselines precedes CommitSettings(settings), and continues the baselines of their keys. The setting of a single zone
// has only the original value and its own extremes, because a baseline is one config for a whole service.
func (c *ServiceConfig) SetBaselines(settings []Setting, hasAccept bool) {
	oldValuesByZone := listBundledOldValues(settings)
	for index := range settings {
		setting := &settings[index]
		if setting.IsSecret {
			continue
		}
		baseline, given := c.findPreviousBaseline(setting), setting.Baseline.Given
		if setting.Zone != "" {
			own := c.findZoneBaseline(setting)
			baseline.copyExtremes(own)
			baseline.Given = own.Given
		}
		if given != "" && !EqualValues(setting.Key, given, baseline.Given) {
			baseline.copyExtremes(Baseline{})
			baseline.IsGivenReverted = false
		}
		baseline.AddReplacedValue(setting.Old)
		if setting.Baseline.IsBundled {
			baseline.bundleExtremes(setting.Key, oldValuesByZone[setting.Zone])
		}
		if baseline.IsRestoredBy(setting, given) || hasAccept {
			baseline = Baseline{Original: baseline.Original, IsGivenReverted: baseline.IsGivenReverted && !EqualValues(setting.Key, setting.Value, given)}
		}
		if setting.Zone != "" {
			baseline.Accepted, baseline.AcceptedRevision, baseline.Stated = "", 0, ""
		} else if hasAccept {
			baseline.Accepted, baseline.AcceptedRevision, baseline.Stated = setting.Value, setting.CommitRevision, setting.Baseline.Stated
		}
		baseline.Given = given
		setting.Baseline = baseline
	}
}

// FindBaselineSetting returns the committed setting that has the baseline of key: the correction of a revert that still
// applies to given, or else the setting of all zones, or else that of some zone, without its extremes.
func (c *ServiceConfig) FindBaselineSetting(key string, given Value) (found Setting, isFound bool) {
	for _, setting := range c.Committed {
		switch {
		case setting.Key != key || setting.IsSecret:
		case setting.Corrects == nil && (!isFound || setting.Zone == ""):
			found, isFound = setting, true
			if found.Zone != "" {
				found.Baseline.copyExtremes(Baseline{})
			}
		case isFound && EqualValues(key, c.GetBaseline(found).Original, given): // Then given is no export.
		case setting.Corrects != nil && setting.Sequence == 0 && setting.Zone == "" && given != "" && EqualValues(key, *setting.Corrects, given):
			setting.Baseline = Baseline{Original: setting.Value, Given: given, IsGivenReverted: true}
			return setting, true
		}
	}
	return found, isFound
}

func (c *ServiceConfig) findPreviousBaseline(setting *Setting) Baseline {
	if previous, isFound := c.FindBaselineSetting(setting.Key, setting.Baseline.Given); isFound {
		return c.GetBaseline(previous)
	}
	return Baseline{Original: setting.Old}
}
