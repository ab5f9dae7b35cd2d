package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

const (
	podPath      = "spec.template.spec."
	targetCPUKey = "autoscaler.target_cpu"
)

var workloadKinds = []string{"Deployment", "StatefulSet", "DaemonSet"}

// WorkloadID identifies a Deployment, StatefulSet or DaemonSet.
type WorkloadID struct{ Namespace, Name string }

// Workload holds what manifests state about one workload and its HorizontalPodAutoscaler.
type Workload struct {
	// Settings holds the built-in keys that do not depend on the recording.
	Settings spec.Settings
	// otherFields holds the fields that no built-in key represents.
	otherFields map[string]any
	// unknownKinds holds, for the zero ID, the kinds of the other objects that have a pod template.
	unknownKinds map[WorkloadID]string

	hasPods, hasReplicas, hasAutoscaler bool
	// These are 0 if they are not stated. CPU is in cores per pod, and the target is a fraction of the request.
	cpuRequest, cpuLimit, memoryLimit, targetUtilization float64
}

// listObjects returns the Kubernetes objects among documents, and the items of lists of them.
func listObjects(documents []any) (objects []map[string]any) {
	for _, document := range documents {
		kind := getMember[string](document, "kind")
		switch {
		case kind == "" || getMember[string](document, "apiVersion") == "":
		case strings.HasSuffix(kind, "List"):
			objects = append(objects, listObjects(getMember[[]any](document, "items"))...)
		default:
			objects = append(objects, getMember[map[string]any](document))
		}
	}
	return objects
}

// Workloads holds workloads by their ID. The zero ID has the fields of the objects that belong to none.
type Workloads map[WorkloadID]*Workload

// addObjects reads the Kubernetes objects among the documents of a file.
func (w Workloads) addObjects(path string, documents []any) error {
	for _, object := range listObjects(documents) {
		fields := newFieldSet(object, true)
		kind, id := fields.getText("kind"), WorkloadID{fields.getText("metadata.namespace"), fields.getText("metadata.name")}
		fields.removeTrees("apiVersion", "kind", "metadata", "status")
		switch {
		case slices.Contains(workloadKinds, kind):
			w.findOrAdd(id).readPods(kind, object, fields)
		case kind == "HorizontalPodAutoscaler":
			w.findOrAdd(WorkloadID{id.Namespace, fields.getText("spec.scaleTargetRef.name")}).readAutoscaler(object, fields)
		default:
			if fields.hasTree("spec.template") {
				w.findOrAdd(WorkloadID{}).unknownKinds[id] = kind
			}
			for name, value := range fields.values {
				w.findOrAdd(WorkloadID{}).otherFields[strings.ToLower(kind)+"."+id.Name+"."+strings.TrimPrefix(name, "data.")] = value
			}
		}
		if fields.err != nil {
			return spec.Errorf(path, 0, "%s %q: %v", kind, id.Name, fields.err)
		}
	}
	return nil
}

func (w Workloads) findOrAdd(id WorkloadID) *Workload {
	if w[id] == nil {
		w[id] = &Workload{Settings: spec.Settings{}, otherFields: map[string]any{}, unknownKinds: map[WorkloadID]string{}}
	}
	return w[id]
}

// setNumber sets a built-in key. A duration is in seconds.
func (w *Workload) setNumber(fields *fieldSet, key string, number float64) {
	value, err := spec.ConvertMeasurement(key, number)
	if err != nil {
		fields.err = cmp.Or(fields.err, fmt.Errorf("%s: %w", key, err))
	}
	w.Settings[key] = value
}

// findMainContainer returns the container that kubectl defaults to, or the one named as the workload, or the first.
func findMainContainer(object map[string]any, names []string) string {
	for _, name := range []string{
		getMember[string](object, "spec", "template", "metadata", "annotations", "kubectl.kubernetes.io/default-container"),
		getMember[string](object, "metadata", "name"),
	} {
		if slices.Contains(names, name) {
			return name
		}
	}
	return cmp.Or(names...)
}

func (w *Workload) readPods(kind string, object map[string]any, fields *fieldSet) {
	if w.hasPods {
		fields.err = cmp.Or(fields.err, errDefinedTwice)
	}
	var names []string
	for _, container := range getMember[[]any](object, "spec", "template", "spec", "containers") {
		names = append(names, getMember[string](container, "name"))
	}
	mainPath := podPath + "containers." + findMainContainer(object, names) + "."
	w.hasPods, w.hasReplicas = true, kind == "DaemonSet" || fields.hasTree("spec.replicas")
	if kind != "DaemonSet" {
		w.setNumber(fields, "replicas", fields.takeQuantity("spec.replicas", 1))
	}
	isRecreated := fields.getText("spec.strategy.type") == "Recreate"
	hasSurge := kind == "Deployment" && strings.TrimSuffix(fields.getText("spec.strategy.rollingUpdate.maxSurge"), "%") != "0"
	w.Settings["restart_waits_for_ready"] = spec.EncodeValue(!isRecreated)
	w.Settings["restart_overlaps"] = spec.EncodeValue(!isRecreated && hasSurge)
	w.setNumber(fields, "drain_time", fields.takeQuantity(podPath+"terminationGracePeriodSeconds", 30))
	w.readResources(fields, names, mainPath)
	w.readProbes(fields, mainPath)
	for path, value := range fields.values {
		name, isOfMainContainer := strings.CutPrefix(path, mainPath)
		if !isOfMainContainer {
			name = strings.Replace(strings.Replace(path, podPath, "pod.", 1), "spec.template.", "pod.", 1)
		}
		w.otherFields[name] = value
	}
}

