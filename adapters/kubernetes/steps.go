package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic"

	"github.com/kobaltline/twin/api"
)

const fullWeight = 100

var (
	canaryResource     = schema.GroupVersionResource{Group: "flagger.app", Version: "v1beta1", Resource: "canaries"}
	replicaSetResource = schema.GroupVersionResource{Group: "apps", Version: "v1", Resource: "replicasets"}
)

// objectName is the part of Flagger's payload that names the Canary, and the body of a request of Argo Rollouts.
type objectName struct {
	Name      string `json:"name"`
	Namespace string `json:"namespace"`
}

type workloadReference struct {
	Kind string `json:"kind"`
	Name string `json:"name"`
}

// exposure is the weight of the traffic that the new version gets, and the count of its pods.
type exposure struct{ weight, podCount int }

// progression is the object of a progressive-delivery controller. The step comes from it, and not from the caller, which is unauthenticated.
type progression interface {
	// getWorkload returns the workload with the new pod template.
	getWorkload() workloadReference
	// findNextStep returns the exposure now, the largest one before the controller asks again, and the weight of all traffic.
	findNextStep() (from, to exposure, totalWeight int, err error)
	// readStableVersion returns the pod template that the steps replace, without what the controller has added to it, and the workload's size.
	readStableVersion(ctx context.Context, cluster dynamic.Interface, namespace string) (template map[string]any, podCount int, err error)
}

// measureStep returns the request for the next step of p, without its workloads and PodCount.
func measureStep(p progression) (api.StepRequest, error) {
	from, to, totalWeight, err := p.findNextStep()
	fromWeight := min(from.weight, totalWeight)
	fromPercent, addedPercent := fromWeight*fullWeight/totalWeight, divideRoundingUp((min(to.weight, totalWeight)-fromWeight)*fullWeight, totalWeight)
	return api.StepRequest{FromPercent: fromPercent, ToPercent: min(fromPercent+addedPercent, fullWeight), FromPodCount: from.podCount, ToPodCount: to.podCount}, err
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// readTemplate returns the pod template and the count of replicas of a workload.
func readTemplate(ctx context.Context, objects dynamic.ResourceInterface, name string) (template map[string]any, podCount int, err error) {
	object, err := objects.Get(ctx, name, metav1.GetOptions{})
	if err != nil {
		return nil, 0, fmt.Errorf("read the stable version: %w", err)
	}
	replicaCount, _, _ := unstructured.NestedInt64(object.Object, "spec", "replicas") // A DaemonSet has none.
	template, _, err = unstructured.NestedMap(object.Object, "spec", "template")
	return template, int(replicaCount), err
}

// serveFlagger answers a webhook of Flagger, which advances only after a successful status.
func (c *controller) serveFlagger(w http.ResponseWriter, r *http.Request) {
	decision, status := c.judgeStep(r, "flagger", canaryResource, &flaggerCanary{}), http.StatusOK
	if !decision.Allowed {
		status = http.StatusForbidden
	}
	writeJSON(w, status, decision)
}

// serveArgo answers a web metric of Argo Rollouts, for which any other status is an error that aborts the update.
func (c *controller) serveArgo(w http.ResponseWriter, r *http.Request) {
	writeJSON(w, http.StatusOK, c.judgeStep(r, "argo", rolloutResource, &argoRollout{}))
}

func (c *controller) judgeStep(r *http.Request, endpoint string, resource schema.GroupVersionResource, decoded progression) api.ObjectDecision {
	const maxPayloadBytes = 64 << 10
	var name objectName
	if err := json.NewDecoder(http.MaxBytesReader(nil, r.Body, maxPayloadBytes)).Decode(&name); err != nil || name.Name == "" || name.Namespace == "" {
		return api.ObjectDecision{Reason: "the body must be a JSON object with name and namespace"}
	}
	return decide(r.Context(), endpoint, slog.With("namespace", name.Namespace, "name", name.Name), func(ctx context.Context) (api.ObjectDecision, error) {
		object, err := c.cluster.Resource(resource).Namespace(name.Namespace).Get(ctx, name.Name, metav1.GetOptions{})
		if err == nil {
			err = runtime.DefaultUnstructuredConverter.FromUnstructured(object.Object, decoded)
		}
		if err != nil {
			return api.ObjectDecision{}, err
		}
		request, err := measureStep(decoded)
		if err != nil {
			return api.ObjectDecision{Reason: err.Error()}, nil
		}
		reference := decoded.getWorkload()
		workloadResource, isKnown := workloadResources[reference.Kind]
		if !isKnown {
			return api.ObjectDecision{}, fmt.Errorf("the target's kind %.40q is no workload", reference.Kind)
		}
		workload, err := c.cluster.Resource(workloadResource).Namespace(name.Namespace).Get(ctx, reference.Name, metav1.GetOptions{})
		if err != nil {
			return api.ObjectDecision{}, err
		}
		template, podCount, err := decoded.readStableVersion(ctx, c.cluster, name.Namespace)
		request.Workload, request.PodCount = encodeObject(workload), podCount
		if err = cmp.Or(err, unstructured.SetNestedMap(workload.Object, template, "spec", "template")); err != nil {
			return api.ObjectDecision{}, err
		}
		request.StableWorkload = encodeObject(workload)
		return c.gate.AdmitStep(ctx, request)
	})
}
