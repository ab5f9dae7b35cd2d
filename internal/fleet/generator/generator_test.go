package generator

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

var testEnd = time.Date(2026, time.January, 5, 6, 0, 0, 0, time.UTC)

func TestAnySizeGivesAValidFleetOfThatSize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		options := Options{
			Profile:   rapid.SampledFrom(Profiles).Draw(t, "profile"),
			HostCount: rapid.IntRange(1, 300).Draw(t, "hosts"), Seed: rapid.Uint64().Draw(t, "seed"),
			Interval: time.Duration(rapid.IntRange(10, 300).Draw(t, "interval")) * time.Second,
			End:      testEnd.Add(time.Duration(rapid.IntRange(0, 86400).Draw(t, "end")) * time.Second),
		}
		options.ServiceCount = rapid.IntRange(1, min(40, options.HostCount)).Draw(t, "services")
		options.CallCount = rapid.IntRange(0, options.ServiceCount*options.ServiceCount).Draw(t, "calls")
		fleet, err := Generate(t.Context(), options)
		if err == nil {
			_, err = snapshot.New(fleet.Fleet, nil)
		}
		if err != nil {
			t.Fatal(err)
		}
		hostCount := fleet.HostCount() - len(fleet.Spares)
		if hostCount != options.HostCount || len(fleet.Services) != options.ServiceCount || len(fleet.Calls) != options.CallCount {
			t.Fatalf("got %d hosts, %d services and %d calls", hostCount, len(fleet.Services), len(fleet.Calls))
		}
		for path, content := range fleet.Files {
			if !strings.HasPrefix(path, "changes/") {
				continue
			}
			change, err := spec.ParseChange(path, []byte(content))
			if err := errors.Join(err, spec.NewChangeValidator(&fleet.Config, fleet.ServiceNames()).ValidateChange(&change)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestDirectoryAndMemoryGiveTheSameSnapshot(t *testing.T) {
	for i, fileName := range snapshot.TelemetryFileNames {
		options := Options{HostCount: 1000, ServiceCount: 50, CallCount: 200, Seed: 3, End: testEnd, Interval: time.Duration(30+135*i) * time.Second}
		fleet, err := Generate(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		directory := t.TempDir()
		writeError := fleet.WriteDirectory(t.Context(), directory, fileName)
		built, coverage, buildError := snapshot.Build(t.Context(), directory)
		expected, err := GenerateSnapshot(t.Context(), options)
		if err := errors.Join(writeError, buildError, err); err != nil {
			t.Fatal(err)
		}
		if built.ID != expected.ID || coverage.Fraction != 1 || coverage.FailureCount == 0 {
			t.Errorf("%s: got ID %s with %v; expected ID %s with full coverage and host failures", fileName, built.ID, coverage, expected.ID)
		}
	}
}

func TestReferenceFleetHasSkewHubsAndCycles(t *testing.T) {
	fleet, err := Generate(t.Context(), Options{HostCount: 40_000, ServiceCount: 3000, CallCount: 60_000, Seed: 1, End: testEnd, Interval: 5 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	var sizes []int
	partialMemberCount := 0
	for _, service := range fleet.Services {
		sizes = append(sizes, len(service.Slots))
		for _, slot := range service.Slots {
			if slot.LastSample-slot.FirstSample+1 < fleet.SampleCount {
				partialMemberCount++
			}
		}
	}
	topHostCount := 0
	for _, size := range slices.Sorted(slices.Values(sizes))[2970:] {
		topHostCount += size
	}
	fanIns, isEdge, cycleCount := make([]int, 3000), map[edge]bool{}, 0
	for _, call := range fleet.Calls {
		fanIns[call.Callee]++
		if isEdge[edge{call.Caller, call.Callee}] = true; isEdge[edge{call.Callee, call.Caller}] {
			cycleCount++
		}
	}
	slices.Sort(fanIns)
	for _, measure := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"hosts of the largest 1% of services", topHostCount, 25_000, 29_000},
		{"median fan-in", fanIns[1500], 1, 5},
		{"99th percentile of fan-in", fanIns[2970], 150, 400},
		{"fan-in of the hub", fanIns[2999], 1150, 1250},
		{"self-calls and mutual calls", cycleCount, 100, 600},
		{"hosts that join or leave", partialMemberCount, 100, 8000},
		{"zones", len(fleet.Zones), 6, 6},
		{"services with reload: restart", strings.Count(fleet.Files["fleet.yaml"], "reload: restart"), 20, math.MaxInt},
	} {
		if measure.value < measure.minimum || measure.value > measure.maximum {
			t.Errorf("%s: got %d; expected %d to %d", measure.name, measure.value, measure.minimum, measure.maximum)
		}
	}
}

func TestInvalidOptionsAreInputErrors(t *testing.T) {
	for expected, options := range map[string]Options{
		`profile is "idle"`: {Profile: "idle"},
		"hosts is 0":        {ServiceCount: 1},
		"services is 11":    {HostCount: 10, ServiceCount: 11},
		"calls is 5":        {HostCount: 10, ServiceCount: 2, CallCount: 5},
		"interval is 1s":    {HostCount: 10, ServiceCount: 2, Interval: time.Second},
	} {
		_, err := Generate(t.Context(), options)
		if _, isInput := errors.AsType[*spec.InputError](err); !isInput || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v; expected an input error with %q", err, expected)
		}
	}
}
