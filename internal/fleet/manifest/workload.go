package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
	autoscalingv2 "k8s.io/api/autoscaling/v2"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/kobaltline/twin/api/spec"
)

const (
	podPath                    = "spec.template.spec."
	defaultContainerAnnotation = "kubectl.kubernetes.io/default-container"
)

var (
	workloadKinds          = []string{"Deployment", "StatefulSet", "DaemonSet"}
	errDuplicateDefinition = errors.New("it is defined twice; pass the manifests as they are applied, after any patches")
)

// WorkloadID identifies an object that isWorkload accepts.
type WorkloadID struct{ Namespace, Name string }

// workloadSpec has the fields that twin reads of any kind of workload.
type workloadSpec struct {
	appsv1.DeploymentSpec
	Strategy       updateStrategy `json:"strategy"`
	UpdateStrategy updateStrategy `json:"updateStrategy"`
}

type updateStrategy struct {
	Type          string        `json:"type"`
	RollingUpdate rollingUpdate `json:"rollingUpdate"`
	Canary        rollingUpdate `json:"canary"` // of an Argo Rollout
}

type rollingUpdate struct {
	appsv1.RollingUpdateDeployment
	Partition int32 `json:"partition"`
}

// container is one of a pod template. The zero value is a missing one.
type container struct {
	corev1.Container
	// prefix starts the keys of its fields. That of the main container is empty.
	prefix string
	// isInit is false for a native sidecar, which runs for the pod's whole life.
	isInit                       bool
	liveness, startup, readiness probe
}

// Workload holds what manifests state about one workload and its HorizontalPodAutoscaler.
type Workload struct {
	// Settings holds the built-in keys that do not depend on the recording.
	Settings spec.Settings
	// Pod is as the manifest states it, without defaults.
	Pod             corev1.PodSpec
	MinReadySeconds int32
	// Autoscaler is nil if the manifests have none. It has its default minimum and metric.
	Autoscaler *autoscalingv2.HorizontalPodAutoscalerSpec

	// fields holds every field of the workload's objects, by the opaque key that it has if no built-in key represents it.
	fields       map[string]any
	sources      map[string]fieldSource
	translations map[string]translation
	otherObjects map[objectID]object
	// err is the first error of setNumber.
	err error

	source object
	// neighbors holds all objects of the manifests.
	neighbors  *objectSet
	kind       string
	containers []container
	update     rollingUpdate
	// replicas is 0 if it is not stated.
	replicas float64

	hasPods, hasSelector, hasReplicas, isRecreated bool
	// isHeld is true if an edit of the pod template does not reach all pods.
	isHeld             bool
	latestReadySeconds float64
	// targetUtilization is a fraction of the pod's CPU request, or 0.
	targetUtilization float64
	// utilizedResources names the resources for whose utilization the autoscaler has a target that no built-in key represents.
	utilizedResources []corev1.ResourceName
	targetContainer   string

	// Unless isMainStated is set, mainName is a guess. isMainNamed is isMainStated without the case of a manifest's only container.
	mainName                  string
	isMainStated, isMainNamed bool
}

func newWorkload() *Workload {
	return &Workload{
		Settings: spec.Settings{}, fields: map[string]any{}, sources: map[string]fieldSource{},
		translations: map[string]translation{}, otherObjects: map[objectID]object{}, latestReadySeconds: math.Inf(1), neighbors: noObjects,
	}
}

// GetKind returns the kind of the workload's object, such as Deployment.
func (w *Workload) GetKind() string { return w.kind }

// HasPods is false if the manifests have only the workload's autoscaler.
func (w *Workload) HasPods() bool { return w.hasPods }

// IsInjected reports whether the manifests have the workload's pods, but not the container name.
func (w *Workload) IsInjected(name string) bool {
	return w.hasPods && !slices.ContainsFunc(w.listRunningContainers(), func(c container) bool { return c.Name == name })
}

// IsSidecar reports whether a diff lowers cpu_cost without a raise of the limit of the container name.
func (w *Workload) IsSidecar(name string) bool {
	return w.IsInjected(name) || w.isMainStated && name != w.mainName
}

func (w *Workload) listRunningContainers() []container {
	return slices.DeleteFunc(slices.Clone(w.containers), func(c container) bool { return c.isInit })
}

func (w *Workload) findContainer(prefix string) container {
	if index := slices.IndexFunc(w.containers, func(c container) bool { return c.prefix == prefix }); index >= 0 {
		return w.containers[index]
	}
	return container{}
}

// hasContainer ignores init containers and native sidecars.
func (w *Workload) hasContainer(name string) bool {
	return slices.ContainsFunc(w.Pod.Containers, func(c corev1.Container) bool { return c.Name == name })
}

// translate records that a field is compared by its quantity, and that an edit of any of keys represents its difference.
func (w *Workload) translate(name string, quantity float64, keys ...string) {
	w.translations[name] = translation{quantity, keys}
}

// translateSetting is translate for a quantity that is the value of the first of keys.
func (w *Workload) translateSetting(name string, quantity float64, keys ...string) {
	w.translate(name, quantity, keys...)
	w.setNumber(keys[0], quantity)
}

// setNumber sets a built-in key. A duration is in seconds.
func (w *Workload) setNumber(key string, number float64) {
	value, err := spec.ConvertMeasurement(key, number)
	if err != nil {
		w.err = cmp.Or(w.err, fmt.Errorf("%s: %w", key, err))
	}
	w.Settings[key] = value
}

