package legacy

import (
	"encoding/json"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// FindNeededControllers follows each controller setting back through the settings that reverts would restore.
func (v *View) FindNeededControllers() map[string]bool {
	config := v.GetServiceConfig("")
	pending := config.Committed
	for _, layer := range config.Layers {
		pending = append(pending, layer.Settings...)
	}
	isNeeded, isVisited := map[string]bool{}, map[string]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		setting := pending[0]
		if !strings.HasPrefix(setting.Key, spec.ControllerKeyPrefix) {
			continue
		}
		isNeeded[decodeControllerDigest(setting.Value)], isNeeded[decodeControllerDigest(setting.Old)] = true, true
		if !isVisited[setting.Rollout] {
			isVisited[setting.Rollout] = true
			edit, _ := getRecord[RolloutEdit](v, tableRolloutEdits, setting.Rollout+keySeparator)
			pending = append(pending, edit.Replaced...)
		}
	}
	return isNeeded
}

func decodeControllerDigest(value Value) string {
	var process struct {
		Digest string `json:"digest"`
	}
	_ = json.Unmarshal([]byte(value), &process) // The empty value is the stock controller.
	return process.Digest
}

func (v *View) checkUpgradeOfRollout(rolloutID string) error {
	if !v.HasVersion3() {
		return nil
	}
	var digests []string
	edit, _ := getRecord[RolloutEdit](v, tableRolloutEdits, rolloutID+keySeparator)
	for _, setting := range edit.Settings {
		if strings.HasPrefix(setting.Key, spec.ControllerKeyPrefix) {
			digests = append(digests, decodeControllerDigest(setting.Value))
		}
	}
	return v.CheckUpgradedControllers(digests)
}
