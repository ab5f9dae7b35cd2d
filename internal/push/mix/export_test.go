package mix

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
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
		f := newSmallFleet(t)
		key := spec.ApplicationKey{Effects: map[string]string{"startup_time": "duration(string(value) + 's')"}}
		f.recording.Config = spec.FleetConfig{
			Keys: map[string]spec.ApplicationKey{"cache": key, "index": key}, Services: map[string]spec.Settings{"api": {"startup_time": "50s"}},
		}
		for _, push := range test.pushes {
			f.commitChange("services: [api], set: {" + push[0] + ": " + push[1] + "}")
		}
		exported := ExportConfig(&f.pinCommitted().Fleet)
		values, err := exported.ResolveValues("api", spec.Inferred{})
		if err != nil || values["startup_time"].Value != test.expected {
			t.Errorf("%s: startup_time is %q, with the error %v; expected %q", name, values["startup_time"].Value, err, test.expected)
		}
	}
}

func TestExportedTargetRefersToTheImportedCapacity(t *testing.T) {
	// The target is from the push that saved a capacity of one core, or from a later one.
	for sequence, expected := range map[int]spec.Value{1: "0.1", 2: "0.4"} {
		f := newSmallFleet(t)
		f.commitChange("services: [api], set: {" + spec.AssumedCoresKey + ": 1, autoscaler.target_cpu: 0.4}")
		if sequence == 2 {
			f.commitChange("services: [api], set: {autoscaler.target_cpu: 0.4}")
		}
		f.recording.Config = spec.FleetConfig{Imported: map[string]spec.Settings{"api": {spec.AssumedCoresKey: "4"}}}
		exported := ExportConfig(&f.pinCommitted().Fleet).Services["api"]
		if exported["autoscaler.target_cpu"] != expected || exported[spec.AssumedCoresKey] != "4" {
			t.Errorf("sequence %d: the export is %v; expected a target of %s of 4 cores", sequence, exported, expected)
		}
	}
}
