package model_test

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// A transcript file holds cases. Each is a commented transcriptInput, outputSeparator and the run's timeline.
const caseSeparator, outputSeparator = "\n====\n", "----\n"

type transcriptInput struct {
	Services map[string]struct {
		Hosts                       int
		CPU, Memory, Rate, P50, P99 float64 // latencies in milliseconds
		Down                        []int   // the slot, and the first and the last sample, of a recorded failure
	}
	Calls []struct {
		From, To, Kind  string
		Share, Fraction float64
	}
	Spares   *int // per zone; default 10
	Machines struct {
		Count    int // per zone
		Capacity float64
	}
	Minutes                int // default 20
	Config, Change, Faults any
	Mode                   spec.ChangeMode
	Pushes                 []struct {
		Service string
		Hosts   []string
		Set     spec.Settings
		Applied time.Duration // 0 if the recording does not reflect the push
	}
}

func TestTranscripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/transcripts/*.txt")
	checkError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			content, err := os.ReadFile(path)
			checkError(t, err)
			cases := strings.Split(string(content), caseSeparator)
			for index, text := range cases {
				input, expected, _ := strings.Cut(text, outputSeparator)
				actual := executeTranscript(t, input)
				if actual != expected && !*updateGolden {
					t.Errorf("the case\n%sgives\n%sexpected (-update rewrites it)\n%s", input, actual, expected)
				}
				cases[index] = input + outputSeparator + actual
			}
			if *updateGolden {
				checkError(t, os.WriteFile(path, []byte(strings.Join(cases, caseSeparator)), 0o644))
			}
		})
	}
}

func TestEveryFaultKindHasATranscript(t *testing.T) {
	paths, err := filepath.Glob("testdata/transcripts/*.txt")
	checkError(t, err)
	var transcripts strings.Builder
	for _, path := range paths {
		content, err := os.ReadFile(path)
		checkError(t, err)
		transcripts.Write(content)
	}
	for _, kind := range spec.ListFaultKinds() {
		if !strings.Contains(transcripts.String(), "kind: "+string(kind)) {
			t.Errorf("no transcript has a fault of kind %s", kind)
		}
	}
}

func encodeYAML(t *testing.T, value any) string {
	encoded, err := yaml.Marshal(value)
	checkError(t, err)
	return string(encoded)
}

func (input *transcriptInput) buildFleet(t *testing.T) testFleet {
	description := snapshottest.Fleet{Duration: time.Duration(cmp.Or(input.Minutes, 20)) * time.Minute, SparesPerZone: *cmp.Or(input.Spares, new(10))}
	if input.Machines.Count > 0 {
		description.SparesPerZone, description.MachinesPerZone, description.MachineCapacity = 0, input.Machines.Count, input.Machines.Capacity
	}
	if input.Config != nil {
		description.ConfigYAML = encodeYAML(t, input.Config)
	}
	for _, name := range slices.Sorted(maps.Keys(input.Services)) {
		source := input.Services[name]
		service := snapshottest.Service{Name: name, HostCount: source.Hosts, CPU: source.CPU, PeakMemory: source.Memory}
		if source.Rate > 0 {
			service.Metrics = []snapshot.MetricsPoint{{
				RequestsPerSecond: snapshot.RoundToRatio(source.Rate),
				LatencyP50Millis:  snapshot.RoundToRatio(source.P50), LatencyP99Millis: snapshot.RoundToRatio(source.P99),
			}}
		}
		if source.Down != nil {
			service.Failures = []snapshot.Failure{{Slot: source.Down[0], FirstSample: source.Down[1], LastSample: source.Down[2]}}
		}
		description.Services = append(description.Services, service)
	}
	kinds := map[string]snapshot.CallKind{"soft": snapshot.CallSoft, "boot": snapshot.CallBoot, "async": snapshot.CallAsync}
	for _, call := range input.Calls {
		description.Calls = append(description.Calls, snapshottest.Call{
			Caller: call.From, Callee: call.To, Kind: kinds[call.Kind], Share: cmp.Or(call.Share, 1), CallerFraction: call.Fraction,
		})
	}
	fleet := newTestFleet(t, description)
	var mix snapshot.Mix
	for _, source := range input.Pushes {
		push := snapshot.Push{Service: source.Service, Hosts: source.Hosts, Edit: spec.Edit{Set: source.Set}}
		if source.Applied > 0 {
			push.AppliedUnixMilli = fleet.Snapshot.StartUnixMilli + source.Applied.Milliseconds()
		}
		mix.Pushes = append(mix.Pushes, push)
	}
	return fleet.deriveFleet(mix)
}

func executeTranscript(t *testing.T, text string) string {
	var input transcriptInput
	decoder := yaml.NewDecoder(strings.NewReader(text))
	decoder.KnownFields(true)
	checkError(t, decoder.Decode(&input))
	fleet := input.buildFleet(t)
	scenario := map[string]any{"name": "transcript", "change": cmp.Or(input.Mode, spec.ModeDeployed)}
	if input.Faults != nil {
		scenario["faults"] = input.Faults
	}
	scenarios, err := spec.ParseScenarios("scenario", []byte(encodeYAML(t, map[string]any{"scenarios": []any{scenario}})))
	checkError(t, err)
	change := spec.NewChange(spec.ServiceSet{}, spec.Edit{})
	if input.Change != nil {
		change = parseChange(t, encodeYAML(t, input.Change))
	}
	planner, err := rehearsal.NewFleet(fleet.Snapshot)
	checkError(t, err)
	request, err := planner.PlanCandidate(change, &scenarios[0])
	checkError(t, err)
	runSpec := request.RunSpec
	runSpec.MeasureTicks, runSpec.LoadJitter = true, false
	return fleet.executeRun(runSpec).formatTimeline()
}

// formatTimeline lists each activity, and a service's traffic whenever it changes. A traffic.overload without a reason
// is the end of an overload.
func (r testRun) formatTimeline() string {
	linesByTime := map[spec.Duration]string{}
	for _, name := range r.Snapshot.ServiceNames() {
		addLine := func(at spec.Duration, text string) {
			linesByTime[at] += fmt.Sprintf("%3d:%02d %-5s %s\n", at/minute, at%minute/spec.Second, name, text)
		}
		report, previous := r.getReport(name), ""
		for _, activity := range report.Activities {
			text := strings.TrimSpace(fmt.Sprint(activity.Kind, " ", activity.Reason))
			if len(activity.Slots) > 0 {
				text += fmt.Sprint(" ", activity.Slots)
			}
			addLine(spec.Duration(activity.Time), text)
		}
		for index, tick := range report.Ticks {
			text := fmt.Sprintf("ready %d/%d, cpu %.0f%%, errors %.0f%%, latency +%d ms", tick.ReadyHosts, tick.Hosts,
				100*tick.Utilization.Float64(), 100*float64(tick.FailedRequests)/float64(tick.Requests), (tick.LatencyMillis+5)/10*10)
			if tick.LateRequests > 0 {
				text += fmt.Sprintf(", late %.0f%%", 100*float64(tick.LateRequests)/float64(tick.Requests))
			}
			if text != previous {
				addLine(spec.Duration(index)*spec.Duration(model.TickLength), text)
			}
			previous = text
		}
	}
	var timeline strings.Builder
	for _, at := range slices.Sorted(maps.Keys(linesByTime)) {
		timeline.WriteString(linesByTime[at])
	}
	if outcome := r.Rollout; outcome.Status != model.RolloutNone {
		fmt.Fprintf(&timeline, "rollout %v after %d stages; gate failed: %t\n", outcome.Status, outcome.StagesStarted, outcome.GateFailed)
	}
	return timeline.String()
}
