package legacy

import (
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// CheckEscapedKeys refuses a key whose other form a service has got or is getting, as .cpu_cost is of cpu_cost.
// It compares only the names, because the set of built-in keys differs between releases.
func (v *View) CheckEscapedKeys(edits []ServiceEdit) error {
	for _, edit := range edits {
		otherForms := map[string]string{}
		for _, setting := range edit.Settings {
			if name, isEscaped := strings.CutPrefix(setting.Key, "."); isEscaped {
				otherForms[name] = setting.Key
			} else {
				otherForms["."+name] = setting.Key
			}
		}
		for _, service := range edit.Services {
			config := v.GetServiceConfig(service)
			settings := slices.Clip(config.Committed)
			for _, layer := range config.Layers {
				settings = append(settings, layer.Settings...)
			}
			isOtherForm := func(setting Setting) bool { return otherForms[setting.Key] != "" && setting.Corrects == nil }
			if index := slices.IndexFunc(settings, isOtherForm); index >= 0 {
				return schema.NewRefusal(schema.ErrGateRefused, "%s and %s are one member of a config file, and a rollout has pushed the second to service %s",
					otherForms[settings[index].Key], settings[index].Key, service)
			}
		}
	}
	return nil
}
