package promimport

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/internal/fleet/manifest"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
)

// maxMeasuredDelaySeconds excludes the pods whose timestamps describe a restart or a later loss of readiness.
const maxMeasuredDelaySeconds = 30 * 60

// kubernetesDefaults states how the kubelet and the controller manager behave with their default flags. The
// kubelet restarts containers however many are unhealthy, and never replaces a pod for failed probes.
var kubernetesDefaults = spec.Settings{
	"reload": "restart", "restart_on_exit": "true", "restart_waits_for_ready": "true", "membership_push": "false",
	"autoscaler.algorithm": "hpa", "autoscaler.period": "15s", "autoscaler.tolerance": "0.1",
	"repair.backoff": "10s", "repair.max_backoff": "5m", "repair.max_unhealthy": "1", "repair.restarts_before_reimage": "1000000",
	"platform.max_repairing": "1",
}

// addClusterSettings imports what the metrics and the manifests say about each service. The metrics show what runs,
// so they override the manifests.
func (r *recording) addClusterSettings(c *cluster, manifests manifest.Workloads) error {
	r.defaults = maps.Clone(kubernetesDefaults)
	var err error
	if seconds, found := findMedianDelay(c.listPods(), func(p *pod) (float64, float64) { return p.createdAt, p.startedAt }); found {
		err = setMeasurement(r.defaults, "platform.provision_time", seconds)
	}
	var withoutManifest, withoutCPUTarget, withMemoryTarget, withClampedTarget, withoutRequest []string
	for id, source := range c.workloads {
		if _, isRecorded := r.fleet.FindService(source.service); !isRecorded {
			continue
		}
		settings := spec.Settings{"restart_overlaps": spec.EncodeValue(source.hasReplicaSets)}
		if id.kind == "DaemonSet" {
			settings[spec.FollowsNodesKey] = "true"
		}
		// The condition alone can be a brief outage of the metrics server, and a pod can have a request of its own.
		if source.isScalingInactive && source.targetPercent > 0 && source.size.newest.lacksCPURequest() {
			settings[spec.MissingRequestKey], withoutRequest = "true", append(withoutRequest, source.service)
		}
		startupDeadline := math.Inf(1)
		isSidecar := func(name string) bool { return name != source.size.newest.findMainContainer(id.Name) }
		if stated := cmp.Or(manifests[id.objectID], manifests[objectID{Name: id.Name}]); stated != nil &&
			(c.findOnlyWorkload(id.objectID) == source || stated.GetKind() == string(id.kind)) {
			maps.Copy(settings, stated.Settings)
			maps.Copy(settings, stated.TranslateStrategy(float64(len(source.currentPods))))
			delete(settings, "replicas") // The recording shows the count.
			if len(source.targetNames) == 0 && stated.HasOnlyCustomMetrics() {
				source.targetNames = model.LabelValues{"custom"}
			}
			startupDeadline = stated.GetLatestReadySeconds()
			if stated.LacksReadinessProbe() {
				settings[spec.MissingReadinessProbeKey] = "true"
			}
			source.targetContainer = cmp.Or(source.targetContainer, model.LabelValue(stated.GetTargetContainer()))
			if stated.HasPods() {
				isSidecar = stated.IsSidecar
			}
			if ratio := source.size.measureInjectedRequest(stated); ratio > 0 && source.maxReplicas > 0 {
				settings[spec.InjectedRequestKey] = spec.Value(snapshot.RoundToRatio(ratio).String())
			}
		}
		if ratio := snapshot.RoundToRatio(source.size.capacity / source.size.newest.computeSaturatingUse(isSidecar)); ratio > 0 {
			settings[spec.SidecarRatioKey] = spec.Value(ratio.String())
		}
		if settings["repair.enabled"] == "" {
			withoutManifest = append(withoutManifest, source.service)
		}
		if source.scalesOnlyByMemory() {
			withMemoryTarget = append(withMemoryTarget, source.service)
		} else if source.maxReplicas > 0 && source.targetPercent*source.size.request == 0 {
			withoutCPUTarget = append(withoutCPUTarget, source.service)
		}
		if _, isInRange := manifest.FormatTargetCPU(source.getTargetFraction()); source.getTargetFraction() > 0 && !isInRange {
			withClampedTarget = append(withClampedTarget, source.service)
		}
		err = cmp.Or(err, source.addStartupSettings(settings, startupDeadline), source.addAutoscalerSettings(settings))
		r.settings.addSettings(source.service, settings)
	}
	r.server.warnAboutNames("services whose probe settings are unknown (see --manifests)", withoutManifest)
	r.server.warnAboutNames("services whose autoscaler is inactive because a container has no CPU request", withoutRequest)
	r.server.warnAboutNames("services whose autoscaler has no target for CPU utilization, so one is inferred", withoutCPUTarget)
	r.server.warnAboutNames("services whose autoscaler follows only memory, so they are replayed at a fixed size", withMemoryTarget)
	r.server.warnAboutNames("services whose autoscaler's target is below 0.01% of a pod's capacity, and is replayed at that bound", withClampedTarget)
	return err
}

