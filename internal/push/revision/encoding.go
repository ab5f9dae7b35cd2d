package revision

import (
	"encoding/json"
	"slices"
)

// storedRevision has each override as its difference from the parent scope. A service may have one for each host.
type storedRevision struct {
	Paths     Paths            `json:"paths,omitempty"`
	Default   Config           `json:"default,omitempty"`
	Overrides []storedOverride `json:"overrides,omitempty"`
}

type storedOverride struct {
	Scope
	Settings Config `json:"settings,omitempty"`
	Removed  Paths  `json:"removed,omitempty"`
}

// MarshalJSON encodes the revision for the ledger.
func (r Revision) MarshalJSON() ([]byte, error) {
	stored := storedRevision{Paths: r.Paths, Default: r.defaultConfig}
	for _, o := range r.overrides {
		parent, difference := r.SelectConfig(o.scope.getParent()), storedOverride{Scope: o.scope}
		difference.Settings = selectElements(o.config, func(setting Setting) bool {
			inherited, found := parent.findSetting(setting.Path)
			return !found || inherited != setting
		})
		for _, setting := range parent {
			if _, found := o.config.findSetting(setting.Path); !found {
				difference.Removed = append(difference.Removed, setting.Path)
			}
		}
		stored.Overrides = append(stored.Overrides, difference)
	}
	return json.Marshal(stored)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (r *Revision) UnmarshalJSON(data []byte) error {
	var stored storedRevision
	err := json.Unmarshal(data, &stored)
	*r = Revision{Paths: stored.Paths, defaultConfig: stored.Default}
	for _, difference := range stored.Overrides {
		inherited := selectElements(r.SelectConfig(difference.getParent()), func(setting Setting) bool { return !difference.Removed.Has(setting.Path) })
		r.overrides = append(r.overrides, override{difference.Scope, newConfig(slices.Concat(difference.Settings, inherited))})
	}
	return err
}
