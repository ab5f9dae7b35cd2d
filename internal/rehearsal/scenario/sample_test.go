package scenario

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestSampleIncludesAServiceThatChangesUnlikeTheOthers(t *testing.T) {
	const overriding, sampleSize = 7, 4
	description := snapshottest.Fleet{ConfigYAML: "services: {s07: {cpu_cost: 0.5}}"}
	for index := range 40 {
		description.Services = append(description.Services, snapshottest.Service{Name: fmt.Sprintf("s%02d", index), HostCount: 1, CPU: 0.3})
	}
	recorded, err := model.Prepare(snapshottest.New(t, description))
	testsupport.RequireNoError(t, err)
	scenarios, err := spec.ParseScenarios("test", []byte("scenarios: [{name: test, faults: [{kind: host_loss, services: changed, max_services: 4}]}]"))
	testsupport.RequireNoError(t, err)
	unify, err := spec.ParseChange("unify", []byte("{services: all, set: {cpu_cost: 1.01}}"))
	testsupport.RequireNoError(t, err)
	double, err := spec.ParseChange("double", []byte("{services: all, multiply: {cpu_cost: 2}}"))
	testsupport.RequireNoError(t, err)
	unified, err := recorded.Derive(testsupport.RequireValue(recorded.Snapshot.DeriveMix(snapshot.Mix{Pushes: []snapshot.Push{{Edit: unify.GetEdit("", "")}}})))
	testsupport.RequireNoError(t, err)

	resolver := NewResolver(&recorded.Snapshot.Fleet)
	for name, test := range map[string]struct {
		prepared   *model.Prepared
		change     *spec.Change
		isExpected bool
	}{
		"override is replaced":               {recorded, &unify, true},
		"equal factor":                       {recorded, &double, false},
		"pending change replaced it already": {unified, &unify, false},
	} {
		faults, err := resolver.ResolveFaults(&scenarios[0], test.change, test.prepared)
		testsupport.RequireNoError(t, err)
		if sample := faults[0].Services; len(sample) != sampleSize || slices.Contains(sample, overriding) != test.isExpected {
			t.Errorf("%s: sample is %v; expected %d services, with service %d: %t", name, sample, sampleSize, overriding, test.isExpected)
		}
	}
}

func TestMaxFractionLimitsARankToAShareOfTheServices(t *testing.T) {
	for serviceCount, expectedCount := range map[int]int{2: 2, 5: 3, 20: 6, 100: 10} {
		services := make([]snapshot.Service, serviceCount)
		for index := range services {
			services[index].Slots = make([]snapshot.Slot, 1+index)
		}
		resolver := NewResolver(&snapshot.Fleet{Services: services, Zones: make([]snapshot.Zone, 1)})
		selected := resolver.listRankBatches(spec.ServiceRank{By: spec.RankByHosts, Count: 10, MaxFraction: spec.One / 3})[0]
		if len(selected) != expectedCount {
			t.Errorf("%d of %d services are selected, expected %d", len(selected), serviceCount, expectedCount)
		}
	}
}
