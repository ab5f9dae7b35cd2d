package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"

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

// progression is the object of a progressive-delivery controller. The step comes from it, and not from the caller, which is unauthenticated.
type progression interface {
	// findNextStep returns the workload with the new pod template, and its weight now and after the next step, in percent.
	findNextStep() (workload workloadReference, fromPercent, toPercent int)
	// readStableTemplate returns the pod template that the steps replace, without what the controller has added to it.
	readStableTemplate(ctx context.Context, cluster dynamic.Interface, namespace string) (map[string]any, error)
}

type flaggerCanary struct {
	Spec struct {
		TargetRef workloadReference `json:"targetRef"`
		Analysis  struct {
			StepWeight  int   `json:"stepWeight"`
			StepWeights []int `json:"stepWeights"`
			MaxWeight   int   `json:"maxWeight"`
		} `json:"analysis"`
	} `json:"spec"`
	Status struct {
		CanaryWeight int `json:"canaryWeight"`
	} `json:"status"`
}

// findNextStep gives the promotion no weight: it is a rolling update of the primary, under that workload's own strategy.
func (c *flaggerCanary) findNextStep() (workloadReference, int, int) {
	analysis, weight := c.Spec.Analysis, c.Status.CanaryWeight
	next, maxWeight := weight+analysis.StepWeight, cmp.Or(analysis.MaxWeight, fullWeight)
	if weights := analysis.StepWeights; len(weights) > 0 {
		maxWeight = weights[len(weights)-1]
		if index := slices.Index(weights, weight); analysis.StepWeight == 0 && (weight == 0 || index >= 0 && index+1 < len(weights)) {
			next = weights[index+1]
		} else if analysis.StepWeight == 0 {
			next = fullWeight
		}
	}
	if weight >= maxWeight {
		next = weight
	}
	return c.Spec.TargetRef, weight, min(next, fullWeight)
}

func (c *flaggerCanary) readStableTemplate(ctx context.Context, cluster dynamic.Interface, namespace string) (map[string]any, error) {
	return readTemplate(ctx, cluster.Resource(workloadResources[c.Spec.TargetRef.Kind]).Namespace(namespace), c.Spec.TargetRef.Name+"-primary")
}

func readTemplate(ctx context.Context, objects dynamic.ResourceInterface, name string) (map[string]any, error) {
	object, err := objects.Get(ctx, name, metav1.GetOptions{})
	if err != nil {
		return nil, fmt.Errorf("read the stable version: %w", err)
	}
	template, _, err := unstructured.NestedMap(object.Object, "spec", "template")
	return template, err
}

type argoRollout struct {
	Metadata objectName `json:"metadata"`
	Spec     struct {
		WorkloadRef *workloadReference `json:"workloadRef"`
		Strategy    struct {
			Canary struct {
				Steps []struct {
					SetWeight *int `json:"setWeight"`
				} `json:"steps"`
			} `json:"canary"`
		} `json:"strategy"`
	} `json:"spec"`
	Status struct {
		CurrentStepIndex int    `json:"currentStepIndex"`
		StableHash       string `json:"stableRS"`
	} `json:"status"`
}

// findNextStep takes the end of the steps, and a blue/green promotion, for a step to the full weight.
func (r *argoRollout) findNextStep() (workload workloadReference, fromPercent, toPercent int) {
	workload = *cmp.Or(r.Spec.WorkloadRef, &workloadReference{"Rollout", r.Metadata.Name})
	for index, step := range r.Spec.Strategy.Canary.Steps {
		if step.SetWeight != nil && index >= r.Status.CurrentStepIndex {
			return workload, fromPercent, *step.SetWeight
		} else if step.SetWeight != nil {
			fromPercent = *step.SetWeight
		}
	}
	return workload, fromPercent, fullWeight
}

// readStableTemplate omits the term of the strategy's antiAffinity, which names the hash of another ReplicaSet.
func (r *argoRollout) readStableTemplate(ctx context.Context, cluster dynamic.Interface, namespace string) (map[string]any, error) {
	template, err := readTemplate(ctx, cluster.Resource(replicaSetResource).Namespace(namespace), r.Metadata.Name+"-"+r.Status.StableHash)
	antiAffinityPath := []string{"spec", "affinity", "podAntiAffinity"}
	for _, field := range []string{"preferredDuringSchedulingIgnoredDuringExecution", "requiredDuringSchedulingIgnoredDuringExecution"} {
		path := append(antiAffinityPath, field)
		terms, _, _ := unstructured.NestedSlice(template, path...)
		if terms = slices.DeleteFunc(terms, func(term any) bool { return strings.Contains(encodeObject(term), `"rollouts-pod-template-hash"`) }); len(terms) > 0 {
			err = cmp.Or(err, unstructured.SetNestedSlice(template, terms, path...))
		} else {
			unstructured.RemoveNestedField(template, path...)
		}
	}
	for _, path := range [][]string{antiAffinityPath, antiAffinityPath[:2]} {
		if members, _, _ := unstructured.NestedMap(template, path...); len(members) == 0 {
			unstructured.RemoveNestedField(template, path...)
		}
	}
	return template, err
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
		reference, fromPercent, toPercent := decoded.findNextStep()
		workloadResource, isKnown := workloadResources[reference.Kind]
		if !isKnown {
			return api.ObjectDecision{}, fmt.Errorf("the target's kind %.40q is no workload", reference.Kind)
		}
		workload, err := c.cluster.Resource(workloadResource).Namespace(name.Namespace).Get(ctx, reference.Name, metav1.GetOptions{})
		if err != nil {
			return api.ObjectDecision{}, err
		}
		request := api.StepRequest{Workload: encodeObject(workload), FromPercent: fromPercent, ToPercent: toPercent}
		template, err := decoded.readStableTemplate(ctx, c.cluster, name.Namespace)
		if err = cmp.Or(err, unstructured.SetNestedMap(workload.Object, template, "spec", "template")); err != nil {
			return api.ObjectDecision{}, err
		}
		request.StableWorkload = encodeObject(workload)
		return c.gate.AdmitStep(ctx, request)
	})
}
