package manifest

import (
	"cmp"
	"reflect"
	"regexp"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"github.com/kobaltline/twin/api/spec"
)

// This file is the list of the fields that an envelope covers. An edit of any other needs an approval, unless it is translated.

const softwareFields = `image|imagePullPolicy|command|args|workingDir|env|envFrom`

var (
	// softwarePathPattern matches the images, arguments, environment and config data of a pod template, in an object of any kind.
	softwarePathPattern = regexp.MustCompile(`^spec\.(.*\.)?((containers|initContainers)\.[^.]+\.(` + softwareFields + `)|imagePullSecrets|` +
		`volumes(_order$|\.[^.]+\.(name|configMap|secret|projected|downwardAPI)))(_order$|\.|$)`)
	// chartValuePattern matches those under their usual names in a chart's values or a kustomization.
	chartValuePattern = regexp.MustCompile(`(^|\.)(image(\.(registry|repository|name|tag|digest|pullPolicy))?|imageTag|images|imagePullPolicy|imagePullSecrets|` +
		`appVersion|command|args|extraArgs|configMapGenerator|secretGenerator|(env|envFrom|envVars|extraEnv\w*)(_order|\.[A-Z][^.]*(\.(name|value|valueFrom\..*))?)?)$`)
	chartConfigPattern = regexp.MustCompile(`(^|\.)(config|configMap|configmap)\.`)
	chartPathPattern   = regexp.MustCompile(`^spec\.(values|source\.helm\.valuesObject)\.`) // of Flux and Argo CD
	// podMetadataPattern's group is the name of a pod's label or annotation.
	podMetadataPattern = regexp.MustCompile(`(?:(?:^|\.)(?:podLabels|podAnnotations)|\.template\.metadata\.(?:labels|annotations))\.(.*)`)
	// plainNamePattern matches the labels and annotations without a prefix, which Kubernetes reserves for users, and those of status,
	// catalogs, monitoring and deployment tools.
	plainNamePattern = regexp.MustCompile(`^[^/]*$|^(checksum|prometheus\.io|(kubectl|deployment|app|config|pv)\.kubernetes\.io|meta\.helm\.sh|` +
		`(\w+\.)?fluxcd\.io|(.*\.)?(backstage\.io|a8r\.io|datadoghq\.com|opencontainers\.org))/|^(helm\.sh/chart|.*\.fluxcd\.io/namespace|` +
		`argocd\.argoproj\.io/(sync-wave|tracking-id|instance))$|` +
		`/((git|app|config|build|commit|deploy)-)?(name|change-cause|description|owner|team|contact|version|revision|commit|sha|hash|checksum|build|build-id|timestamp|` +
		`conditions|current-metrics|neg-status)$`)
	// descriptiveLabelPattern matches the labels that describe a release or its owner. Any other may identify pods to a selector in another file.
	descriptiveLabelPattern = regexp.MustCompile(`(?i)version|revision|commit|checksum|timestamp|deployed|restarted|costcenter|datadoghq|` +
		`(^|[^a-z])(release|sha|hash|build|chart|date|time|owner|team|contact|cost|department|managed-by)([^a-z]|$)`)
	// ignoredFieldPattern matches the fields of a workload or an autoscaler that do not affect its pods, or that addContext and addResources judge.
	ignoredFieldPattern = regexp.MustCompile(`^(spec\.(revisionHistoryLimit|progressDeadlineSeconds|strategy\.type|\w+trategy\.rollingUpdate\.max\w+)|` +
		`hpa\.targetCPUUtilizationPercentage)$`)
	// containerFieldPattern's groups are the prefix of a container, its field, and the rest.
	containerFieldPattern = regexp.MustCompile(`^(pod\.(?:containers|initContainers)\.[^.]+\.|)(resources|volumeMounts|\w+Probe)(?:_order$|\.|$)(.*)`)
	probeTimePattern      = regexp.MustCompile(`^((initialDelay|period|timeout)Seconds|(failure|success)Threshold)$`)

	// additiveKinds are those, after their API group, of which a new object takes nothing from running pods.
	additiveKinds = []string{
		"/Service", "/ServiceAccount", "/PersistentVolumeClaim", "apiextensions.k8s.io/CustomResourceDefinition", "rbac.authorization.k8s.io/Role",
		"rbac.authorization.k8s.io/RoleBinding", "rbac.authorization.k8s.io/ClusterRole", "rbac.authorization.k8s.io/ClusterRoleBinding",
	}
	// stableVersionPattern matches an API version that no cluster has stopped serving.
	stableVersionPattern = regexp.MustCompile(`(^|/)v\d+$`)
)