func (w *Workload) readResources(fields *fieldSet, containerNames []string, mainPath string) {
	isLimited := true
	for _, name := range containerNames {
		path := podPath + "containers." + name + ".resources."
		limit := fields.getQuantity(path+"limits.cpu", 0)
		w.cpuLimit += limit
		w.cpuRequest += fields.getQuantity(path+"requests.cpu", limit)
		isLimited = isLimited && limit > 0
	}
	if !isLimited {
		w.cpuLimit = 0
	}
	w.memoryLimit = fields.getQuantity(mainPath+memoryLimitField, 0)
}

// readProbes translates the liveness and startup probes, with Kubernetes' defaults for omitted fields.
func (w *Workload) readProbes(fields *fieldSet, mainPath string) {
	liveness, startup := mainPath+"livenessProbe", mainPath+"startupProbe"
	w.Settings["repair.enabled"] = spec.EncodeValue(fields.hasTree(liveness))
	if !fields.hasTree(liveness) {
		return
	}
	period, threshold := fields.takeQuantity(liveness+".periodSeconds", 10), fields.takeQuantity(liveness+".failureThreshold", 3)
	grace := fields.takeQuantity(liveness+".initialDelaySeconds", 0)
	if fields.hasTree(startup) {
		// The kubelet restarts a container as soon as its startup probe gives up, whereas repair starts to count
		// failures only after the grace.
		deadline := fields.takeQuantity(startup+".initialDelaySeconds", 0) +
			fields.takeQuantity(startup+".periodSeconds", 10)*fields.takeQuantity(startup+".failureThreshold", 3)
		grace = max(deadline-period*threshold, 0)
	}
	w.setNumber(fields, "repair.probe_period", period)
	w.setNumber(fields, "repair.failure_threshold", threshold)
	w.setNumber(fields, "repair.probe_timeout", fields.takeQuantity(liveness+".timeoutSeconds", 1))
	w.setNumber(fields, "repair.startup_grace", grace)
}

func (w *Workload) readAutoscaler(object map[string]any, fields *fieldSet) {
	if w.hasAutoscaler {
		fields.err = cmp.Or(fields.err, errDefinedTwice)
	}
	w.hasAutoscaler, w.Settings["autoscaler.enabled"] = true, "true"
	w.setNumber(fields, "autoscaler.min_hosts", fields.takeQuantity("spec.minReplicas", 1))
	w.setNumber(fields, "autoscaler.max_hosts", fields.takeQuantity("spec.maxReplicas", 0))
	w.setNumber(fields, "autoscaler.scale_down_window", fields.takeQuantity("spec.behavior.scaleDown.stabilizationWindowSeconds", 300))
	fields.removeTrees("spec.scaleTargetRef", "spec.metrics")
	const percentPath = "spec.targetCPUUtilizationPercentage" // of autoscaling/v1
	var otherMetrics []any
	for _, metric := range getMember[[]any](object, "spec", "metrics") {
		percent := getMember[any](metric, "resource", "target", "averageUtilization")
		if percent != nil && getMember[string](metric, "resource", "name") == "cpu" {
			fields.values[percentPath] = percent
		} else {
			otherMetrics = append(otherMetrics, metric)
		}
	}
	defaultPercent := 80.0
	if len(otherMetrics) > 0 {
		defaultPercent, fields.values["spec.metrics"] = 0, otherMetrics
	}
	w.targetUtilization = fields.takeQuantity(percentPath, defaultPercent) / 100
	for path, value := range fields.values {
		w.otherFields["hpa."+strings.TrimPrefix(path, "spec.")] = value
	}
}

var errDefinedTwice = errors.New("it is defined twice; pass the manifests as they are applied, after any patches")

// LoadWorkloads reads a manifest file, or the YAML and JSON files of a directory at any depth.
func LoadWorkloads(root string) (Workloads, error) {
	workloads := Workloads{}
	root, err := filepath.EvalSymlinks(root)
	if err != nil {
		return nil, spec.Errorf("", 0, "cannot read the manifests: %v", err)
	}
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return spec.Errorf("", 0, "cannot read the manifests: %v", err)
		case entry.IsDir() && path != root && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case entry.IsDir() || path != root && !slices.Contains([]string{".yaml", ".yml", ".json"}, strings.ToLower(filepath.Ext(path))):
			return nil
		}
		documents, err := spec.LoadValues(path)
		if err != nil {
			return err
		}
		return workloads.addObjects(path, documents)
	})
	delete(workloads, WorkloadID{})
	if err == nil && len(workloads) == 0 {
		err = spec.Errorf(root, 0, "found no %s or HorizontalPodAutoscaler", strings.Join(workloadKinds, ", "))
	}
	return workloads, err
}