// selectCommonMainContainer returns the main container for two versions whose own choices differ, because the keys of
// the main container must refer to the same one in both. It returns an empty name if the container was renamed.
func selectCommonMainContainer(before, after *Workload) (string, error) {
	isOldKept, isNewKept := after.hasContainer(before.mainName), before.hasContainer(after.mainName)
	switch {
	case isNewKept && (after.isMainStated || !isOldKept):
		return after.mainName, nil
	case isOldKept:
		return before.mainName, nil
	case before.isMainStated && after.isMainStated:
		return "", nil
	}
	return "", fmt.Errorf("the container %q is replaced by %q, and the manifests do not say which is the main one; "+
		"name it in the annotation %s of both versions", before.mainName, after.mainName, defaultContainerAnnotation)
}

// readPods reads the workload's own object. mainName, unless empty, overrides its main container.
func (w *Workload) readPods(source object, mainName string) error {
	if w.hasPods {
		return errDuplicateDefinition
	}
	decoded, err := decodeSpec[workloadSpec](source)
	w.source, w.kind, w.Pod, w.MinReadySeconds = source, source.kind, decoded.Template.Spec, decoded.MinReadySeconds
	w.hasPods, w.hasSelector, w.hasReplicas = true, decoded.Selector != nil, decoded.Replicas != nil
	if w.kind != "DaemonSet" {
		w.setNumber("replicas", float64(getOrDefault(decoded.Replicas, 1)))
		if w.hasReplicas {
			w.replicas = float64(*decoded.Replicas)
			w.translate("spec.replicas", w.replicas, "replicas")
		}
	}
	w.update = cmp.Or(decoded.Strategy.RollingUpdate, decoded.Strategy.Canary, decoded.UpdateStrategy.RollingUpdate)
	w.isRecreated = decoded.Strategy.Type == string(appsv1.RecreateDeploymentStrategyType)
	w.isHeld = decoded.Paused || w.update.Partition > 0 || decoded.UpdateStrategy.Type == string(appsv1.OnDeleteStatefulSetStrategyType)
	maps.Copy(w.Settings, w.TranslateStrategy(w.replicas))
	w.translateSetting("pod.terminationGracePeriodSeconds",
		float64(getOrDefault(w.Pod.TerminationGracePeriodSeconds, corev1.DefaultTerminationGracePeriodSeconds)), "drain_time")
	w.readContainers(mainName, decoded.Template.Annotations[defaultContainerAnnotation], source.Name)
	return cmp.Or(err, w.translateResources(), w.err, w.addFields(source, func(path string) string {
		if name, isOfMainContainer := strings.CutPrefix(path, podPath+"containers."+w.mainName+"."); isOfMainContainer {
			return name
		}
		return strings.Replace(strings.Replace(path, podPath, "pod.", 1), "spec.template.", "pod.", 1)
	}))
}

// readContainers takes the main container from mainName, or else from the first of statedNames that exists, or else the first one.
func (w *Workload) readContainers(mainName string, statedNames ...string) {
	statedName := cmp.Or(slices.DeleteFunc(statedNames, func(name string) bool { return !w.hasContainer(name) })...)
	w.mainName = cmp.Or(mainName, statedName)
	for index, source := range slices.Concat(w.Pod.Containers, w.Pod.InitContainers) {
		added := container{Container: source, liveness: newProbe(source.LivenessProbe), startup: newProbe(source.StartupProbe), readiness: newProbe(source.ReadinessProbe)}
		if index >= len(w.Pod.Containers) {
			added.prefix, added.isInit = "pod.initContainers."+source.Name+".", getOrDefault(source.RestartPolicy, "") != corev1.ContainerRestartPolicyAlways
		} else if w.mainName = cmp.Or(w.mainName, source.Name); source.Name != w.mainName {
			added.prefix = "pod.containers." + source.Name + "."
		}
		w.containers = append(w.containers, added)
	}
	w.isMainNamed = w.mainName == statedName
	w.isMainStated = w.isMainNamed || len(w.Pod.Containers) == 1
	probed := w.findContainer("")
	for _, other := range w.containers[:len(w.Pod.Containers)] {
		if !w.isMainStated && !probed.liveness.exists && other.liveness.exists {
			probed = other // The first container may be a sidecar.
		}
	}
	w.translateProbes(probed)
}

// countUnavailable returns how many of podCount pods an update may stop together, or 0 for the default.
func (w *Workload) countUnavailable(podCount int) int {
	if w.isRecreated {
		return podCount
	}
	// A DaemonSet rounds a percentage up. The API server refuses an invalid one.
	count, _ := intstr.GetScaledValueFromIntOrPercent(cmp.Or(w.update.MaxUnavailable, new(intstr.FromInt32(0))), podCount, w.kind == "DaemonSet")
	return min(count, podCount)
}

// unknownPodCount stands for a count that the manifests do not state.
const unknownPodCount = 100

// TranslateStrategy returns the settings of an update of podCount pods. 0 is an unknown count.
func (w *Workload) TranslateStrategy(podCount float64) spec.Settings {
	if !w.hasPods {
		return nil
	}
	count := cmp.Or(int(podCount), unknownPodCount)
	surgeCount, _ := intstr.GetScaledValueFromIntOrPercent(cmp.Or(w.update.MaxSurge, new(intstr.FromInt32(1))), count, true)
	stopsAll := w.countUnavailable(count) == count
	return spec.Settings{
		"restart_waits_for_ready": spec.EncodeValue(!w.isRecreated && (!stopsAll || podCount == 1)),
		"restart_overlaps":        spec.EncodeValue((w.kind == "Deployment" || w.kind == "Rollout") && surgeCount > 0 && !stopsAll),
	}
}
