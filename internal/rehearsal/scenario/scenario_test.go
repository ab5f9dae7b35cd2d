package scenario

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestBuiltInScenariosAreDistinctAndCoverEveryFaultKind(t *testing.T) {
	scenarios := ListBuiltIn()
	if _, err := spec.SelectScenarios(scenarios, []string{"no-fault", "rollback", "zone-loss-1", "bad-value-1", "restart-storm"}); err != nil {
		t.Error(err)
	}
	contents, deployedKinds, relativeCount := map[string]bool{}, map[spec.FaultKind]bool{}, 0
	for _, current := range scenarios {
		contents[(&spec.Scenario{Mode: current.Mode, Faults: current.Faults}).Digest()] = true
		if IsRelative(&current) {
			relativeCount++
		}
		for _, fault := range current.Faults {
			if current.Mode == spec.ModeDeployed {
				deployedKinds[fault.Kind] = true
			}
			if fault.At+fault.Duration > 4*spec.Hour || fault.Duration == 0 && fault.Kind != spec.FaultMassRestart && fault.Kind != spec.FaultHang {
				t.Errorf("%s: a %s fault does not end by hour 4", current.Name, fault.Kind)
			}
		}
	}
	if len(scenarios) != 50 || len(contents) != 50 || relativeCount > 14 || len(deployedKinds) != len(spec.ListFaultKinds()) {
		t.Errorf("%d scenarios, %d distinct, %d relative, deployed fault kinds %v", len(scenarios), len(contents), relativeCount, deployedKinds)
	}
}

// resolveFault resolves one fault for a change to api. The service indexes are api 0, db 1 and web 2.
func resolveFault(t *testing.T, selector string) (*Resolver, model.Fault, error) {
	t.Helper()
	source := snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{{Name: "api", HostCount: 4, CPU: 0.3}, {Name: "db", HostCount: 1, CPU: 0.6}, {Name: "web", HostCount: 8, CPU: 0.4}},
		Calls: []snapshottest.Call{
			{Caller: "web", Callee: "api", Share: 0.5}, {Caller: "api", Callee: "api", Share: 0.1},
			{Caller: "api", Callee: "db", Share: 0.5, Kind: snapshot.CallSoft}, {Caller: "web", Callee: "db", Share: 0.2, Kind: snapshot.CallSoft},
		},
	})
	scenarios, err := spec.ParseScenarios("test", []byte("scenarios: [{name: test, faults: [{kind: host_loss, "+selector+"}]}]"))
	if err != nil {
		t.Fatal(err)
	}
	resolver := NewResolver(&source.Fleet)
	faults, err := resolver.ResolveFaults(&scenarios[0], &spec.Change{Services: spec.ServiceSet{Names: []string{"api"}}}, nil)
	if err != nil {
		return nil, model.Fault{}, err
	}
	return resolver, faults[0], nil
}

func TestSelectorsResolveToServicesAndZones(t *testing.T) {
	for _, test := range []struct{ selector, expected, miss string }{
		{"services: all", "[null,null]", ""},
		{"services: [web, db], zones: [east-2]", "[[1,2],[1]]", ""},
		{"services: changed", "[[0],null]", ""},
		{"services: callers_of_changed", "[[2],null]", ""},
		{"services: callees_of_changed", "[[1],null]", ""},
		{"service_rank: {by: fan_in}", "[[1],null]", ""},
		{"service_rank: {by: hard_fan_in, count: 5}", "[[0],null]", ""},
		{"service_rank: {by: fan_out}", "[[2],null]", ""},
		{"service_rank: {by: hosts, from: 2, count: 2}", "[[0,1],null]", ""},
		{"service_rank: {by: utilization, count: 2}, min_service_hosts: 2", "[[2],null]", ""},
		{"max_services: 1", "[[0],null]", ""},
		{"max_services: 2", "[[1,2],null]", ""},
		{"services: [web, db], max_services: 1", "[[1],null]", ""},
		{"services: changed, max_services: 2", "[[0],null]", ""},
		{"zone_ranks: [1, 9], region_ranks: [1]", "[null,[0]]", ""},
		{"regions: [east]", "[null,[0,1,2]]", ""},
		{"service_rank: {by: boot_fan_in}", "[[],null]", "selects no host"},
		{"zones: [east-1], zone_ranks: [2]", "[null,[]]", "selects no host"},
		{"services: [db], zones: [east-3]", "[[1],[2]]", "selects no host"},
		{"services: [db], hosts: [web-0001]", "[[1],null]", "selects no host"},
		{"at: 7h", "[null,null]", "starts at 7h, but the recording covers only 6h"},
	} {
		resolver, fault, err := resolveFault(t, test.selector)
		if err != nil {
			t.Fatal(err)
		}
		actual, _ := json.Marshal([][]int{fault.Services, fault.Zones})
		if miss := resolver.DescribeMiss(&fault); string(actual) != test.expected || miss != test.miss {
			t.Errorf("%s: selection %s, miss %q; expected %s, %q", test.selector, actual, miss, test.expected, test.miss)
		}
	}
}

