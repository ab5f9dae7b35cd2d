package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

// requestLimits pairs each raised request of a diff with the fleet's limit. Without one, it must fit the smallest common node.
var requestLimits = []struct {
	key, limitKey, unit string
	defaultLimit        spec.Value
}{{spec.CPURequestKey, spec.MaxCPURequestKey, "cores", "2"}, {spec.MemoryRequestKey, spec.MaxMemoryRequestKey, "bytes", "4294967296"}}

const (
	riskMemoryScaling  = "from the first stage on, the autoscaler may move the service to its largest or smallest size, whatever the load"
	remedyMemoryTarget = "scale by CPU alone"
)

// parseNumber returns 0 unless value is a number.
func parseNumber(value spec.Value) float64 {
	number, _ := strconv.ParseFloat(string(value), 64)
	return number
}

// addClusterContext adds the keys of a manifest's diff with which the cluster, as the fleet states it, does other than the rehearsal.
func (e *Evaluation) addClusterContext(unverified *unverifiedList, group *scenario.Effect) {
	config, name, before, after := &e.prepared.Snapshot.Config, e.getServiceName(group.Service), group.Before, group.After
	getStated := func(key string) spec.Value {
		return cmp.Or(config.Services[name][key], config.Imported[name][key], config.Defaults[key])
	}
	for _, request := range requestLimits {
		stated := getStated(request.limitKey)
		limit := parseNumber(cmp.Or(stated, request.defaultLimit))
		if oldCount, newCount := int64(before.Replicas), int64(max(after.Replicas, after.Autoscaler.MinHosts)); stated != "" && newCount > oldCount {
			limit = limit * float64(oldCount) / float64(newCount)
		}
		if value := group.Edit.Set[request.key]; parseNumber(value) > limit {
			unverified.addKeys(name, []string{request.key}, formatReason(fmt.Sprintf("each pod requests %s %s, and the nodes are known to hold all pods only up to %s (%s)",
				value, request.unit, strconv.FormatFloat(limit, 'f', -1, 64), request.limitKey),
				"from the first stage on, the service's new pods may stay pending, while the update removes old ones", "add nodes and import again, or state that key in fleet.yaml"))
		}
	}
	keys := e.listEffectiveKeys(group)
	// Inert metadata replaces the pods like any other edit of their template.
	metadataKeys := slices.DeleteFunc(group.Edit.ListKeys(), func(key string) bool { return !strings.HasPrefix(key, spec.InertMetadataPrefix) })
	keys = append(keys, metadataKeys...)
	if kind := getStated(spec.WorkloadKindKey); kind != "" && e.run.Change.IsFromFile {
		undeclared := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { _, isDeclared := config.Keys[key]; return isDeclared || !config.IsOpaque(key) })
		unverified.addKeys(name, undeclared, formatReason(fmt.Sprintf("a file reaches the pods of a %s only through a chart or a kustomization, which may derive any field from the key", kind),
			riskUntested, "use `twin review`, which renders the objects, or declare the key under `keys` in fleet.yaml"))
	}
	if primary := getStated(spec.PrimaryServiceKey); primary != "" {
		unverified.addKeys(name, keys, formatReason(fmt.Sprintf("a controller copies its pods to %s, which serves the load", primary), riskUntested,
			fmt.Sprintf("pass --service %s, or the controller's object, to `twin change diff`", primary)))
	}
	editsResources := hasResourceEdit(group.Edit)
	if editsResources && getStated(spec.ResizedKey) == "true" {
		unverified.addKeys(name, keys, formatReason("its pods do not run with the resources of the manifest, as under a VerticalPodAutoscaler or a LimitRange",
			riskOverload, "import the manifests that are applied, with all requests and limits stated"))
	}
	addObjectContext(unverified, name, group.Edit, keys, getStated)
	// A memory request defaults to the limit.
	editsMemory := before.MemoryLimit != after.MemoryLimit || before.MemoryCost != after.MemoryCost ||
		slices.ContainsFunc(keys, func(key string) bool { return strings.HasSuffix(key, "resources.requests.memory") })
	if editsMemory && getStated(spec.MemoryTargetKey) == "true" {
		unverified.addKeys(name, keys, formatReason("the service's autoscaler has a target for memory, which the rehearsal does not simulate",
			riskMemoryScaling, remedyMemoryTarget))
	}
	mayEditPods := editsResources || slices.ContainsFunc(keys, config.IsOpaque) || len(metadataKeys) > 0
	// A diff that edits the strategy has judged the new one.
	editsStrategy := slices.ContainsFunc(group.Edit.ListKeys(), func(key string) bool {
		return spec.CoversKey("spec.strategy", key) || spec.CoversKey("spec.updateStrategy", key)
	})
	if mayEditPods && !editsStrategy && getStated(spec.BulkUpdateKey) == "true" {
		unverified.addKeys(name, keys, formatReason("the update strategy of its manifest stops more pods together than a stage",
			"at each update, the service may fail requests until the new pods are ready", "use a rolling update whose maxUnavailable is at most 25%"))
	}
	applied := group.Edit.Set[spec.AppliedReplicasKey]
	if applied == "" && after.Autoscaler.Enabled && mayEditPods {
		applied = getStated(spec.ManifestReplicasKey)
	}
	if applied != "" && parseNumber(applied) < float64(before.Replicas) {
		unverified.addKeys(name, []string{spec.AppliedReplicasKey},
			formatReason(fmt.Sprintf("the manifest states replicas beside an autoscaler, so an apply cuts %d pods to %s", before.Replicas, applied),
				"at each apply, the service may fail requests until the autoscaler's new pods are ready", "remove replicas from the manifest and from its last applied state"))
	}
}