// isAdditive is false for the account that every namespace already has, and for a Service that takes the traffic of existing addresses.
func (o object) isAdditive() bool {
	return slices.Contains(additiveKinds, o.group+"/"+o.kind) && (o.kind != "ServiceAccount" || o.Name != "default") &&
		isEmpty(getMember[any](o.tree, "spec", "externalIPs"))
}

func (o object) isMonitor() bool {
	return slices.Contains([]string{"ServiceMonitor", "PodMonitor", "PrometheusRule"}, o.kind)
}

// isInert reports whether an object only observes pods.
func (o object) isInert() bool {
	return o.isMonitor() || o.kind == "VerticalPodAutoscaler" && formatScalar(getMember[any](o.tree, "spec", "updatePolicy", "updateMode")) == "Off"
}

// addApprovals names what the envelope does not cover of a difference.
func (d *difference) addApprovals(before, after *Workload) {
	var names []string
	for _, key := range d.ListKeys() {
		if name := describeUncovered(before, after, key); name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if names = abbreviateNames(append(d.addContext(before, after), names...)); len(names) > 0 {
		d.Set[spec.UnmodelledFieldsKey] = spec.EncodeValue(strings.Join(names, ", "))
	}
}

// describeUncovered returns the name under which the edit of a key needs an approval, or "" if it needs none.
func describeUncovered(before, after *Workload, key string) string {
	source := cmp.Or(after.sources[key], before.sources[key])
	if source.object == nil || spec.IsBuiltInKey(key) {
		return ""
	}
	oldObject, existed := before.otherObjects[source.objectID]
	newObject, exists := after.otherObjects[source.objectID]
	isConfig := isConfigData(before, after, *source.object)
	feedsAutoscaler := existed && source.isMonitor() && after.scalesByCustomMetrics()
	switch {
	case (!existed || oldObject.isInert()) && (!exists || newObject.isInert()) && source.isInert() && !feedsAutoscaler:
	case exists && !existed && !isConfig && !source.isAdditive():
		return "the new " + source.formatName()
	case existed && !exists && (!isConfig || len(after.listReferrers(source.objectID)) > 0):
		return "the removed " + source.formatName()
	case existed == exists && !isCovered(before, after, key, source) && (!isConfig || !isConfigFieldCovered(after, oldObject, newObject, source.path)):
		return key
	case existed && oldObject.hasGuessedOwner:
		return source.formatName() + ", which no workload of the manifests is known to use"
	}
	return ""
}

// isCovered judges a field of a chart's values, of a workload or its autoscaler, or of another object that is in both versions.
func isCovered(before, after *Workload, key string, source fieldSource) bool {
	oldValue, newValue, isDirective := before.fields[key], after.fields[key], strings.HasSuffix(key, patchDirective)
	if match := podMetadataPattern.FindStringSubmatch(source.path); match != nil {
		isLabel := strings.Contains(source.path, ".labels.") || strings.Contains(source.path, "podLabels.")
		feedsAutoscaler := strings.HasPrefix(match[1], "prometheus.io/") && oldValue != nil && after.scalesByCustomMetrics()
		return !isDirective && !feedsAutoscaler && plainNamePattern.MatchString(match[1]) && (!isLabel || isLabelCovered(before, after, match[1], oldValue, newValue))
	}
	switch {
	case source.isChartValues || chartPathPattern.MatchString(source.path):
		_, isList := cmp.Or(newValue, oldValue).([]any)
		namesEnvironment := strings.HasSuffix("."+source.path, ".env") && !isList && (!isEmpty(oldValue) || !isEmpty(newValue)) // as in env: staging
		return !chartMarkPattern.MatchString(source.path) && keepsGeneratedObjects(source.path, oldValue, newValue) &&
			(chartConfigPattern.MatchString(source.path) || chartValuePattern.MatchString(source.path) && !namesEnvironment)
	case strings.HasPrefix(source.path, "metadata.labels."):
		return oldValue == nil && source.kind != "Namespace" && !strings.Contains(source.path, "/")
	case source.path == "apiVersion":
		return stableVersionPattern.MatchString(formatScalar(newValue)) || strings.HasPrefix(key, autoscalerPrefix) && after.Autoscaler == nil
	case softwarePathPattern.MatchString(source.path):
		return true
	case key == autoscalerPrefix+"scaleTargetRef.apiVersion" && after.Autoscaler != nil: // The controller finds its target by the group alone.
		group, _, _ := strings.Cut(formatScalar(newValue), "/")
		return strings.HasPrefix(formatScalar(oldValue), group+"/") || group == after.source.group
	case strings.HasPrefix(key, autoscalerPrefix):
		return after.Autoscaler == nil || ignoredFieldPattern.MatchString(key)
	case !source.isWorkload() || isDirective:
		return false
	case key == "spec.replicas": // An apply resets a removed count to 1.
		return before.replicas <= 1 && before.Autoscaler == nil && after.Autoscaler != nil
	case key == "spec.updateStrategy.type":
		return before.isHeld == after.isHeld
	case strings.HasSuffix(key, ".emptyDir"): // It has no size limit.
		return true
	}
	if match := containerFieldPattern.FindStringSubmatch(key); match != nil {
		return isContainerFieldCovered(before, after, match[1], match[2], match[3])
	}
	// In a patch, an empty list replaces that of the base.
	return ignoredFieldPattern.MatchString(key) || isEmpty(oldValue) && isEmpty(newValue) && (after.hasSelector || newValue == nil)
}

// keepsGeneratedObjects is false if the field at path is a kustomization's list of ConfigMaps or Secrets, and loses one.
func keepsGeneratedObjects(path string, oldValue, newValue any) bool {
	return !strings.HasSuffix(path, "Generator") || !slices.ContainsFunc(getMember[[]any](oldValue), func(oldItem any) bool {
		return !slices.ContainsFunc(getMember[[]any](newValue), func(newItem any) bool {
			return getMember[string](newItem, "name") == getMember[string](oldItem, "name")
		})
	})
}

// isLabelCovered judges a plain label of the pods. A value is nil if that version lacks the label.
func isLabelCovered(before, after *Workload, name string, oldValue, newValue any) bool {
	isSelected := func(w *Workload) bool {
		selected := w.neighbors.getSelectedLabels()
		return selected.contains(name, oldValue) || selected.contains(name, newValue)
	}
	return (oldValue == nil || descriptiveLabelPattern.MatchString(name)) && !isSelected(before) && !isSelected(after)
}

func isContainerFieldCovered(before, after *Workload, prefix, field, member string) bool {
	previous, current := before.findContainer(prefix), after.findContainer(prefix)
	switch section, name, _ := strings.Cut(member, "."); field {
	case "resources": // addResources translates those of running containers.
		resource := corev1.ResourceName(name)
		return slices.Contains([]string{"", "requests", "limits"}, section) && (name == "" || slices.Contains(measuredResources, resource) &&
			(!current.isInit || section == "requests" || keepsLimit(previous.getLimit(resource), current.getLimit(resource))))
	case "volumeMounts":
		return reflect.DeepEqual(before.listStorageMounts(previous), after.listStorageMounts(current))
	default:
		isRemoved := !map[string]probe{"livenessProbe": current.liveness, "startupProbe": current.startup, "readinessProbe": current.readiness}[field].exists
		repeatsLiveness := field == "startupProbe" && !previous.startup.exists && previous.liveness.exists &&
			reflect.DeepEqual(previous.liveness.handler, current.startup.handler) && member != "terminationGracePeriodSeconds"
		return (isRemoved || repeatsLiveness || probeTimePattern.MatchString(member)) && !tightensProbes(previous, current)
	}
}

// listStorageMounts returns a container's mounts of other than config data and scratch space.
func (w *Workload) listStorageMounts(source container) (mounts []corev1.VolumeMount) {
	for _, mount := range source.VolumeMounts {
		if !slices.ContainsFunc(w.Pod.Volumes, func(v corev1.Volume) bool {
			return v.Name == mount.Name && (v.ConfigMap != nil || v.Secret != nil || v.Projected != nil || v.DownwardAPI != nil || v.EmptyDir != nil)
		}) {
			mounts = append(mounts, mount)
		}
	}
	return mounts
}

// isEmpty is true for a missing value, and for an empty list or mapping.
func isEmpty(value any) bool {
	return value == nil || reflect.DeepEqual(value, []any{}) || reflect.DeepEqual(value, map[string]any{})
}