func TestUnknownNamesAreInvalidInput(t *testing.T) {
	for _, noun := range []string{"service", "region", "zone", "rack", "host"} {
		_, _, err := resolveFault(t, noun+"s: [unknown]")
		if input, isInput := errors.AsType[*spec.InputError](err); !isInput || input.Line != 1 || !strings.Contains(err.Error(), "no "+noun+` "unknown"`) {
			t.Errorf("unknown %s: error %v", noun, err)
		}
	}
}

func TestReplicatesVaryFaultsWithinLimits(t *testing.T) {
	original := []model.Fault{
		{Kind: spec.FaultTrafficSurge, At: 30 * spec.Minute, Factor: 2 * spec.One, Fraction: spec.One * 95 / 100},
		{Kind: spec.FaultErrors, At: 90 * spec.Minute, Rate: spec.One},
	}
	run := model.RunSpec{Faults: slices.Clone(original)}
	for replicate := 1; replicate <= 24; replicate++ {
		faults := DeriveReplicate(run, replicate, true, 6*spec.Hour).Faults
		surge, outage := faults[0], faults[1]
		if surge.At == original[0].At || surge.At < 0 || outage.At-surge.At != spec.Hour {
			t.Errorf("replicate %d starts the faults at %s and %s, expected one shift within the window", replicate, surge.At, outage.At)
		}
		if surge.Factor < spec.One*19/10 || surge.Factor > spec.One*21/10 || surge.Fraction > spec.One || outage.Rate != spec.One || outage.Fraction != 0 {
			t.Errorf("replicate %d has faults %+v", replicate, faults)
		}
	}
	if first := DeriveReplicate(run, 0, true, 6*spec.Hour); !reflect.DeepEqual(first, run) {
		t.Errorf("replicate 0 is %+v, expected %+v", first, run)
	}
	unvaried := DeriveReplicate(run, 1, false, 6*spec.Hour).Faults[0]
	if shift := unvaried.At - original[0].At; shift <= 0 || shift > 10*spec.Minute || unvaried.Factor != original[0].Factor {
		t.Errorf("without vary, replicate 1 has the fault %+v; expected only a shift of up to 10m", unvaried)
	}
}

func TestReplicatesMoveFaultsWithThePushAndWithinTheRecording(t *testing.T) {
	for _, services := range []spec.ServiceSet{{Group: spec.GroupAll}, {Names: []string{"api"}}} {
		run := model.RunSpec{Change: &spec.Change{Services: services}, Mode: spec.ModeStaged, Faults: []model.Fault{{At: 20 * spec.Minute}}}
		for _, window := range []spec.Duration{spec.Hour, 6 * spec.Hour} {
			for replicate := 1; replicate <= 24; replicate++ {
				derived := DeriveReplicate(run, replicate, true, window)
				offset := derived.Faults[0].At - derived.PushDelay - run.Faults[0].At
				if derived.PushDelay <= 0 || derived.PushDelay > window/6 || max(offset, -offset) > window/36 || !derived.LoadJitter {
					t.Errorf("services %v, window %s: replicate is %+v", services, window, derived)
				}
			}
		}
	}
}
