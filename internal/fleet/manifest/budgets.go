package manifest

import (
	policyv1 "k8s.io/api/policy/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/util/intstr"
)

// FindDisruptionBudgets returns the names of the PodDisruptionBudgets that select the workload's pods, and for each whether its minAvailable is a count.
func (w *Workload) FindDisruptionBudgets() map[string]bool {
	podLabels, isCount := labels.Set{}, map[string]bool{}
	for name, value := range getMember[map[string]any](w.source.getTemplate(), "metadata", "labels") {
		podLabels[name] = formatScalar(value)
	}
	for _, source := range w.listNeighbors("PodDisruptionBudget") {
		budget, _ := decodeSpec[policyv1.PodDisruptionBudgetSpec](source) // It skips invalid fields.
		if selector, err := metav1.LabelSelectorAsSelector(budget.Selector); err == nil && w.hasPods && selector.Matches(podLabels) {
			isCount[source.Name] = budget.MinAvailable != nil && budget.MinAvailable.Type == intstr.Int
		}
	}
	return isCount
}
