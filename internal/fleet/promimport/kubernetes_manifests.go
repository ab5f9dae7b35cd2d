package promimport

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	autoscalingv2 "k8s.io/api/autoscaling/v2"
	corev1 "k8s.io/api/core/v1"
	schedulingv1 "k8s.io/api/scheduling/v1"

	"github.com/kobaltline/twin/internal/fleet/manifest"
)

// scaledObject is the part of KEDA's resource from which it builds an autoscaler's behavior.
type scaledObject struct {
	Spec struct {
		ScaleTargetRef struct {
			Name string `json:"name"`
		} `json:"scaleTargetRef"`
		Advanced struct {
			Config autoscalingv2.HorizontalPodAutoscalerSpec `json:"horizontalPodAutoscalerConfig"`
		} `json:"advanced"`
	} `json:"spec"`
}

// attachManifests gives each workload what the manifests state about it, after nameServices.
func (c *cluster) attachManifests() error {
	findManifest := func(id objectID) *manifest.Workload {
		return cmp.Or(c.manifests[id], c.manifests[objectID{Name: id.Name}])
	}
	// Every cluster has these two.
	c.priorityClasses = map[model.LabelValue]schedulingv1.PriorityClass{"system-cluster-critical": {Value: 2_000_000_000}, "system-node-critical": {Value: 2_000_001_000}}
	hasClasses := false
	for _, w := range c.listWorkloads() {
		if stated := findManifest(w.id.objectID); stated != nil && (c.findOnlyWorkload(w.id.objectID) == w || stated.GetKind() == string(w.id.kind)) {
			w.manifest, w.statedAutoscaler = stated, stated.Autoscaler
		}
		if operated := findManifest(w.target.objectID); w.statedAutoscaler == nil && operated != nil && operated.GetKind() == string(w.target.kind) {
			w.statedAutoscaler = operated.Autoscaler
		}
		if w.manifest == nil || !w.manifest.HasPods() {
			continue
		}
		if err := w.readScaledObject(); err != nil {
			return err
		}
		if !hasClasses {
			classes, err := manifest.DecodeObjects[schedulingv1.PriorityClass](w.manifest, "PriorityClass")
			if err != nil {
				return err
			}
			for _, class := range classes {
				if c.priorityClasses[model.LabelValue(class.Name)] = class; class.GlobalDefault {
					c.priorityClasses[""] = class
				}
			}
			hasClasses = true
		}
	}
	return nil
}

func (w *workload) readScaledObject() error {
	if w.statedAutoscaler != nil || w.maxReplicas == 0 {
		return nil
	}
	objects, err := manifest.DecodeObjects[scaledObject](w.manifest, "ScaledObject")
	if index := slices.IndexFunc(objects, func(object scaledObject) bool { return object.Spec.ScaleTargetRef.Name == w.id.Name }); index >= 0 {
		w.statedAutoscaler = &objects[index].Spec.Advanced.Config
	}
	return err
}

// getStatedPod returns an empty pod for a workload without a manifest.
func (w *workload) getStatedPod() *corev1.PodSpec {
	if w.manifest == nil {
		return &corev1.PodSpec{}
	}
	return &w.manifest.Pod
}

// getStatedRequest returns the request that the manifest states for the whole pod. kube-state-metrics omits it.
func (w *workload) getStatedRequest() resources {
	request := resources{}
	if own := w.getStatedPod().Resources; own != nil {
		for name, quantity := range own.Requests {
			resource := formatResourceName(model.LabelValue(name))
			request[resource] = convertToUnits(resource, quantity.AsApproximateFloat64())
		}
	}
	return request
}

// findPriorityClass returns a class of the priority 0 if the manifests lack the pod's.
func (c *cluster) findPriorityClass(p *scheduledPod) schedulingv1.PriorityClass {
	name := p.priorityClass
	if name == "" && p.workload != nil {
		name = model.LabelValue(p.workload.getStatedPod().PriorityClassName)
	}
	class, isKnown := c.priorityClasses[name]
	if !isKnown && name != "" && p.priority == nil {
		c.unknownClasses, p.hasUnknownPriority = append(c.unknownClasses, string(name)), true
	}
	return class
}

// sumInjectedRequests returns the cores that the containers request which the manifest lacks.
func (w *workload) sumInjectedRequests() float64 {
	requests := maps.Clone(w.size.newest.cpuRequests)
	maps.DeleteFunc(requests, func(name model.LabelValue, _ float64) bool {
		return w.manifest == nil || !w.manifest.IsInjected(string(name))
	})
	return requests.computeSum()
}
