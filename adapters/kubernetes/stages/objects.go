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

	"github.com/kobaltline/twin/internal/push/agent"
)

// gateName names the scheduling gate of a held pod, and the label by which it is found.
const gateName = "twin.internal/held"

// failureReasons are those for which a container waits without ever starting by itself.
var failureReasons = []string{
	"CrashLoopBackOff", "ImagePullBackOff", "InvalidImageName", "ErrImageNeverPull", "CreateContainerConfigError", "CreateContainerError", "RunContainerError",
}

func getHash(object metav1.Object) string {
	return object.GetLabels()[appsv1.DefaultDeploymentUniqueLabelKey]
}

// getDeploymentName returns "" unless the pod's owner is a ReplicaSet with the name that a Deployment gives it.
func getDeploymentName(pod *corev1.Pod) string {
	if owner := metav1.GetControllerOf(pod); owner != nil && owner.Kind == "ReplicaSet" {
		if name, hasHash := strings.CutSuffix(owner.Name, "-"+getHash(pod)); hasHash {
			return name
		}
	}
	return ""
}

func isHeld(pod *corev1.Pod) bool {
	return slices.Contains(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: gateName})
}

// describePod takes a pod that has neither been ready nor failed for one that starts.
func describePod(pod *corev1.Pod, wasReady bool) agent.ReplicaStatus {
	status := agent.ReplicaStatus{Name: pod.Name, IsReady: slices.ContainsFunc(pod.Status.Conditions, func(condition corev1.PodCondition) bool {
		return condition.Type == corev1.PodReady && condition.Status == corev1.ConditionTrue
	})}
	hasFailed := false
	for _, container := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses) {
		status.RestartCount += int(container.RestartCount)
		hasFailed = hasFailed || container.State.Waiting != nil && slices.Contains(failureReasons, container.State.Waiting.Reason)
	}
	status.IsStarting = !status.IsReady && !wasReady && !hasFailed && status.RestartCount == 0
	for _, condition := range pod.Status.Conditions {
		if condition.Type == corev1.PodScheduled && condition.Reason == corev1.PodReasonUnschedulable {
			status.StartError = fmt.Sprintf("pod %s cannot be scheduled: %s", pod.Name, condition.Message)
		}
	}
	return status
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

// listPods returns those of deployment that have not ended, oldest first. It reads no cache, which could lack a release.
func (m *Manager) listPods(ctx context.Context, deployment *appsv1.Deployment) (pods []*corev1.Pod, err error) {
	list, err := m.cluster.CoreV1().Pods(deployment.Namespace).List(ctx, selectChildren(deployment))
	if err != nil {
		return nil, err
	}
	for index := range list.Items {
		pod := &list.Items[index]
		if getDeploymentName(pod) == deployment.Name && pod.DeletionTimestamp == nil && pod.Status.Phase != corev1.PodFailed && pod.Status.Phase != corev1.PodSucceeded {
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

// encodeReplacement returns a JSON patch that replaces path in the version of object that was read.
func encodeReplacement(object metav1.Object, path string, value any) []byte {
	patch, _ := json.Marshal([]map[string]any{ // Plain data always encodes.
		{"op": "replace", "path": "/metadata/resourceVersion", "value": object.GetResourceVersion()}, {"op": "replace", "path": path, "value": value},
	})
	return patch
}

// growReplicaSet gives set, which may be nil, addedCount more replicas, and updates it.
func (m *Manager) growReplicaSet(ctx context.Context, set *appsv1.ReplicaSet, addedCount int) error {
	if set == nil || addedCount <= 0 {
		return nil
	}
	patch := encodeReplacement(set, "/spec/replicas", int(*set.Spec.Replicas)+addedCount)
	patched, err := m.cluster.AppsV1().ReplicaSets(set.Namespace).Patch(ctx, set.Name, types.JSONPatchType, patch, metav1.PatchOptions{})
	if err == nil {
		*set = *patched
	}
	return err
}

// restoreTemplate leaves the fields with their managers, whose next server-side apply would otherwise conflict with this controller.
func (m *Manager) restoreTemplate(ctx context.Context, deployment *appsv1.Deployment, set *appsv1.ReplicaSet) error {
	deployments := m.cluster.AppsV1().Deployments(deployment.Namespace)
	_, err := deployments.Patch(ctx, deployment.Name, types.JSONPatchType, encodeReplacement(deployment, "/spec/template", getTemplate(set)), metav1.PatchOptions{})
	if err != nil || len(deployment.ManagedFields) == 0 {
		return err
	}
	patch, _ := json.Marshal(map[string]any{"metadata": map[string]any{"managedFields": deployment.ManagedFields}}) // Plain data always encodes.
	_, err = deployments.Patch(ctx, deployment.Name, types.MergePatchType, patch, metav1.PatchOptions{})
	return err
}
