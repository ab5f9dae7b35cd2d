package stages

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"github.com/kobaltline/twin/internal/push/agent"
)

// failureReasons are those for which a container waits without ever starting by itself.
var failureReasons = []string{
	"CrashLoopBackOff", "ImagePullBackOff", "InvalidImageName", "ErrImageNeverPull", "CreateContainerConfigError", "CreateContainerError", "RunContainerError",
}

// podHistory is what the status of a replica's current pod does not show.
type podHistory struct {
	Name string `json:"name,omitempty"`
	// HasStarted is true once the pod has been ready or has failed. IsUnready is true if it then was not ready when it was last read.
	HasStarted bool `json:"started,omitempty"`
	IsUnready  bool `json:"unready,omitempty"`
	// Failure describes the first failure of the new template that no readiness and no replacement undoes.
	Failure string `json:"failure,omitempty"`
}

// assignPod returns the history and the status of a replica that now has pod, which may be nil. ended is the pod with h.Name if that has ended.
func (h podHistory) assignPod(pod, ended *corev1.Pod, isUpdated bool) (podHistory, agent.ReplicaStatus) {
	next, status := podHistory{Failure: h.Failure}, agent.ReplicaStatus{IsStarting: true}
	if pod != nil {
		status = describePod(pod, pod.Name == h.Name && h.HasStarted)
		next.Name, next.HasStarted, next.IsUnready = pod.Name, !status.IsStarting, !status.IsStarting && !status.IsReady
	}
	switch {
	case !isUpdated || next.Failure != "":
	case status.RestartCount > 0:
		next.Failure = fmt.Sprintf("pod %s has restarted", next.Name)
	case ended != nil && isEvictedForOwnUsage(ended):
		next.Failure = fmt.Sprintf("pod %s was evicted: %.200s", h.Name, ended.Status.Message)
	case ended == nil && h.IsUnready && h.Name != next.Name: // A scale-down deletes such pods first.
		next.Failure = fmt.Sprintf("pod %s was failing when it was deleted", h.Name)
	}
	if next.Failure != "" {
		status.IsStarting, status.IsReady = false, false
	}
	return next, status
}

func hasEnded(pod *corev1.Pod) bool {
	return pod.Status.Phase == corev1.PodFailed || pod.Status.Phase == corev1.PodSucceeded
}

// isEvictedForOwnUsage reports whether the kubelet has evicted pod for exceeding a limit, or a request on a node that was low on that resource.
func isEvictedForOwnUsage(pod *corev1.Pod) bool {
	message := pod.Status.Message
	return pod.Status.Reason == "Evicted" && (!strings.Contains(message, "The node ") || strings.Contains(message, "has larger consumption of"))
}

// describePod takes a pod that has neither been ready nor failed for one that starts.
func describePod(pod *corev1.Pod, hasStarted bool) agent.ReplicaStatus {
	status := agent.ReplicaStatus{Name: pod.Name}
	for _, condition := range pod.Status.Conditions {
		switch {
		case condition.Type == corev1.PodReady:
			status.IsReady = condition.Status == corev1.ConditionTrue
			hasStarted = hasStarted || status.IsReady || followsContainerStarts(pod, condition)
		case condition.Type == corev1.PodScheduled && condition.Reason == corev1.PodReasonUnschedulable:
			status.StartError = fmt.Sprintf("pod %s cannot be scheduled: %s", pod.Name, condition.Message)
		}
	}
	for _, container := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses) {
		status.RestartCount += int(container.RestartCount)
		hasStarted = hasStarted || slices.Contains(failureReasons, cmp.Or(container.State.Waiting, &corev1.ContainerStateWaiting{}).Reason)
	}
	status.IsStarting = !hasStarted && status.RestartCount == 0
	return status
}

// followsContainerStarts reports whether condition has changed after all containers of pod have started. The kubelet sets each condition before that,
// so this shows a readiness that has come and gone while no controller ran.
func followsContainerStarts(pod *corev1.Pod, condition corev1.PodCondition) bool {
	return len(pod.Status.ContainerStatuses) > 0 && !slices.ContainsFunc(pod.Status.ContainerStatuses, func(container corev1.ContainerStatus) bool {
		running := container.State.Running
		return running == nil || running.StartedAt.IsZero() || !running.StartedAt.Before(&condition.LastTransitionTime)
	})
}
