package snapshot

import (
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// Mix is the config of every host, as the values that were pushed on top of fleet.yaml.
type Mix struct {
	// Pushes holds the control run's values, oldest first. A later push overrides an earlier one.
	Pushes []Push `json:"pushes,omitempty"`
	// Stage, if it is not empty, limits the rehearsed change to these hosts, and fixes the results of its `multiply`.
	Stage []Push `json:"stage,omitempty"`
	// Controllers replaces those of fleet.yaml. Each has a Digest.
	Controllers map[spec.ControllerName]spec.ControllerProcess `json:"controllers,omitempty"`
	// AcceptedControllers replaces those of fleet.yaml in the baseline. Each name is also in Controllers.
	AcceptedControllers map[spec.ControllerName]spec.ControllerProcess `json:"accepted_controllers,omitempty"`
	// LacksApproval marks the mix of a revert, or of a rollout that nobody approved. Harm that would need an approval fails there.
	LacksApproval bool `json:"lacks_approval,omitempty"`
}

// Push is an edit that some hosts hold.
type Push struct {
	Service string `json:"service,omitempty"` // empty for all services and the platform
	// Zones and Hosts each limit the push, unless they are empty. Without Hosts, it covers future hosts too.
	Zones []string `json:"zones,omitempty"`
	Hosts []string `json:"hosts,omitempty"`
	spec.Edit
	// Previous restores the values from before the push, which fleet.yaml may no longer state.
	Previous spec.Edit `json:"previous,omitzero"`
	// AppliedUnixMilli is the time from which a recording reflects the push. 0 means that none does.
	AppliedUnixMilli int64 `json:"applied_unix_ms,omitempty"`
	// RemovedUnixMilli, if it is not 0, is the time at which the push was replaced or reverted. No run has such a push.
	RemovedUnixMilli int64 `json:"removed_unix_ms,omitempty"`
	// Baseline holds values against which the service's pushes are judged, instead of those of fleet.yaml.
	Baseline spec.Edit `json:"baseline,omitzero"`
	// LatestFix holds the Zones and the Edit of the pushes that the service had after its latest fix, on top of its baseline.
	LatestFix []Push `json:"latest_fix,omitempty"`
	// AcceptedCallFactors has, by direct or indirect caller, the raised call_factor with which the service's baseline was accepted.
	AcceptedCallFactors map[string]spec.Ratio `json:"accepted_call_factors,omitempty"`
	// IsConcurrent marks, in the mix of a stage, a push of another rollout that the start of the stage's rollout was not rehearsed with.
	IsConcurrent bool `json:"concurrent,omitempty"`
	// IsAccepted marks a push of an unfinished or aborted rollout whose approved `accept` covers the service.
	IsAccepted bool `json:"accepted,omitempty"`
	// MeasuredCPUCost, unless it is 0, is the factor that opaque keys have had on the service's CPU since AppliedUnixMilli. Such a push has no edit.
	MeasuredCPUCost spec.Ratio `json:"measured_cpu_cost,omitempty"`
	// IsUnmeasured marks a push of opaque keys whose stages had no CPU readings. Such a push has no edit either.
	IsUnmeasured bool `json:"unmeasured,omitempty"`
	// MeasuredStartupTime, unless it is 0, is what the stages of the service's last rollout measured. Such a push has no edit.
	MeasuredStartupTime spec.Duration `json:"measured_startup_time,omitempty"`
	// StatedStartupTime is the service's startup_time at the start of that rollout, or 0 if that was a default.
	StatedStartupTime spec.Duration `json:"stated_startup_time,omitempty"`
	// IsOverride marks a push of Mix.Stage whose values replace those that the change gives to their keys. It adds no host to the fleet.
	IsOverride bool `json:"override,omitempty"`
}

// coversHost takes nil for a host whose name and zone are unknown.
func (p *Push) coversHost(host *Host) bool {
	if host == nil {
		return len(p.Zones)+len(p.Hosts) == 0
	}
	_, isListed := slices.BinarySearch(p.Hosts, host.Name)
	return isListed || len(p.Hosts) == 0
}

// pushIndex maps a service to its pushes, in order. The empty name has the pushes of all other services.
type pushIndex map[string][]*Push

func newPushIndex(pushes []Push, includesRemoved bool) pushIndex {
	if len(pushes) == 0 {
		return nil
	}
	index := pushIndex{"": nil}
	for position := range pushes {
		push := &pushes[position]
		if push.RemovedUnixMilli != 0 && !includesRemoved {
			continue
		}
		if push.Service == "" {
			for service := range index {
				index[service] = append(index[service], push)
			}
		} else {
			index[push.Service] = append(slices.Clip(index.listPushes(push.Service)), push)
		}
	}
	return index
}

func (i pushIndex) listPushes(service string) []*Push {
	if pushes, found := i[service]; found {
		return pushes
	}
	return i[""]
}

// listHostPushes returns the pushes of index that cover a host of a service.
func (f *Fleet) listHostPushes(index pushIndex, service string, host *Host) (pushes []*Push) {
	for _, push := range index.listPushes(service) {
		if push.coversHost(host) && (len(push.Zones) == 0 || slices.Contains(push.Zones, f.Zones[host.Zone].Name)) {
			pushes = append(pushes, push)
		}
	}
	return pushes
}

// ListCurrentEdits returns the edits with which Config resolves to a host's config in a control run. The empty
// service is the platform. A host that the recording lacks is nil, or has a zone and no name.
func (f *Fleet) ListCurrentEdits(service string, host *Host) (edits []spec.Edit) {
	for _, push := range f.listHostPushes(f.pushIndex, service, host) {
		edits = append(edits, push.Edit)
	}
	return edits
}

// ListServiceEdits is ListCurrentEdits for the settings of a service as a whole, which has the pushes of all its hosts.
// It omits a push of single hosts whose autoscaler limit contradicts that of other hosts.
func (f *Fleet) ListServiceEdits(service string) (edits []spec.Edit) {
	for _, push := range f.pushIndex.listPushes(service) {
		if len(push.Hosts) > 0 && push.Set["autoscaler.min_hosts"]+push.Set["autoscaler.max_hosts"] != "" {
			proposed := push.Edit
			proposed.IsHeld = false
			if _, err := f.Config.Resolve(service, spec.Inferred{}, append(edits, proposed)...); err != nil {
				continue
			}
		}
		edits = append(edits, push.Edit)
	}
	return edits
}

// ListBaselineEdits returns the edits with which Config resolves to the baseline of a service.
func (f *Fleet) ListBaselineEdits(service string) (edits []spec.Edit) {
	for _, push := range f.pushIndex.listPushes(service) {
		if !push.Baseline.IsEmpty() {
			edits = append(edits, push.Baseline)
		}
	}
	return edits
}

// GetLatestFix returns the LatestFix of a service's pushes, or nil.
func (f *Fleet) GetLatestFix(service string) (fix []Push) {
	for _, push := range f.pushIndex.listPushes(service) {
		fix = append(fix, push.LatestFix...)
	}
	return fix
}

// GetAcceptedCallFactors returns the AcceptedCallFactors of a service's pushes, or nil.
func (f *Fleet) GetAcceptedCallFactors(service string) map[string]spec.Ratio {
	for _, push := range f.pushIndex.listPushes(service) {
		if len(push.AcceptedCallFactors) > 0 {
			return push.AcceptedCallFactors
		}
	}
	return nil
}

// SelectEdits returns the held edits of those pushes that cover zone. The empty zone selects the pushes of all zones.
func SelectEdits(pushes []Push, zone string) (edits []spec.Edit) {
	for _, push := range pushes {
		if len(push.Zones) == 0 || slices.Contains(push.Zones, zone) {
			push.IsHeld = true
			edits = append(edits, push.Edit)
		}
	}
	return edits
}

// GetMeasuredStartupTime returns the MeasuredStartupTime and the StatedStartupTime of a service's pushes, or 0.
func (f *Fleet) GetMeasuredStartupTime(service string) (measured, stated spec.Duration) {
	for _, push := range f.pushIndex.listPushes(service) {
		measured, stated = max(measured, push.MeasuredStartupTime), max(stated, push.StatedStartupTime)
	}
	return measured, stated
}

// HasConcurrentPush reports whether a push of a service has IsConcurrent.
func (f *Fleet) HasConcurrentPush(service string) bool {
	return slices.ContainsFunc(f.pushIndex.listPushes(service), func(push *Push) bool { return push.IsConcurrent })
}

// HasAcceptedPush reports whether a push of a service has IsAccepted.
func (f *Fleet) HasAcceptedPush(service string) bool {
	return slices.ContainsFunc(f.pushIndex.listPushes(service), func(push *Push) bool { return push.IsAccepted })
}

// ListRecordedEdits is ListCurrentEdits for the config that the host had at a sample of the recording.
func (f *Fleet) ListRecordedEdits(service string, host *Host, sample int) []spec.Edit {
	var undone, applied []spec.Edit
	for _, push := range f.listHostPushes(f.recordedIndex, service, host) {
		switch {
		case f.findSampleFrom(push.RemovedUnixMilli) <= sample:
		case f.findSampleFrom(push.AppliedUnixMilli) <= sample:
			applied = append(applied, push.Edit)
		case !push.Previous.IsEmpty():
			undone = append(undone, push.Previous)
		}
	}
	slices.Reverse(undone)
	return append(undone, applied...)
}

// findSampleFrom returns the first sample from a time of a push on, or SampleCount if there is none or that time is 0.
func (w Window) findSampleFrom(unixMilli int64) int {
	if unixMilli == 0 {
		return w.SampleCount
	}
	offset := min(max(spec.Duration(unixMilli-w.StartUnixMilli), 0), w.Duration())
	return int((offset + w.Interval - 1) / w.Interval)
}

// ListPushSamples returns the sorted samples, after the first, at which ListRecordedEdits changes for some
// host of a service.
func (f *Fleet) ListPushSamples(service string) (samples []int) {
	for _, push := range f.recordedIndex.listPushes(service) {
		for _, unixMilli := range []int64{push.AppliedUnixMilli, push.RemovedUnixMilli} {
			if sample := f.findSampleFrom(unixMilli); sample > 0 && sample < f.SampleCount {
				samples = append(samples, sample)
			}
		}
	}
	slices.Sort(samples)
	return slices.Compact(samples)
}

// GetChangeEdit returns the edit that follows ListCurrentEdits in the candidate run of a change.
func (f *Fleet) GetChangeEdit(change *spec.Change, service string, host *Host) (edit spec.Edit, isTarget bool) {
	zone := ""
	if host != nil {
		zone = f.Zones[host.Zone].Name
	}
	if change == nil || !change.TargetsHost(service, zone) {
		return spec.Edit{}, false
	}
	if change.IsHeld {
		return change.GetEdit(service, zone), true
	}
	stagePushes := f.listHostPushes(f.stageIndex, service, host)
	// The platform has no hosts, and is changed from the first stage on.
	if service != "" && len(stagePushes) == 0 && len(f.Mix.Stage) > 0 {
		return spec.Edit{}, false
	}
	edit = change.GetEdit(service, zone)
	for _, push := range stagePushes {
		edit = edit.Override(push.FilterKeys(func(key string) bool {
			_, isMultiplied := edit.Multiply[key]
			containsKey := func(edited string) bool { return strings.HasPrefix(key+".", edited+".") }
			isUnitOfTarget := key == spec.AssumedCoresKey && edit.Multiply["autoscaler.target_cpu"] != 0
			return isMultiplied || isUnitOfTarget || push.IsOverride && slices.ContainsFunc(edit.ListKeys(), containsKey)
		}))
	}
	return edit, true
}

func isPartial(push *Push) bool { return !push.coversHost(nil) }

// HasUniformRecordedConfig reports whether ListRecordedEdits is equal for all hosts of a service.
func (f *Fleet) HasUniformRecordedConfig(service string) bool {
	return !slices.ContainsFunc(f.recordedIndex.listPushes(service), isPartial)
}

// HasUniformConfig reports whether every host of a service has the edits of a nil host. change may be nil.
func (f *Fleet) HasUniformConfig(service string, change *spec.Change) bool {
	if slices.ContainsFunc(f.pushIndex.listPushes(service), isPartial) {
		return false
	}
	return change == nil || !change.TargetsService(service) ||
		len(change.ListZones(service)) == 0 && !slices.ContainsFunc(f.stageIndex.listPushes(service), isPartial)
}

// PushedHost is a host that a push names. Its Zone is one that the push covers, and need not be its own.
type PushedHost struct {
	Host
	// IsRecent is true if the push is later than the recording's first sample.
	IsInStage, IsRecent bool
}

// ListPushedHosts returns each host of a service that a push names, those of the stage first.
func (f *Fleet) ListPushedHosts(service string) (hosts []PushedHost) {
	indexes, stage := map[string]int{}, f.stageIndex.listPushes(service)
	for position, push := range slices.Concat(stage, f.pushIndex.listPushes(service)) {
		zone := max(slices.IndexFunc(f.Zones, func(zone Zone) bool { return slices.Contains(push.Zones, zone.Name) }), 0)
		for _, name := range push.Hosts {
			if _, isListed := indexes[name]; !isListed {
				indexes[name] = len(hosts)
				hosts = append(hosts, PushedHost{Host: Host{Name: name, Zone: zone}, IsInStage: position < len(stage) && !push.IsOverride})
			}
			host := &hosts[indexes[name]]
			host.IsRecent = host.IsRecent || f.findSampleFrom(push.AppliedUnixMilli) > 0
		}
	}
	return hosts
}

// ListPushedZones returns the zones to which pushes of a service are limited, with repetitions.
func (f *Fleet) ListPushedZones(service string) (zones []string) {
	for _, push := range f.pushIndex.listPushes(service) {
		zones = append(zones, push.Zones...)
	}
	return zones
}
