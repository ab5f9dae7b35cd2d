package manifest

import (
	"cmp"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

var (
	// capacityPathPattern matches the usual names of the fields that determine the count, size or restarts of pods.
	capacityPathPattern = regexp.MustCompile(`^spec\.(.*\.)?(\w*[rR]eplica(s|Count)$|instances$|resources\.(limits|requests)\.(cpu|memory)$|` +
		`(liveness|startup)Probe\.\w*(Seconds|Threshold)$|autoscaling\.)`)
	autoscalerPathPattern = regexp.MustCompile(`^spec\.(metrics|behavior|minReplicas|maxReplicas)\b`)
	probePattern          = regexp.MustCompile(`^(pod\.(?:containers|initContainers)\.[^.]+\.|)(liveness|startup|readiness)Probe\.`)
	resourcePattern       = regexp.MustCompile(`^(pod\.(?:containers|initContainers)\.[^.]+\.|)resources\.(?:limits|requests)\.(cpu|memory)$`)
	probeTimePattern      = regexp.MustCompile(`^(.*\.)(liveness|startup)Probe\.((initialDelay|period|timeout)Seconds|failureThreshold)$`)
)

// capacityRole says how a field can affect the count, size or restarts of a service's pods.
type capacityRole uint8

const (
	roleNone capacityRole = iota
	// roleProbeTime is a time after which a probe of a workload restarts its container.
	roleProbeTime
	// roleCustomField is any other field of a custom resource, which may be a workload.
	roleCustomField
	// roleQuota is a limit of a ResourceQuota.
	roleQuota
	// roleOwnPods affects the pods of the field's object, and roleOtherPods those of another.
	roleOwnPods
	roleOtherPods
	// roleConstraint restricts the nodes of pods, and the pods rely on a roleRequired field: it spreads them, or gives them traffic.
	roleConstraint
	roleRequired
	// roleHostPort can claim a port of the node, which then holds only one such pod.
	roleHostPort
	// roleTolerations is a list of which each item admits pods to further nodes.
	roleTolerations
	// roleInjectedLimit is a limit of a sidecar that a service mesh injects.
	roleInjectedLimit
)

// podFieldRoles has the fields that place pods or size an injected sidecar. The first match holds.
var podFieldRoles = []struct {
	pattern *regexp.Regexp
	role    capacityRole
}{
	{regexp.MustCompile(`\.tolerations$`), roleTolerations},
	{regexp.MustCompile(`\.(nodeName$|nodeSelector\.|affinity\.(node|pod)Affinity\.)`), roleConstraint},
	{regexp.MustCompile(`\.(schedulingGates\.|containers\.[^.]+\.resources\.(limits|requests)\.[^/]+/)`), roleConstraint},
	{regexp.MustCompile(`\.(hostNetwork|containers\.[^.]+\.ports(\.[^.]+\.hostPort)?)$`), roleHostPort},
	// A required anti-affinity also limits the count of pods to that of nodes or zones.
	{regexp.MustCompile(`\.affinity\.podAntiAffinity\.required`), roleOwnPods},
	{regexp.MustCompile(`\.(topologySpreadConstraints$|affinity\.podAntiAffinity\.)`), roleRequired},
	{regexp.MustCompile(`\.annotations\.(sidecar\.istio\.io/proxy(CPU|Memory)Limit|config\.linkerd\.io/proxy-(cpu|memory)-limit)$`), roleInjectedLimit},
	{regexp.MustCompile(`\.annotations\.(sidecar\.istio\.io/proxyCPU|config\.linkerd\.io/proxy-cpu-request)$`), roleOwnPods},
}

func findPodFieldRole(path string) capacityRole {
	for _, candidate := range podFieldRoles {
		if candidate.pattern.MatchString(path) {
			return candidate.role
		}
	}
	return roleNone
}

func (o object) getCapacityRole(path string) capacityRole {
	switch {
	case path == omittedNamespacePath: // The object may move.
		return roleOtherPods
	case path == "kind" && o.kind == "Service": // The field differs only if the object is added or removed.
		return roleRequired
	case strings.HasPrefix(path, "metadata.annotations.autoscaling."): // such as KEDA's paused-replicas
		return roleOtherPods
	case !strings.HasPrefix(path, "spec.") || slices.Contains([]string{"Job", "CronJob", "ScaledJob", "Pod"}, o.kind):
	case o.kind == "VerticalPodAutoscaler" && getMember[string](o.tree, "spec", "updatePolicy", "updateMode") == "Off":
	case o.kind == "ResourceQuota" && strings.HasPrefix(path, "spec.hard."):
		return roleQuota
	case slices.Contains([]string{"ScaledObject", "VerticalPodAutoscaler", "ResourceQuota", "LimitRange"}, o.kind),
		o.kind == "HorizontalPodAutoscaler" && autoscalerPathPattern.MatchString(path):
		return roleOtherPods
	case capacityPathPattern.MatchString(path) && o.refersToWorkload():
		return roleOtherPods
	case findPodFieldRole(path) != roleNone && (o.isWorkload() || o.mayRunPods()):
		return findPodFieldRole(path)
	case o.isWorkload():
		if strings.HasPrefix(path, podPath+"resources.") {
			return roleOwnPods
		} else if probeTimePattern.MatchString(path) {
			return roleProbeTime
		}
	case capacityPathPattern.MatchString(path):
		return roleOwnPods
	case o.mayRunPods():
		return roleCustomField
	}
	return roleNone
}

func (o object) refersToWorkload() bool {
	return getMember[string](o.tree, "spec", "scaleTargetRef", "name") != "" || getMember[string](o.tree, "spec", "workloadRef", "name") != ""
}

// capacityField is the role of a field, with its object.
type capacityField struct {
	role   capacityRole
	object objectID
}

// mayCutCapacity reports whether the difference of a field may affect the count, size or restarts of running pods.
func mayCutCapacity(before, after *Workload, name string) bool {
	oldField, newField := before.capacityFields[name], after.capacityFields[name]
	// A missing or invalid number counts as 0.
	oldNumber, hadNumber := parseQuantity(formatScalar(before.fields[name]))
	newNumber, _ := parseQuantity(formatScalar(after.fields[name]))
	_, existed := before.otherObjects[newField.object]
	_, exists := after.otherObjects[newField.object]
	hasRunningPods := existed || !exists
	switch role := max(oldField.role, newField.role); role {
	case roleOwnPods:
		return hasRunningPods
	case roleConstraint:
		statesDefault := strings.HasSuffix(name, "kubernetes.io/os") && before.fields[name] == nil && after.fields[name] == "linux"
		return hasRunningPods && hasContent(after.fields[name]) && !statesDefault
	case roleHostPort:
		return hasRunningPods && newField.object.kind != "DaemonSet" && claimsHostPort(after.fields[name]) && !claimsHostPort(before.fields[name])
	case roleTolerations:
		return slices.ContainsFunc(getMember[[]any](before.fields, name), func(oldItem any) bool {
			return !slices.ContainsFunc(getMember[[]any](after.fields, name), func(newItem any) bool { return reflect.DeepEqual(oldItem, newItem) })
		})
	case roleRequired:
		return hasContent(before.fields[name])
	case roleInjectedLimit: // Without the annotation, the mesh's default holds.
		return hasRunningPods && (!hadNumber || newNumber < oldNumber)
	case roleQuota:
		return after.fields[name] != nil && (!hadNumber || newNumber < oldNumber)
	case roleProbeTime:
		return shortensSidecarProbe(before, after, name)
	case roleCustomField:
		return lowersCustomQuantity(name, before.fields[name], after.fields[name])
	default:
		return role == roleOtherPods
	}
}

// claimsHostPort takes the value of hostNetwork or of a hostPort, or a list of ports.
func claimsHostPort(value any) bool {
	if ports, isList := value.([]any); isList {
		return slices.ContainsFunc(ports, func(port any) bool { return claimsHostPort(getMember[any](port, "hostPort")) })
	}
	return !slices.Contains([]string{"", "0", "false"}, formatScalar(value))
}

// hasContent is false for a missing value and an empty list.
func hasContent(value any) bool {
	items, isList := value.([]any)
	return value != nil && (!isList || len(items) > 0)
}

// shortensSidecarProbe is false for the main container, whose probes are modelled, and whose fields have names without a prefix.
func shortensSidecarProbe(before, after *Workload, name string) bool {
	match := probeTimePattern.FindStringSubmatch(name)
	if match == nil {
		return false
	}
	oldTimes, newTimes := before.listProbeTimes(match[1]), after.listProbeTimes(match[1])
	for index, seconds := range newTimes {
		if seconds > 0 && seconds < oldTimes[index] {
			return true
		}
	}
	return false
}

// listProbeTimes returns the seconds for which a container may start or fail, and its probes' timeouts. 0 means no limit.
func (w *Workload) listProbeTimes(containerPrefix string) [4]float64 {
	fields := &fieldSet{values: w.fields}
	readProbe := func(name string) (deadline, failureTime, timeout float64) {
		path := containerPrefix + name
		if !hasTree(w.fields, path) {
			return 0, 0, 0
		}
		failureTime = fields.getQuantity(path+".periodSeconds", 10) * fields.getQuantity(path+".failureThreshold", 3)
		return fields.getQuantity(path+".initialDelaySeconds", 0) + failureTime, failureTime, fields.getQuantity(path+".timeoutSeconds", 1)
	}
	startupDeadline, _, startupTimeout := readProbe("startupProbe")
	livenessDeadline, failureTime, livenessTimeout := readProbe("livenessProbe")
	return [4]float64{cmp.Or(startupDeadline, livenessDeadline), failureTime, startupTimeout, livenessTimeout}
}

// listContainerPrefixes returns the sorted prefixes of the containers that have a field that matches pattern, whose
// first group is the prefix. That of the main container is empty.
func (w *Workload) listContainerPrefixes(pattern *regexp.Regexp) []string {
	prefixes := map[string]bool{}
	for name := range w.fields {
		if match := pattern.FindStringSubmatch(name); match != nil {
			prefixes[match[1]] = true
		}
	}
	return slices.Sorted(maps.Keys(prefixes))
}

// listUtilizedRequests returns the edited requests to which an untranslated target of the autoscaler refers.
func listUtilizedRequests(before, after *Workload) (names []string) {
	for _, prefix := range slices.Concat(before.listContainerPrefixes(resourcePattern), after.listContainerPrefixes(resourcePattern)) {
		for _, resource := range after.utilizedResources {
			name := prefix + "resources.requests." + resource
			getRequest := func(w *Workload) float64 {
				fields := &fieldSet{values: w.fields}
				return fields.getQuantity(name, fields.getQuantity(prefix+"resources.limits."+resource, 0))
			}
			if getRequest(before) != getRequest(after) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// listFirstSidecarProbes returns the probes with which a running sidecar can be restarted for the first time.
func listFirstSidecarProbes(before, after *Workload) (names []string) {
	for _, prefix := range after.listContainerPrefixes(probePattern) {
		oldTimes, newTimes := before.listProbeTimes(prefix), after.listProbeTimes(prefix)
		for index, probe := range []string{prefix + "startupProbe", prefix + "livenessProbe"} {
			_, isModelled := after.translations[probe+".periodSeconds"]
			if !isModelled && before.fields[prefix+"name"] != nil && oldTimes[index] == 0 && newTimes[index] > 0 && hasTree(after.fields, probe) {
				names = append(names, probe)
			}
		}
	}
	return names
}

// gatesReadiness reports whether a probe keeps a container from being ready while its process starts.
func (w *Workload) gatesReadiness(containerPrefix string) bool {
	return hasTree(w.fields, containerPrefix+"readinessProbe") || hasTree(w.fields, containerPrefix+"startupProbe")
}

// LacksReadinessProbe reports whether the manifests have the workload's pods, and the main container is ready as soon as it runs.
func (w *Workload) LacksReadinessProbe() bool {
	return w.hasPods && !w.gatesReadiness("") && (w.isMainStated || !slices.ContainsFunc(w.listContainerPrefixes(probePattern), w.gatesReadiness))
}

// listRemovedReadinessProbes returns those of a container that may be the main one. An update then does not wait for its start.
func listRemovedReadinessProbes(before, after *Workload) (names []string) {
	for _, prefix := range before.listContainerPrefixes(probePattern) {
		mayBeMain := after.fields[prefix+"name"] != nil && (prefix == "" || !after.isMainStated)
		if mayBeMain && before.gatesReadiness(prefix) && !after.gatesReadiness(prefix) {
			names = append(names, "the missing "+prefix+"readinessProbe")
		}
	}
	return names
}

// addReadinessDelay reports the readiness and startup probes that have become slower. Only the fleet knows whether that exceeds the envelope.
func (d *difference) addReadinessDelay(before, after *Workload) {
	const tickSeconds = 10 // The verdict accepts such a delay in any fleet.
	var delay, addedDelay float64
	for _, prefix := range after.listContainerPrefixes(probePattern) {
		readProbe := func(w *Workload) (initialDelay, meanWait float64) {
			fields := &fieldSet{values: w.fields}
			for _, path := range []string{prefix + "startupProbe", prefix + "readinessProbe"} {
				if hasTree(w.fields, path) {
					initialDelay = max(initialDelay, fields.getQuantity(path+".initialDelaySeconds", 0))
					meanWait = max(meanWait, cmp.Or(fields.getQuantity(path+".periodSeconds", 0), 10)*(max(fields.getQuantity(path+".successThreshold", 0), 1)-0.5))
				}
			}
			return initialDelay, meanWait
		}
		oldDelay, oldWait := readProbe(before)
		newDelay, newWait := readProbe(after)
		if newDelay+newWait > oldDelay+oldWait {
			delay = max(delay, newDelay+newWait)
		}
		addedDelay = max(addedDelay, newWait-oldWait)
	}
	for key, seconds := range map[string]float64{spec.ReadinessDelayKey: delay, spec.AddedReadinessDelayKey: addedDelay} {
		if seconds > tickSeconds {
			d.Set[key] = spec.Value(strconv.FormatFloat(seconds, 'f', -1, 64))
		}
	}
}

// addUnmodelledFields names the edited capacity fields that no built-in key represents. The envelope of an opaque key
// does not bound their effect.
func (d *difference) addUnmodelledFields(before, after *Workload) {
	names := slices.DeleteFunc(d.ListKeys(), func(name string) bool { return !mayCutCapacity(before, after, name) })
	if !slices.ContainsFunc(names, probeTimePattern.MatchString) {
		names = append(names, listFirstSidecarProbes(before, after)...)
	}
	names = slices.Concat(names, listUtilizedRequests(before, after), listRemovedReadinessProbes(before, after))
	// Kubernetes requires a selector, so an object without one is a patch, which can omit the main container.
	isLowered := func(key string) bool { return d.Multiply[key] != 0 && d.Multiply[key] < spec.One }
	hasGain := isLowered(cpuCostKey) || d.Multiply[memoryLimitKey] > spec.One || d.Multiply[spec.InjectedRequestKey] > spec.One
	if hasGain && !after.hasSelector && !after.isMainNamed {
		names = append(names, "resources of "+after.mainName+", which may be a sidecar in a patch")
	}
	if after.hasShortStartupDeadline && (before.startupDeadline == 0 || after.startupDeadline < before.startupDeadline) {
		names = append(names, "the deadline of startupProbe")
	}
	coversMinimum := func(w *Workload) bool { return w.hasAutoscaler && w.maxUnavailable >= max(w.minReplicas, 1) }
	if coversMinimum(after) && !coversMinimum(before) && after.Settings["restart_overlaps"] == "true" {
		names = append(names, "maxUnavailable, which covers minReplicas")
	}
	if hasUnknownFirstTarget(before, after) {
		names = append(names, "the first CPU target, because the file lacks the pods' requests")
	}
	// The autoscaler may be in another file, and a LimitRange may supply the request.
	mayUseRequests := after.targetUtilization > 0 || !after.hasAutoscaler && !before.hasAutoscaler && after.kind != "DaemonSet"
	if after.lacksCPURequest && mayUseRequests && (!before.lacksCPURequest || before.targetUtilization == 0 && after.targetUtilization > 0) {
		d.Set[spec.MissingRequestKey] = "true"
	}
	if len(names) > 0 {
		d.Set[spec.UnmodelledFieldsKey] = spec.EncodeValue(strings.Join(names, ", "))
	}
}
