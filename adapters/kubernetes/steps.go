package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/kobaltline/twin/api"
)

const fullWeight = 100

var canaryResource = schema.GroupVersionResource{Group: "flagger.app", Version: "v1beta1", Resource: "canaries"}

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
		CurrentStepIndex int `json:"currentStepIndex"`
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
		return c.gate.AdmitStep(ctx, api.StepRequest{Workload: encodeObject(workload), FromPercent: fromPercent, ToPercent: toPercent})
	})
}
