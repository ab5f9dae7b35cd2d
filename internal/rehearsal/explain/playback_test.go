package explain

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestPlaybackShowsTheHarm(t *testing.T) {
	playback := testsupport.RequireValue(newSubject(t, slowStart).BuildPlayback(t.Context(), rehearsal.Executor{}, ""))
	control, candidate := playback.Control, playback.Candidate
	if playback.Service != "orders" || len(candidate.Hosts) != int(playback.Duration/playback.SpanLength) {
		t.Fatalf("service %q has %d spans in %v", playback.Service, len(candidate.Hosts), playback.Duration)
	}
	if slices.Max(candidate.ErrorRate) < slices.Max(control.ErrorRate)+spec.One/10 || len(candidate.Actions) <= len(control.Actions) {
		t.Errorf("the candidate is not worse: %+v against %+v", candidate, control)
	}
	if slices.Min(control.Utilization) == 0 || control.Hosts[0] < spec.One || control.Hosts[0]%spec.One != 0 {
		t.Errorf("control = %+v", control)
	}
	if worst := playback.AffectedServices[0]; worst.CandidateErrorRate <= worst.ControlErrorRate || playback.FirstDivergence == nil {
		t.Errorf("affected services = %+v, divergence = %v", playback.AffectedServices, playback.FirstDivergence)
	}
}

func TestPlaybackFromAControlLogEqualsFullRuns(t *testing.T) {
	for _, change := range []string{slowStart, "{services: all, multiply: {cpu_cost: 1.01}}"} {
		full := newSubject(t, change)
		differential := rehearsal.Executor{Cache: rehearsal.NewControlCache(1 << 30)}
		for _, service := range append(full.Fleet.Snapshot.ServiceNames(), "") {
			expected := testsupport.RequireValue(full.BuildPlayback(t.Context(), rehearsal.Executor{}, service))
			if actual := testsupport.RequireValue(full.BuildPlayback(t.Context(), differential, service)); !reflect.DeepEqual(actual, expected) {
				t.Errorf("change %s, service %q: %+v; expected %+v", change, service, actual, expected)
			}
		}
	}
}

func TestPlaybackSuggestsAServiceName(t *testing.T) {
	_, err := newSubject(t, slowStart).BuildPlayback(t.Context(), rehearsal.Executor{}, "ordrs")
	if err == nil || !strings.Contains(err.Error(), "orders") {
		t.Errorf("error = %v", err)
	}
}

func TestActionsAreMergedByKindAndMinute(t *testing.T) {
	var hostCounts []int
	for _, action := range new(Subject).mergeActions("orders", []model.Activity{
		{Time: 0, Kind: model.RecordRestart, HostCount: 1},
		{Time: 10_000, Kind: model.RecordScaleUp, HostCount: 2},
		{Time: 20_000, Kind: model.RecordHostsReady, HostCount: 4},
		{Time: 50_000, Kind: model.RecordRestart, HostCount: 8},
		{Time: 60_000, Kind: model.RecordRestart, HostCount: 16},
	}) {
		hostCounts = append(hostCounts, action.HostCount)
	}
	if !slices.Equal(hostCounts, []int{9, 2, 16}) {
		t.Errorf("host counts = %v", hostCounts)
	}
}
