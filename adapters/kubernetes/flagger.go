package main

import (
	"cmp"
	"context"
	"slices"

	"k8s.io/client-go/dynamic"
)

type flaggerCanary struct {
	Spec struct {
		Provider  string            `json:"provider"`
		TargetRef workloadReference `json:"targetRef"`
		Analysis  struct {
			StepWeight   int   `json:"stepWeight"`
			StepWeights  []int `json:"stepWeights"`
			MaxWeight    int   `json:"maxWeight"`
			Iterations   int   `json:"iterations"`
			IsMirrored   bool  `json:"mirror"`
			MirrorWeight int   `json:"mirrorWeight"`
		} `json:"analysis"`
	} `json:"spec"`
	Status struct {
		CanaryWeight int `json:"canaryWeight"`
	} `json:"status"`
}

func (c *flaggerCanary) getWorkload() workloadReference { return c.Spec.TargetRef }

// findNextStep counts no pods, because Flagger starts all of the target's before it asks. A blue/green or A/B release has one step, to all traffic.
// The promotion of another has no weight: it is a rolling update of the primary, under that workload's own strategy.
func (c *flaggerCanary) findNextStep() (from, to exposure, totalWeight int, _ error) {
	analysis, weight := c.Spec.Analysis, c.Status.CanaryWeight
	weights, maxWeight := analysis.StepWeights, cmp.Or(analysis.MaxWeight, fullWeight)
	if len(weights) > 0 {
		maxWeight = weights[len(weights)-1]
	}
	totalWeight = max(maxWeight, fullWeight)
	next := totalWeight
	switch index := slices.Index(weights, weight); {
	case analysis.Iterations > 0 || c.Spec.Provider == "kubernetes":
	case weight >= maxWeight:
		next = weight
	case analysis.StepWeight > 0:
		next = weight + analysis.StepWeight
	case (weight == 0 || index >= 0) && index+1 < len(weights):
		next = weights[index+1]
	}
	if analysis.IsMirrored && weight == 0 {
		next = max(next, cmp.Or(analysis.MirrorWeight, fullWeight)*totalWeight/fullWeight)
	}
	return exposure{weight: weight}, exposure{weight: next}, totalWeight, nil
}

func (c *flaggerCanary) readStableVersion(ctx context.Context, cluster dynamic.Interface, namespace string) (map[string]any, int, error) {
	return readTemplate(ctx, cluster.Resource(workloadResources[c.Spec.TargetRef.Kind]).Namespace(namespace), c.Spec.TargetRef.Name+"-primary")
}
