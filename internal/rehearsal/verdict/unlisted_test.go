package verdict_test

import (
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAServiceMustNotBeAbleToOutgrowItsBackendList(t *testing.T) {
	const scaled, fixed = "autoscaler.enabled: true, autoscaler.min_hosts: 30, autoscaler.max_hosts: ", "autoscaler.enabled: false"
	for _, test := range []struct {
		config, edit  string
		unlistedCount spec.Ratio
		isUnverified  bool
	}{
		{config: scaled + "120", edit: "max_backends: 90", unlistedCount: 30},
		{config: scaled + "120", edit: "max_backends: 119", unlistedCount: 1},
		{config: scaled + "120", edit: "slots: 45", unlistedCount: 30},
		{config: scaled + "120", edit: "max_backends: 120"},
		{config: scaled + "120", edit: "max_backends: 90, autoscaler.max_hosts: 90"},
		{config: scaled + "90, max_backends: 90", edit: "autoscaler.max_hosts: 120", unlistedCount: 30},
		{config: scaled + "120, max_backends: 90", edit: "max_backends: 100"},
		{config: scaled + "120, max_backends: 90", edit: "max_backends: 0"},
		{config: scaled + "120, max_backends: 90", edit: "drain_time: 4m"},
		{config: scaled + "120, max_backends: 90", edit: "autoscaler.min_hosts: 90"},
		{config: scaled + "120, max_backends: 70", edit: "autoscaler.min_hosts: 72", unlistedCount: 50},
		{config: scaled + "120, max_backends: 90", edit: "max_backends: 80, autoscaler.max_hosts: 100", unlistedCount: 20},
		{config: fixed + ", max_backends: 62", edit: "replicas: 64", unlistedCount: 2},
		{config: fixed + ", max_backends: 90", edit: scaled + "100", unlistedCount: 10},
		{config: fixed, edit: "max_backends: 90"},
		{config: "autoscaler.enabled: true", edit: "max_backends: 90", isUnverified: true},
		{config: fixed + ", max_backends: 90", edit: "autoscaler.enabled: true", isUnverified: true},
	} {
		fleet := newShop(t, 60, 0.5, "keys: {slots: {effects: {max_backends: 2 * value}}}\n"+
			"services: {db: {load_shedding: true, startup_time: 30s, "+test.config+"}}")
		change, name := parseChange(fleet, "services: [db], set: {"+test.edit+"}"), "{"+test.edit+"} on {"+test.config+"}"
		result := rehearseChange(t, fleet, change, "steady-state")
		var actual spec.Ratio
		for _, violation := range result.verdicts[0].Violations {
			testsupport.AssertEqual(t, "check of "+name, violation.Check, verdict.CheckUnlistedHosts)
			actual = violation.Candidate
		}
		testsupport.AssertEqual(t, "unlisted hosts of "+name, actual, test.unlistedCount*spec.One)
		testsupport.AssertEqual(t, "approval of "+name, len(result.Unverified) > 0, test.isUnverified)
		change.Accept = []spec.Acceptance{{Service: "db", Check: string(verdict.CheckUnlistedHosts), UpTo: actual}}
		testsupport.AssertEqual(t, "failures of "+name+" with an accept", len(rehearseChange(t, fleet, change, "steady-state").failed), 0)
	}
}