func (p *pod) lacksCPURequest() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(p.cpuLimits)), func(name model.LabelValue) bool { return p.cpuRequests[name] == 0 })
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

// measureInjectedRequest returns the request of the containers that the manifest lacks, over that of the others.
func (s podSize) measureInjectedRequest(stated *manifest.Workload) float64 {
	var injectedCores, statedCores float64
	for _, name := range slices.Sorted(maps.Keys(s.newest.cpuRequests)) {
		if stated.IsInjected(string(name)) {
			injectedCores += s.newest.cpuRequests[name]
		} else {
			statedCores += s.newest.cpuRequests[name]
		}
	}
	if statedCores == 0 {
		return 0
	}
	return injectedCores / statedCores
}

// getTargetFraction returns the autoscaler's CPU target as a fraction of a pod's capacity, or 0 if it has none.
func (w *workload) getTargetFraction() float64 {
	if w.targetContainer != "" {
		target := map[model.LabelValue]float64{w.targetContainer: w.targetPercent / 100 * w.size.newest.cpuRequests[w.targetContainer]}
		if cores := w.size.newest.computeUseAtLimits(target); !math.IsInf(cores, 0) {
			return cores / w.size.capacity
		}
	}
	return w.targetPercent / 100 * w.size.request / w.size.capacity
}

// addStartupSettings takes the age in seconds at which a container that has failed all probes is restarted.
func (w *workload) addStartupSettings(settings spec.Settings, deadline float64) error {
	getStartupTimes := func(p *pod) (float64, float64) { return p.startedAt, p.readyAt }
	seconds, found := findMedianDelay(w.listCurrentVersionPods(), getStartupTimes)
	if !found { // Replaced pods may have run another version.
		seconds, found = findMedianDelay(w.pods, getStartupTimes)
	}
	if !found {
		return nil
	}
	if seconds >= deadline && seconds > 0 {
		settings[spec.LiveBeforeReadyKey] = "true"
	}
	return setMeasurement(settings, "startup_time", seconds)
}

func (w *workload) scalesOnlyByMemory() bool {
	return len(w.targetNames) > 0 && !slices.ContainsFunc(w.targetNames, func(name model.LabelValue) bool { return name != "memory" })
}

func (w *workload) addAutoscalerSettings(settings spec.Settings) error {
	// In the model, memory does not depend on the load.
	settings["autoscaler.enabled"] = spec.EncodeValue(w.maxReplicas > 0 && !w.scalesOnlyByMemory())
	if w.size.isAssumed {
		settings[spec.AssumedCoresKey] = spec.Value(snapshot.RoundToRatio(w.size.capacity).String())
	}
	if w.maxReplicas == 0 {
		return nil
	}
	if len(w.targetNames) > 0 && !slices.Contains(w.targetTypes, "utilization") {
		settings[spec.IgnoredRequestsKey] = "true"
	}
	if w.scalesOnlyByMemory() {
		settings[spec.NonCPUMetricKey] = "memory"
	} else if len(w.targetNames) > 0 && !slices.Contains(w.targetNames, "cpu") {
		settings[spec.NonCPUMetricKey] = "custom"
	}
	if fraction := w.getTargetFraction(); fraction > 0 {
		settings["autoscaler.target_cpu"], _ = manifest.FormatTargetCPU(fraction)
	}
	return cmp.Or(setMeasurement(settings, "autoscaler.min_hosts", w.minReplicas), setMeasurement(settings, "autoscaler.max_hosts", w.maxReplicas))
}

// listCurrentVersionPods returns the current pods, and the ended ones that are not older than all current pods of their
// ReplicaSet. Older ones may have been deleted to load another image or config.
func (w *workload) listCurrentVersionPods() []*pod {
	isCurrent, firstCreatedAt := map[*pod]bool{}, map[model.LabelValue]float64{}
	for _, current := range w.currentPods {
		isCurrent[current] = true
		if first, found := firstCreatedAt[current.replicaSet]; current.replicaSet != "" && (!found || current.createdAt < first) {
			firstCreatedAt[current.replicaSet] = current.createdAt
		}
	}
	return slices.DeleteFunc(slices.Clone(w.pods), func(p *pod) bool {
		first, found := firstCreatedAt[p.replicaSet]
		return !isCurrent[p] && (!found || p.createdAt < first)
	})
}

// findMedianDelay returns the median time between two events of pods, unless no pod has both.
func findMedianDelay(pods []*pod, getTimes func(*pod) (start, end float64)) (seconds float64, found bool) {
	var delays []float64
	for _, source := range pods {
		if start, end := getTimes(source); start > 0 && end >= start && end-start <= maxMeasuredDelaySeconds {
			delays = append(delays, end-start)
		}
	}
	if len(delays) == 0 {
		return 0, false
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2], true
}

func setMeasurement(settings spec.Settings, key string, number float64) error {
	value, err := spec.ConvertMeasurement(key, number)
	if err != nil {
		return spec.Errorf("", 0, "the metrics give an invalid %s: %v", key, err)
	}
	settings[key] = value
	return nil
}
