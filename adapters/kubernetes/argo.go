package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/client-go/dynamic"
)

// gateTemplate is the analysis template of the manual.
var gateTemplate = analysisTemplate{"twin"}

type argoRollout struct {
	Metadata objectName `json:"metadata"`
	Spec     struct {
		Replicas    *int               `json:"replicas"`
		WorkloadRef *workloadReference `json:"workloadRef"`
		Strategy    struct {
			Canary struct {
				Steps          []argoStep `json:"steps"`
				MinPodCount    int        `json:"minPodsPerReplicaSet"`
				TrafficRouting struct {
					MaxTrafficWeight int `json:"maxTrafficWeight"`
				} `json:"trafficRouting"`
			} `json:"canary"`
		} `json:"strategy"`
	} `json:"spec"`
	Status struct {
		CurrentStepIndex int    `json:"currentStepIndex"`
		StableHash       string `json:"stableRS"`
	} `json:"status"`
}

type analysisTemplate struct {
	Name string `json:"templateName"`
}

// argoStep has one of its fields, unless its kind is unknown.
type argoStep struct {
	SetWeight      *int         `json:"setWeight"`
	SetCanaryScale *canaryScale `json:"setCanaryScale"`
	Pause          *struct{}    `json:"pause"`
	Analysis       *struct {
		Templates []analysisTemplate `json:"templates"`
	} `json:"analysis"`
	Experiment *struct {
		Templates []struct {
			SpecRef  string `json:"specRef"`
			Weight   int    `json:"weight"`
			Replicas *int   `json:"replicas"`
		} `json:"templates"`
	} `json:"experiment"`
	SetHeaderRoute *argoRoute `json:"setHeaderRoute"`
	SetMirrorRoute *argoRoute `json:"setMirrorRoute"`
}

// canaryScale has neither field if the pods follow the traffic.
type canaryScale struct {
	Weight   *int `json:"weight"`
	Replicas *int `json:"replicas"`
}

// argoRoute is removed by a step without Match.
type argoRoute struct {
	Match      []any `json:"match"`
	Percentage *int  `json:"percentage"`
}

// asksGate reports whether s is an analysis that includes the gate, given that current does.
func (s *argoStep) asksGate(current *argoStep) bool {
	if s.Analysis == nil {
		return false
	}
	isMissing := func(template analysisTemplate) bool { return !slices.Contains(s.Analysis.Templates, template) }
	return !isMissing(gateTemplate) || current.Analysis != nil && !slices.ContainsFunc(current.Analysis.Templates, isMissing)
}

func (r *argoRollout) getWorkload() workloadReference {
	return *cmp.Or(r.Spec.WorkloadRef, &workloadReference{"Rollout", r.Metadata.Name})
}

func (r *argoRollout) countPods() int { return *cmp.Or(r.Spec.Replicas, new(1)) }

// findNextStep takes the end of the steps, and a blue/green promotion, for a step to all traffic and pods.
func (r *argoRollout) findNextStep() (from, to exposure, totalWeight int, _ error) {
	canary, currentIndex := &r.Spec.Strategy.Canary, max(r.Status.CurrentStepIndex, 0)
	totalWeight = max(cmp.Or(canary.TrafficRouting.MaxTrafficWeight, fullWeight), 1)
	weight, scale := 0, &canaryScale{}
	for index, step := range canary.Steps {
		if index > currentIndex && step.asksGate(&canary.Steps[currentIndex]) {
			return from, to, totalWeight, nil
		}
		weight, scale = *cmp.Or(step.SetWeight, &weight), cmp.Or(step.SetCanaryScale, scale)
		lasting := exposure{weight, divideRoundingUp(*cmp.Or(scale.Weight, &weight)*r.countPods(), totalWeight)}
		if lasting.podCount > 0 {
			lasting.podCount = max(lasting.podCount, canary.MinPodCount)
		}
		if lasting.podCount = *cmp.Or(scale.Replicas, &lasting.podCount); index < currentIndex {
			from, to = lasting, lasting
			continue
		}
		added, isKnown := step.measureSideEffects(totalWeight)
		if !isKnown {
			return from, to, totalWeight, fmt.Errorf("twin cannot measure the pods and traffic of step %d of Rollout %s; remove that step", index, r.Metadata.Name)
		}
		to = exposure{max(to.weight, lasting.weight+added.weight), max(to.podCount, lasting.podCount+added.podCount)}
	}
	return from, exposure{totalWeight, max(to.podCount, r.countPods())}, totalWeight, nil
}

// measureSideEffects returns what s gives the new version beside the canary's own weight and scale.
func (s *argoStep) measureSideEffects(totalWeight int) (added exposure, isKnown bool) {
	switch {
	case s.Experiment != nil:
		for _, template := range s.Experiment.Templates {
			if template.SpecRef != "stable" {
				added = exposure{added.weight + template.Weight, added.podCount + *cmp.Or(template.Replicas, new(1))}
			}
		}
	case s.SetMirrorRoute != nil && len(s.SetMirrorRoute.Match) > 0:
		added.weight = *cmp.Or(s.SetMirrorRoute.Percentage, new(fullWeight)) * totalWeight / fullWeight
	case s.SetHeaderRoute != nil:
		return added, len(s.SetHeaderRoute.Match) == 0
	}
	return added, *s != argoStep{}
}

// readStableVersion omits the term of the strategy's antiAffinity, which names the hash of another ReplicaSet.
func (r *argoRollout) readStableVersion(ctx context.Context, cluster dynamic.Interface, namespace string) (map[string]any, int, error) {
	template, _, err := readTemplate(ctx, cluster.Resource(replicaSetResource).Namespace(namespace), r.Metadata.Name+"-"+r.Status.StableHash)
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
	return template, r.countPods(), err
}
