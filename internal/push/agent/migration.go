package agent

import (
	"encoding/json"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/store/ledger/legacy"
)

// originalsKey holds, in the store of an older release, the JSON text that each written key had before.
const originalsKey = "originals"

// migrateState converts the layers that an older release stored into values.
func migrateState(state *twinv1.HostState, states *store) error {
	if len(state.GetLayers()) == 0 {
		return nil
	}
	var originals map[string]string
	encoded, err := states.getValue(originalsKey)
	if encoded != nil {
		err = json.Unmarshal(encoded, &originals)
	}
	state.Values = map[string]*twinv1.HeldValue{}
	for _, layer := range state.GetLayers() {
		for key, text := range layer.GetUpdate().GetSettings() {
			value := string(legacy.NewValue(spec.Value(text)))
			state.Values[key] = &twinv1.HeldValue{Value: value, Written: &value, Original: originals[key]}
		}
	}
	state.Layers = nil
	return err
}
