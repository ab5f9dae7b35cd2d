package manifest

import (
	"cmp"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
	autoscalingv2 "k8s.io/api/autoscaling/v2"
	corev1 "k8s.io/api/core/v1"
)

// This file makes an object of a manifest equal to what the API server stores for it.

// gatedKinds has the kinds that the admission webhook gates, after their API group, and a constructor of each one's type.
var gatedKinds = map[string]func() any{
	"apps/Deployment":                     func() any { return new(appsv1.Deployment) },
	"apps/StatefulSet":                    func() any { return new(appsv1.StatefulSet) },
	"apps/DaemonSet":                      func() any { return new(appsv1.DaemonSet) },
	"autoscaling/HorizontalPodAutoscaler": func() any { return new(autoscalingv2.HorizontalPodAutoscaler) },
	"/ConfigMap":                          func() any { return new(corev1.ConfigMap) },
	"argoproj.io/Rollout":                 func() any { return new(map[string]json.RawMessage) },
}

func (o object) isGated() bool { return gatedKinds[o.group+"/"+o.kind] != nil }

// serverDefaults holds the fields that mean the same as their absence, by their name. Each is the end of a path, which starts with the kind
// and has no list items, and the value as JSON.
var serverDefaults = indexDefaults(
	`.spec.revisionHistoryLimit=10 .spec.progressDeadlineSeconds=600 trategy.type="RollingUpdate" .spec.podManagementPolicy="OrderedReady"`,
	`Deployment.spec.strategy.rollingUpdate.maxSurge="25%" Deployment.spec.strategy.rollingUpdate.maxUnavailable="25%"`,
	`.updateStrategy.rollingUpdate.partition=0 .updateStrategy.rollingUpdate.maxUnavailable=1 .updateStrategy.rollingUpdate.maxSurge=0`,
	`RetentionPolicy.whenDeleted="Retain" RetentionPolicy.whenScaled="Retain" .spec.persistentVolumeClaimRetentionPolicy={} .spec.volumeMode="Filesystem"`,
	`.volumeClaimTemplates.apiVersion="v1" .volumeClaimTemplates.kind="PersistentVolumeClaim" .volumeClaimTemplates.status.phase="Pending"`,
	`.template.spec.restartPolicy="Always" .spec.dnsPolicy="ClusterFirst" .spec.schedulerName="default-scheduler" .spec.terminationGracePeriodSeconds=30`,
	`.ports.protocol="TCP" ontainers.terminationMessagePath="/dev/termination-log" ontainers.terminationMessagePolicy="File"`,
	`Probe.timeoutSeconds=1 Probe.periodSeconds=10 Probe.successThreshold=1 Probe.failureThreshold=3 .grpc.service="" .httpGet.scheme="HTTP" .httpGet.path="/"`,
	`.fieldRef.apiVersion="v1" .resourceFieldRef.divisor="0" .fileKeyRef.optional=false`,
	`.defaultMode=420 .volumes.emptyDir={} .hostPath.type="" .serviceAccountToken.expirationSeconds=3600`,
	`.spec.minReplicas=1 .selectPolicy="Max" .scaleUp.stabilizationWindowSeconds=0 .scaleDown.stabilizationWindowSeconds=300`,
	`.spec.metrics=[{"resource":{"name":"cpu","target":{"averageUtilization":80,"type":"Utilization"}},"type":"Resource"}]`,
	`.scaleUp.policies=[{"periodSeconds":15,"type":"Pods","value":4},{"periodSeconds":15,"type":"Percent","value":100}]`,
	`.scaleDown.policies=[{"periodSeconds":15,"type":"Percent","value":100}] .behavior={} .scaleUp={} .scaleDown={}`,
	`.resources={} .securityContext={} .strategy={} .updateStrategy={} .rollingUpdate={} .metadata={} .status={}`,
)

// indexDefaults takes entries that spaces separate.
func indexDefaults(lines ...string) map[string][]string {
	entriesByName := map[string][]string{}
	for entry := range strings.FieldsSeq(strings.Join(lines, " ")) {
		path, _, _ := strings.Cut(entry, "=")
		name := path[strings.LastIndexByte(path, '.')+1:]
		entriesByName[name] = append(entriesByName[name], entry)
	}
	return entriesByName
}

// untaggedImagePattern matches the images that are pulled at each start by default.
var untaggedImagePattern = regexp.MustCompile(`(^|/)[^/:@]+$|:latest(@|$)`)

