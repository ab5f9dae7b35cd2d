package generator

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

func generateProfile(t *testing.T, profile Profile) *Fleet {
	options := Options{Profile: profile, HostCount: 4000, ServiceCount: 300, CallCount: 6000, Seed: 1, End: testEnd,
		Interval: 5 * time.Minute}
	return testsupport.RequireValue(Generate(t.Context(), options))
}

func measureService(service *snapshot.Service, sample int) (hostCount int, utilization float64) {
	for _, cpu := range service.CPURow(sample) {
		if cpu > 0 {
			hostCount++
			utilization += float64(cpu) / snapshot.CPUScale
		}
	}
	return hostCount, utilization / float64(hostCount)
}

func TestNoSettingIsADefault(t *testing.T) {
	for _, profile := range Profiles {
		fleet := generateProfile(t, profile)
		for _, name := range fleet.ServiceNames() {
			for key, setting := range testsupport.RequireValue(fleet.Config.ResolveValues(name,
				spec.Inferred{MinHosts: 2, MaxHosts: 4})) {
				if setting.Origin == spec.OriginDefault && (fleet.HasMachines() || !spec.IsMachineKey(key)) {
					t.Fatalf("%s: %s of %s has the origin %s; expected given or inferred", profile, key, name, setting.Origin)
				}
			}
		}
	}
}

func TestLatencyIncludesCalleesAndFitsTimeouts(t *testing.T) {
	for _, profile := range Profiles {
		fleet := generateProfile(t, profile)
		for _, call := range fleet.Calls {
			caller, callee := &fleet.Services[call.Caller], fleet.Services[call.Callee].GetMeanMetrics()
			timeout := testsupport.RequireValue(fleet.Config.Resolve(caller.Name, spec.Inferred{})).RequestTimeout
			isAlwaysAwaited := call.Kind == snapshot.CallHard && call.CallerFraction == spec.One && call.Caller != call.Callee
			if callee.LatencyP99Millis.Float64() > float64(timeout)/2 ||
				isAlwaysAwaited && caller.GetMeanMetrics().LatencyP50Millis <= callee.LatencyP50Millis {
				t.Fatalf("%s: %s has %+v and the timeout %v, and a callee with %+v", profile, caller.Name, caller.Metrics,
					timeout, callee)
			}
		}
	}
}

func TestRecordedHostCountsFollowTheAutoscalerSettings(t *testing.T) {
	for _, profile := range []Profile{ProfileBusy, ProfileIncident} {
		fleet := generateProfile(t, profile)
		scalingCount := 0
		for _, service := range fleet.Services {
			settings := testsupport.RequireValue(fleet.Config.Resolve(service.Name,
				spec.Inferred{MaxHosts: 2 * len(service.Slots)})).Autoscaler
			if !settings.Enabled || len(service.Failures) > 0 {
				continue
			}
			_, groupSize := getScalingGroups(len(service.Slots)) // the recording may take a step early or late
			minHostCount := len(service.Slots)
			for sample := range fleet.SampleCount {
				hostCount, _ := measureService(&service, sample)
				minHostCount = min(minHostCount, hostCount)
			}
			if minHostCount < len(service.Slots) {
				scalingCount++
			}
			for sample := range fleet.SampleCount {
				hostCount, utilization := measureService(&service, sample)
				ratio := utilization / settings.TargetCPU.Float64()
				expected := min(max(math.Ceil(float64(hostCount)*ratio), float64(minHostCount)), float64(settings.MaxHosts))
				if math.Abs(ratio-1) > autoscalerTolerance+2*serviceDrift &&
					math.Abs(expected-float64(hostCount)) > float64(groupSize) {
					t.Fatalf("%s: %s has %d hosts at sample %d; its autoscaler requests %.1f", profile, service.Name,
						hostCount, sample, expected)
				}
			}
		}
		if scalingCount < len(fleet.Services)/5 {
			t.Errorf("%s: %d services scale; expected at least a fifth", profile, scalingCount)
		}
	}
}

func TestIncidentOverloadsAThirdOfTheHostsForHours(t *testing.T) {
	fleet := generateProfile(t, ProfileIncident)
	largest := slices.MaxFunc(fleet.Services, func(a, b snapshot.Service) int { return len(a.Slots) - len(b.Slots) })
	var overloadDuration spec.Duration
	for sample := range fleet.SampleCount {
		if _, utilization := measureService(&largest, sample); utilization > 0.9 {
			overloadDuration += fleet.Interval
		}
	}
	if len(largest.Slots) != 1334 || overloadDuration < 4*spec.Hour {
		t.Errorf("the largest service has %d hosts, overloaded for %v; expected 1334 and 4h", len(largest.Slots),
			overloadDuration)
	}
}
