package mix

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestFirstRolloutOfAnAdoptedKeyKeepsTheValueOfAHostWithoutIt(t *testing.T) {
	for name, test := range map[string]struct {
		key, adopted string
		// before and after are fleet.yaml at the start of the rollout, and after its completion.
		before, after spec.FleetConfig
		expected      spec.Value
	}{
		"application key": {key: "mode", adopted: "5"},
		"built-in key":    {key: "max_retries", adopted: "5"},
		"exported later": {
			key: "max_retries", adopted: "5", expected: "3",
			before: spec.FleetConfig{Defaults: spec.Settings{"max_retries": "3"}}, after: spec.FleetConfig{Defaults: spec.Settings{"max_retries": "7"}},
		},
		"imported": {
			key: "max_retries", adopted: "5", expected: "3",
			before: spec.FleetConfig{ImportedDefaults: spec.Settings{"max_retries": "3"}}, after: spec.FleetConfig{ImportedDefaults: spec.Settings{"max_retries": "7"}},
		},
		"adopted on a minority": {
			key: "mode", expected: "3",
			before: spec.FleetConfig{Defaults: spec.Settings{"mode": "3"}}, after: spec.FleetConfig{Defaults: spec.Settings{"mode": "7"}},
		},
	} {
		f, path := newSmallFleet(t), revision.Path(test.key)
		committed := revision.Revision{Paths: revision.NewPaths(path)}
		if test.adopted != "" {
			committed = committed.SetPath("", path, revision.Values{{Path: path, Value: revision.Value(test.adopted)}}, revision.Source{})
		}
		f.state.SetService(&plan.Service{Name: "api", Committed: committed, Adopted: committed.Paths})
		assertValue := func(when string) {
			s := newBuilder(&f.recording.Fleet).newService("api", f.state.GetCommittedConfig()["api"])
			testsupport.AssertEqual(t, name+", "+when, s.selectValues(assignments{}, []string{test.key}), assignments{test.key: test.expected})
		}
		f.recording.Config = test.before
		assertValue("before the rollout")
		id := f.startRollout(fmt.Sprintf("services: [api], set: {%s: 7}", test.key))
		assertValue("during it")
		f.commitRollout(id)
		f.recording.Config = test.after
		assertValue("after it")
	}
}
