package stages

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// gateName names the scheduling gate of a held pod, and the label by which it is found.
const gateName = "twin.internal/held"

func getHash(object metav1.Object) string {
	return object.GetLabels()[appsv1.DefaultDeploymentUniqueLabelKey]
}

// getDeploymentName returns "" unless object is a Deployment's ReplicaSet, or a pod of one.
func getDeploymentName(object metav1.Object) string {
	owner := metav1.GetControllerOf(object)
	switch {
	case owner == nil:
	case owner.Kind == "Deployment":
		return owner.Name
	case owner.Kind == "ReplicaSet":
		if name, hasHash := strings.CutSuffix(owner.Name, "-"+getHash(object)); hasHash {
			return name
		}
	}
	return ""
}

func isHeld(pod *corev1.Pod) bool {
	return slices.Contains(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: gateName})
}

// describeCreationError returns why set, which may be nil, cannot create a pod, or "".
func describeCreationError(set *appsv1.ReplicaSet) string {
	if set == nil {
		return ""
	}
	for _, condition := range set.Status.Conditions {
		if condition.Type == appsv1.ReplicaSetReplicaFailure && condition.Status == corev1.ConditionTrue {
			return condition.Message
		}
	}
	return ""
}

func getTemplate(set *appsv1.ReplicaSet) *corev1.PodTemplateSpec {
	template := set.Spec.Template.DeepCopy()
	delete(template.Labels, appsv1.DefaultDeploymentUniqueLabelKey)
	return template
}

// findHash returns that of the ReplicaSet with template, or "".
func findHash(sets map[string]*appsv1.ReplicaSet, template *corev1.PodTemplateSpec) string {
	for hash, set := range sets {
		if equality.Semantic.DeepEqual(getTemplate(set), template) {
			return hash
		}
	}
	return ""
}

func selectChildren(deployment *appsv1.Deployment) metav1.ListOptions {
	return metav1.ListOptions{LabelSelector: metav1.FormatLabelSelector(deployment.Spec.Selector)}
}

// listReplicaSets returns those of deployment by hash.
func (m *Manager) listReplicaSets(ctx context.Context, deployment *appsv1.Deployment) (map[string]*appsv1.ReplicaSet, error) {
	list, err := m.cluster.AppsV1().ReplicaSets(deployment.Namespace).List(ctx, selectChildren(deployment))
	if err != nil {
		return nil, err
	}
	sets := map[string]*appsv1.ReplicaSet{}
	for index := range list.Items {
		if set := &list.Items[index]; metav1.IsControlledBy(set, deployment) {
			sets[getHash(set)] = set
		}
	}
	return sets, nil
}

// listPods returns those of deployment that are not being deleted, oldest first. It reads no cache, which could lack a release.
func (m *Manager) listPods(ctx context.Context, deployment *appsv1.Deployment) (pods []*corev1.Pod, err error) {
	list, err := m.cluster.CoreV1().Pods(deployment.Namespace).List(ctx, selectChildren(deployment))
	if err != nil {
		return nil, err
	}
	for index := range list.Items {
		pod := &list.Items[index]
		if getDeploymentName(pod) == deployment.Name && pod.DeletionTimestamp == nil {
			pods = append(pods, pod)
		}
	}
	slices.SortFunc(pods, func(a, b *corev1.Pod) int {
		return cmp.Or(a.CreationTimestamp.Compare(b.CreationTimestamp.Time), cmp.Compare(a.Name, b.Name))
	})
	return pods, nil
}

func (m *Manager) releasePod(ctx context.Context, pod *corev1.Pod) error {
	patch := fmt.Appendf(nil, `{"metadata": {"uid": %q, "labels": {%q: null}}, "spec": {"schedulingGates": [{"name": %[2]q, "$patch": "delete"}]}}`, pod.UID, gateName)
	_, err := m.cluster.CoreV1().Pods(pod.Namespace).Patch(ctx, pod.Name, types.StrategicMergePatchType, patch, metav1.PatchOptions{})
	return err
}

// encodeReplacement returns a JSON patch that sets values, by path, in the version of object that was read.
func encodeReplacement(object metav1.Object, values map[string]any) []byte {
	operations := []map[string]any{{"op": "replace", "path": "/metadata/resourceVersion", "value": object.GetResourceVersion()}}
	for path, value := range values {
		operations = append(operations, map[string]any{"op": "add", "path": path, "value": value})
	}
	patch, _ := json.Marshal(operations) // Plain data always encodes.
	return patch
}
