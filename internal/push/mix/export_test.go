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
