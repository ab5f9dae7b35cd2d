package promimport

import (
	"cmp"
	"maps"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// kubernetesDefaults states how the kubelet and the controller manager behave with their default flags. The
// kubelet restarts containers however many are unhealthy, and never replaces a pod for failed probes.
var kubernetesDefaults = spec.Settings{
	"reload": "restart", "restart_on_exit": "true", "restart_waits_for_ready": "true", "membership_push": "false", "probes_before_restart": "true",
	"autoscaler.algorithm": "hpa", "autoscaler.period": "15s", "autoscaler.tolerance": "0.1",
	"repair.backoff": "10s", "repair.max_backoff": "5m", "repair.max_unhealthy": "1", "repair.restarts_before_reimage": "1000000",
	"platform.max_repairing": "1",
}

// addClusterSettings imports what the metrics and the manifests say about each service. The metrics show what runs,
// so they override the manifests.
func (r *recording) addClusterSettings(c *cluster) (err error) {
	r.defaults = maps.Clone(kubernetesDefaults)
	provisionSeconds, found := c.measureProvisionTime()
	if found {
		err = setMeasurement(r.defaults, "platform.provision_time", provisionSeconds)
	}
	scheduler := newScheduler(c, r.fleet)
	addCapacitySettings := r.addFreeCapacity(scheduler)
	r.server.warnAboutNames("priority classes that --manifests lacks, whose pods count as priority 0 but are never preempted", c.unknownClasses)
	for _, source := range c.listWorkloads() {
		if _, isRecorded := r.fleet.FindService(source.service); !isRecorded {
			continue
		}
		settings := spec.Settings{
			"restart_overlaps":   spec.EncodeValue(source.hasReplicaSets),
			spec.WorkloadKindKey: spec.NewStringValue(string(source.id.kind)), spec.NamespaceKey: spec.NewStringValue(source.id.Namespace),
		}
		source.addManifestSettings(settings)
		if settings["repair.enabled"] == "" {
			r.addWarnedService("services whose probe settings are unknown (see --manifests)", source.service)
		}
		r.addPodSettings(c, source, settings)
		addCapacitySettings(source, settings)
		if cause := scheduler.describeZoneBinding(source, len(r.fleet.Zones)); cause != "" {
			r.addUnmodelled(source.service, spec.UnmodelledStartKey, cause)
		}
		err = cmp.Or(err, r.addStartSettings(source, settings, provisionSeconds), r.addAutoscalerSettings(source, settings))
		r.settings.addSettings(source.service, settings)
	}
	return err
}

// addFreeCapacity adds the room on the nodes to the fleet, as machines or as spares. The result imports a workload's part of it.
func (r *recording) addFreeCapacity(scheduler *scheduler) (addSettings func(*workload, spec.Settings)) {
	if r.server.options.ImportsMachines {
		// Nothing shows the limits of a node autoscaler, and capacity that does not exist would hide an overload.
		r.defaults["node_autoscaler.enabled"] = "false"
		free := scheduler.addMachines(r.fleet)
		return func(source *workload, settings spec.Settings) {
			service, _ := r.fleet.FindService(source.service)
			scheduler.addPlacementSettings(source, settings, int(free/r.fleet.Services[service].Request))
			maps.Copy(settings, source.disruptionSettings)
		}
	}
	spares := scheduler.addSpares(r.fleet)
	return func(source *workload, settings spec.Settings) {
		podSize := spares.getPodSize(source)
		if podSize > 1 {
			settings[spec.SparesPerPodKey] = spec.EncodeValue(int64(podSize))
		}
		scheduler.addPlacementSettings(source, settings, spares.countPods(podSize))
		if scheduler.lacksSpares(source, spares.countPods(podSize)) {
			r.addWarnedService("services that have more room on the nodes than the spares give them (see --spare-percent)", source.service)
		}
	}
}

func (w *workload) addManifestSettings(settings spec.Settings) {
	if w.manifest == nil {
		return
	}
	maps.Copy(settings, w.manifest.Settings)
	maps.Copy(settings, w.manifest.TranslateStrategy(float64(len(w.currentPods))))
	if w.manifest.HasBulkUpdate(len(w.currentPods)) {
		settings[spec.BulkUpdateKey] = "true"
	}
	delete(settings, "replicas") // The recording shows the count.
	if w.manifest.LacksReadinessProbe() {
		settings[spec.MissingReadinessProbeKey] = "true"
	}
	injectedCores := w.sumInjectedRequests()
	if statedCores := w.size.newest.cpuRequests.computeSum() - injectedCores; injectedCores > 0 && statedCores > 0 && w.maxReplicas > 0 {
		settings[spec.InjectedRequestKey] = formatRatio(injectedCores / statedCores)
	}
}

// addPodSettings imports what determines the size of a pod.
func (r *recording) addPodSettings(c *cluster, w *workload, settings spec.Settings) {
	newest := w.size.newest
	if w.id.kind == "DaemonSet" {
		settings[spec.FollowsNodesKey] = "true"
	}
	if w.size.isAssumed {
		settings[spec.AssumedCoresKey] = formatRatio(w.size.capacity)
	}
	if w.isResized || w.differsFromManifest() {
		settings[spec.ResizedKey] = "true"
	}
	for name := range c.freeQuotas[w.id.Namespace] {
		if resource := strings.TrimPrefix(string(name), "limits_"); resource == "cpu" || resource == "memory" {
			settings[spec.QuotaKey] = "true"
		}
	}
	if c.limitRanges[w.id.Namespace].cores > 0 {
		settings[spec.DefaultedKey] = "true"
	}
	// Flagger runs the pod template of NAME as NAME-primary.
	if primary := c.workloads[workloadID{objectID{Namespace: w.id.Namespace, Name: w.id.Name + "-primary"}, w.id.kind}]; primary != nil && w.id.kind != "StatefulSet" {
		settings[spec.PrimaryServiceKey] = spec.NewStringValue(primary.service)
	}
	isSidecar := func(name string) bool { return name != newest.findMainContainer(w.id.Name) }
	if w.manifest != nil && w.manifest.HasPods() {
		isSidecar = w.manifest.IsSidecar
	}
	if ratio := formatRatio(w.size.capacity / newest.computeSaturatingUse(isSidecar)); ratio != "0" {
		settings[spec.SidecarRatioKey] = ratio
	}
	if w.lacksContainerCPU() {
		r.addUnmodelled(w.service, spec.UnmodelledCPUKey, "a container has no CPU series")
	}
	const colorLoadTolerance = 1.25
	if other := c.findOtherColor(w); other != nil && float64(other.computePeakUse()) > colorLoadTolerance*float64(w.computePeakUse()) {
		r.addUnmodelled(w.service, spec.UnmodelledCPUKey, "the other workload of a blue/green pair has had more load")
	}
	if _, isLimited := newest.sumLimits("cpu"); !isLimited && c.limitRanges[w.id.Namespace].cores > 0 {
		r.addUnmodelled(w.service, spec.UnmodelledNewHostsKey, "a LimitRange gives new pods a CPU limit that the running ones lack")
	}
}

func formatRatio(number float64) spec.Value {
	return spec.Value(snapshot.RoundToRatio(number).String())
}

// findMainContainer returns the pod's only container besides a service mesh's proxy, or else workloadName.
func (p *pod) findMainContainer(workloadName string) string {
	var names []string
	for name := range p.cpuLimits {
		if name != "istio-proxy" && name != "linkerd-proxy" || len(p.cpuLimits) == 1 {
			names = append(names, string(name))
		}
	}
	if len(names) != 1 {
		return workloadName
	}
	return names[0]
}

func setMeasurement(settings spec.Settings, key string, number float64) error {
	value, err := spec.ConvertMeasurement(key, number)
	if err != nil {
		return spec.Errorf("", 0, "the metrics give an invalid %s: %v", key, err)
	}
	settings[key] = value
	return nil
}
