package mix

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/rollout"
)

func TestExportResolvesToTheCommittedValues(t *testing.T) {
	for name, test := range map[string]struct {
		pushes   [][2]string
		expected spec.Value
	}{
		"effect on a given key":  {[][2]string{{"cache", "4"}}, "4s"},
		"effect on a pushed key": {[][2]string{{"startup_time", `"9s"`}, {"cache", "4"}}, "4s"},
		"key after an effect":    {[][2]string{{"cache", "4"}, {"startup_time", `"9s"`}}, "9s"},
		"two effects":            {[][2]string{{"index", "7"}, {"cache", "4"}}, "4s"},
	} {
		recording := newRecording(t)
		key := spec.ApplicationKey{Effects: map[string]string{"startup_time": "duration(string(value) + 's')"}}
		recording.Config = spec.FleetConfig{
			Keys: map[string]spec.ApplicationKey{"cache": key, "index": key}, Services: map[string]spec.Settings{"api": {"startup_time": "50s"}},
		}
		var config rollout.ServiceConfig
		for index, push := range test.pushes {
			config.Committed = append(config.Committed, rollout.Setting{Key: push[0], Value: rollout.Value(push[1]), Sequence: uint64(index + 1)})
		}
		exported := ExportConfig(&pinConfigs(recording, Configs{"api": config}).Fleet)
		values, err := exported.ResolveValues("api", spec.Inferred{})
		if err != nil || values["startup_time"].Value != test.expected {
			t.Errorf("%s: startup_time is %q, with the error %v; expected %q", name, values["startup_time"].Value, err, test.expected)
		}
	}
}

func TestExportedTargetRefersToTheImportedCapacity(t *testing.T) {
	// The target is from the push that saved a capacity of one core, or from a later one.
	for sequence, expected := range map[uint64]spec.Value{1: "0.1", 2: "0.4"} {
		recording := newRecording(t)
		recording.Config = spec.FleetConfig{Imported: map[string]spec.Settings{"api": {spec.AssumedCoresKey: "4"}}}
		settings := []rollout.Setting{{Key: spec.AssumedCoresKey, Value: "1", Sequence: 1}, {Key: "autoscaler.target_cpu", Value: "0.4", Sequence: sequence}}
		exported := ExportConfig(&pinConfigs(recording, Configs{"api": {Committed: settings}}).Fleet).Services["api"]
		if exported["autoscaler.target_cpu"] != expected || exported[spec.AssumedCoresKey] != "4" {
			t.Errorf("sequence %d: the export is %v; expected a target of %s of 4 cores", sequence, exported, expected)
		}
	}
}
