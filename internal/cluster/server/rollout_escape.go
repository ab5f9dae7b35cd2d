package server

import (
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// checkEscapedKeys refuses a key whose other form a service has got since the change's submission, or is getting.
func checkEscapedKeys(view *ledger.View, edits []ledger.ServiceEdit) error {
	for _, edit := range edits {
		otherForms := map[string]string{}
		for _, setting := range edit.Settings {
			if name, isEscaped := spec.UnescapeKey(setting.Key); isEscaped {
				otherForms[name] = setting.Key
			} else if spec.IsBuiltInKey(setting.Key) {
				otherForms[spec.EscapeKey(setting.Key)] = setting.Key
			}
		}
		if len(otherForms) == 0 {
			continue
		}
		for _, service := range edit.Services {
			config := view.GetServiceConfig(service)
			settings := slices.Clip(config.Committed)
			for _, layer := range config.Layers {
				settings = append(settings, layer.Settings...)
			}
			isOtherForm := func(setting rollout.Setting) bool { return otherForms[setting.Key] != "" && setting.Corrects == nil }
			if index := slices.IndexFunc(settings, isOtherForm); index >= 0 {
				return api.Errorf(api.CodeGateRefused, "%s and %s are one member of a config file, and a rollout has pushed the second to service %s",
					otherForms[settings[index].Key], settings[index].Key, service)
			}
		}
	}
	return nil
}
