package verdict

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// manifestMarkers are the opaque keys with which a manifest's diff reports an effect that no envelope bounds.
var manifestMarkers = []struct{ key, cause, risk, remedy string }{
	{spec.AddedLimitsKey, "it gives a container its first CPU or memory limit, and the recording does not show whether its use is below that",
		"whenever the container reaches the limit, it is throttled or killed, and the service's requests fail", "none; compare the container's peak use with the limit"},
	{spec.UnmodelledFieldsKey, "twin does not translate this part of the manifests, and no envelope covers it", riskUntested,
		"submit that part as a change of its own, and pass a chart as rendered manifests"},
	{spec.MissingRequestKey, "a container has no CPU request, without which Kubernetes does not scale by CPU utilization", riskLateScaling, remedyCPURequest},
}

const remedyCPURequest = "give every container a CPU request"

func (e *Evaluation) listManifestMarkers() (unverified unverifiedList) {
	inactiveReason := formatReason("the rehearsal has the service's autoscaler, but a missing CPU request keeps the real one inactive", riskLateScaling, remedyCPURequest)
	lacksRequest := func(service int) bool {
		return e.prepared.Snapshot.Config.Imported[e.getServiceName(service)][spec.MissingRequestKey] != ""
	}
	e.addWorkloadChanges(&unverified)
	for service, isLoaded := range e.findLoadedServices() {
		if isLoaded && e.effects.Find(service) == nil && lacksRequest(service) {
			unverified.addKeys(e.getServiceName(service), truncate(e.run.Change.ListKeys(), maxRepeatedEditCount), inactiveReason)
		}
	}
	for index := range e.effects.Groups {
		group := &e.effects.Groups[index]
		if group.After.Autoscaler.Enabled && lacksRequest(group.Service) {
			unverified.addKeys(e.getServiceName(group.Service), e.listEffectiveKeys(group), inactiveReason)
		}
		for _, listKeys := range []func(*scenario.Effect) ([]string, string){
			e.listReadinessDelays, e.listKeysWithUnknownLiveness, e.listKeysWithUnmeasuredStart, e.listKeysWithUnknownScaling, e.listKeysWithEarlierGain,
		} {
			keys, reason := listKeys(group)
			unverified.addKeys(e.getServiceName(group.Service), keys, reason)
		}
		for _, marker := range manifestMarkers {
			hasMarker := group.Edit.Set[marker.key] != "" && e.prepared.Snapshot.Config.IsOpaque(marker.key)
			if hasMarker && (marker.key != spec.MissingRequestKey || e.mayScaleByRequests(group)) {
				unverified.addKeys(e.getServiceName(group.Service), []string{marker.key}, formatReason(marker.cause+describeMarker(group.Edit.Set[marker.key]), marker.risk, marker.remedy))
			}
		}
		e.addClusterContext(&unverified, group)
	}
	return unverified
}

// addWorkloadChanges adds the workloads that are new, removed or not recorded, for which the runs show nothing.
func (e *Evaluation) addWorkloadChanges(unverified *unverifiedList) {
	const risk = "whenever it gets load, it may overload its callees or the nodes"
	fleet, events := &e.prepared.Snapshot.Fleet, e.run.Change.ListWorkloadChanges()
	for _, name := range e.run.Change.Services.Names {
		var reason string
		switch events[name] {
		case "":
			continue
		case spec.WorkloadAdded:
			reason = formatReason("the workload is new, so no recording shows its load", risk, "none")
		case spec.WorkloadRemoved:
			var callers []string
			service, isRecorded := fleet.FindService(name)
			for _, call := range fleet.Calls {
				if isRecorded && call.Callee == service {
					callers = append(callers, e.getServiceName(call.Caller))
				}
			}
			callerList := cmp.Or(strings.Join(truncate(callers, maxRepeatedEditCount), ", "), "none")
			reason = formatReason("the workload is removed, and its recorded callers are: "+callerList, "from then on, every request to it fails", "none; check that it has no users left")
		case spec.WorkloadUnreviewed:
			_, names, _ := strings.Cut(string(e.run.Change.GetEdit(name, "").Set[spec.WorkloadChangeKey]), ": ")
			reason = formatReason("the rehearsal lacks the effect of these parts of the pull request: "+names, riskUntested, "see the review's list under Not reviewed")
		default:
			reason = formatReason("the recording lacks the workload that these objects belong to", risk, "import it, and review again")
		}
		unverified.addKeys(name, []string{spec.WorkloadChangeKey}, reason)
	}
}

// describeMarker returns the names in a marker's value, after a colon.
func describeMarker(value spec.Value) string {
	if names, isText := value.Decode().(string); isText {
		return ": " + names
	}
	return ""
}

// mayScaleByRequests is false without an autoscaler, or if the import found that it ignores requests and no push gives it a CPU target.
func (e *Evaluation) mayScaleByRequests(group *scenario.Effect) bool {
	fleet, name := &e.prepared.Snapshot.Fleet, e.getServiceName(group.Service)
	if !group.After.Autoscaler.Enabled || fleet.Config.Imported[name][spec.IgnoredRequestsKey] != "true" {
		return group.After.Autoscaler.Enabled
	}
	values, err := fleet.Config.ResolveValues(name, e.prepared.GetInferred(group.Service), append(slices.Clip(fleet.ListCurrentEdits(name, nil)), group.Edit)...)
	return err != nil || values["autoscaler.target_cpu"].Origin == spec.OriginPushed
}