// addObjectContext adds the keys of edit on which a selector, a ResourceQuota or a LimitRange of the imported manifests acts. keys are its effective ones.
func addObjectContext(unverified *unverifiedList, service string, edit spec.Edit, keys []string, getStated func(key string) spec.Value) {
	labelNames, _ := getStated(spec.SelectedLabelsKey).Decode().(string)
	for name := range strings.FieldsSeq(labelNames) {
		edited := slices.DeleteFunc(edit.ListKeys(), func(key string) bool {
			return key != "pod.metadata.labels."+name && key != spec.InertMetadataPrefix+"labels."+name
		})
		unverified.addKeys(service, edited, formatReason("a selector in the imported manifests reads that label",
			"from the first stage on, new pods may get no requests, or other policies", "remove the label from the selector first, and import again"))
	}
	removesResource := slices.ContainsFunc(edit.Unset, isResourceKey)
	// The direction of a limit that stays opaque is unknown.
	mayRaiseResource := edit.Set[spec.CPURequestKey] != "" || edit.Set[spec.MemoryRequestKey] != "" || edit.Multiply["memory_limit"] > spec.One ||
		hasResourceEdit(edit) && edit.Multiply["cpu_cost"] != 0 && edit.Multiply["cpu_cost"] < spec.One ||
		slices.ContainsFunc(edit.ListKeys(), func(key string) bool { return strings.Contains(key, "resources.limits.") })
	mayViolateQuota := getStated(spec.QuotaKey) == "true" && (removesResource || mayRaiseResource)
	mayGetDefault := getStated(spec.DefaultedKey) == "true" && removesResource
	mayViolateBounds := getStated(spec.BoundedKey) == "true" && hasResourceEdit(edit)
	if mayViolateQuota || mayGetDefault || mayViolateBounds {
		unverified.addKeys(service, keys, formatReason("a ResourceQuota or LimitRange of its namespace may refuse or alter the new resources",
			"from the first stage on, the service may get no new pods, or smaller ones, while the update removes old ones", "none; compare the resources with that object"))
	}
}

func isResourceKey(key string) bool {
	return strings.Contains(key, "resources.requests.") || strings.Contains(key, "resources.limits.")
}

// hasResourceEdit reports whether edit has the keys to which a diff translates a container's resources.
func hasResourceEdit(edit spec.Edit) bool {
	return edit.Multiply["memory_limit"] != 0 || edit.Multiply[spec.InjectedRequestKey] != 0 || edit.Multiply["cpu_cost"] != 0 && edit.Multiply["autoscaler.target_cpu"] != 0 ||
		slices.ContainsFunc(edit.ListKeys(), isResourceKey)
}