// canonicalize returns the object in the spelling and the API version in which the API server returns it, without its defaults being added.
func (o object) canonicalize() object {
	o.tree = maps.Clone(o.tree)
	metadata := maps.Clone(getMember[map[string]any](o.tree, "metadata"))
	o.tree["metadata"] = metadata
	delete(metadata, "managedFields")
	delete(o.tree, "status")
	if target := getMember[any](o.tree, "spec", "targetCPUUtilizationPercentage"); target != nil {
		fields := maps.Clone(getMember[map[string]any](o.tree, "spec"))
		delete(fields, "targetCPUUtilizationPercentage")
		fields["metrics"] = []any{map[string]any{"type": "Resource", "resource": map[string]any{
			"name": "cpu", "target": map[string]any{"type": "Utilization", "averageUtilization": target},
		}}}
		o.tree["spec"] = fields
	}
	o.tree, o.omitsNamespace = canonicalizeTree(o.tree, gatedKinds[o.group+"/"+o.kind]()), false
	if template := getMember[map[string]any](o.tree, "spec", "template"); o.kind == "Rollout" && template != nil { // Its ReplicaSets have the template in that spelling.
		getMember[map[string]any](o.tree, "spec")["template"] = canonicalizeTree(template, new(corev1.PodTemplateSpec))
	}
	delete(o.tree, "apiVersion")
	if pod := getMember[map[string]any](o.getTemplate(), "spec"); pod["serviceAccount"] != nil { // a deprecated alias
		pod["serviceAccountName"] = cmp.Or(pod["serviceAccountName"], pod["serviceAccount"])
		delete(pod, "serviceAccount")
	}
	return o
}

// canonicalizeTree returns a copy of tree in the spelling of typed, which it overwrites.
func canonicalizeTree(tree map[string]any, typed any) map[string]any {
	canonical := any(tree)
	if decodeTree(tree, typed) == nil { // The API server refuses an object that does not decode.
		encoded, _ := json.Marshal(typed) // A decoded object always encodes.
		canonical, _ = decodeJSONTree(encoded)
	}
	return getMember[map[string]any](mergeCanonical(tree, canonical))
}

// mergeCanonical returns a copy of tree with the values of canonical, and without the zero values that canonical omits. It keeps unknown fields.
func mergeCanonical(tree, canonical any) any {
	switch tree := tree.(type) {
	case map[string]any:
		members := map[string]any{}
		for name, member := range tree {
			other := getMember[any](canonical, name)
			isZero := isEmpty(member) || member == any(false) || member == any("") || member == any(json.Number("0"))
			if other != nil || !isZero {
				members[name] = mergeCanonical(member, other)
			}
		}
		return members
	case []any:
		items, others := make([]any, len(tree)), getMember[[]any](canonical)
		for index, item := range tree {
			var other any
			if index < len(others) {
				other = others[index]
			}
			items[index] = mergeCanonical(item, other)
		}
		return items
	}
	if canonical == nil {
		return tree
	}
	return canonical
}

// removeDefaults returns a copy of tree without serverDefaults, and without default pull policies.
func removeDefaults(path string, tree any) any {
	switch tree := tree.(type) {
	case []any:
		items := make([]any, len(tree))
		for index, item := range tree {
			items[index] = removeDefaults(path, item)
		}
		return items
	case map[string]any:
		members := map[string]any{}
		for name, member := range tree {
			if member = removeDefaults(path+"."+name, member); !isServerDefault(path, name, member) {
				members[name] = member
			}
		}
		for imageField, policyField := range map[string]string{"image": "imagePullPolicy", "reference": "pullPolicy"} {
			if image, hasImage := members[imageField].(string); hasImage && members[policyField] == any(getDefaultPullPolicy(image)) {
				delete(members, policyField)
			}
		}
		return members
	}
	return tree
}

func isServerDefault(path, name string, value any) bool {
	if serverDefaults[name] == nil || len(getMember[map[string]any](value)) > 0 {
		return false
	}
	encoded, _ := json.Marshal(value) // A parsed document always encodes.
	field := path + "." + name + "=" + string(encoded)
	return slices.ContainsFunc(serverDefaults[name], func(entry string) bool { return strings.HasSuffix(field, entry) })
}

func getDefaultPullPolicy(image string) string {
	if untaggedImagePattern.MatchString(image) {
		return string(corev1.PullAlways)
	}
	return string(corev1.PullIfNotPresent)
}
