package stages

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"

	"github.com/kobaltline/twin/internal/push/agent"
)

// failureReasons are those for which a container waits without ever starting by itself.
var failureReasons = []string{
	"CrashLoopBackOff", "ImagePullBackOff", "InvalidImageName", "ErrImageNeverPull", "CreateContainerConfigError", "CreateContainerError", "RunContainerError",
}

// sharedRestartWindow is the longest time between the restarts of two pods that have one cause.
const sharedRestartWindow = 30 * time.Second

// podHistory is what the status of a replica's current pod does not show.
type podHistory struct {
	Name string `json:"name,omitempty"`
	// HasStarted is true once the pod has been ready or has failed. IsUnready is true if it then was not ready when it was last read.
	HasStarted bool `json:"started,omitempty"`
	IsUnready  bool `json:"unready,omitempty"`
	// Failure describes the first failure of the new template that no readiness and no replacement undoes.
	Failure string `json:"failure,omitempty"`
	// RestartCount is that of the pod when it was last read.
	RestartCount int `json:"restart_count,omitempty"`
	// RestartedAt is the time of the last restart. For an updated replica, it is zero unless Failure is a restart of the current pod, and is then the time of that.
	RestartedAt time.Time `json:"restarted_at,omitzero"`
}

// clearSharedRestart returns h without its Failure if that is a restart, and most of controls have restarted within sharedRestartWindow of it.
func (h podHistory) clearSharedRestart(controls map[int]podHistory) podHistory {
	if h.RestartedAt.IsZero() {
		return h
	}
	sharedCount := 0
	for _, control := range controls {
		if control.RestartedAt.Sub(h.RestartedAt).Abs() <= sharedRestartWindow {
			sharedCount++
		}
	}
	if 2*sharedCount > len(controls) {
		h.Failure, h.RestartedAt = "", time.Time{}
	}
	return h
}

// assignPod returns the history and the status of a replica that now has pod, which may be nil. ended is the pod with h.Name if that has ended.
func (h podHistory) assignPod(pod, ended *corev1.Pod, isUpdated bool) (podHistory, agent.ReplicaStatus) {
	next, status := podHistory{Failure: h.Failure}, agent.ReplicaStatus{IsStarting: true}
	if pod != nil {
		status = describePod(pod, pod.Name == h.Name && h.HasStarted)
		next.Name, next.HasStarted, next.IsUnready = pod.Name, !status.IsStarting, !status.IsStarting && !status.IsReady
	}
	next.RestartCount = status.RestartCount
	hasRestarted := isUpdated && next.RestartCount > 0 // The earlier restarts of an old pod may precede the update.
	if next.Name == h.Name {
		next.RestartedAt, hasRestarted = h.RestartedAt, next.RestartCount > h.RestartCount
	}
	switch restartedAt := getRestartTime(pod); {
	case !isUpdated && (hasRestarted || next.Name != h.Name && !restartedAt.IsZero()):
		next.RestartedAt = cmp.Or(restartedAt, time.Now())
	case !isUpdated || next.Failure != "":
	case ended != nil && isEvictedForOwnUsage(ended):
		next.Failure = fmt.Sprintf("pod %s was evicted: %.200s", h.Name, ended.Status.Message)
	case ended == nil && h.IsUnready && h.Name != next.Name: // A scale-down deletes such pods first.
		next.Failure = fmt.Sprintf("pod %s was failing when it was deleted", h.Name)
	case hasRestarted:
		next.Failure, next.RestartedAt = fmt.Sprintf("pod %s has restarted", next.Name), cmp.Or(restartedAt, time.Now())
	}
	if next.Failure != "" {
		status.IsStarting, status.IsReady = false, false
	}
	return next, status
}

// getRestartTime returns when a container of pod, which may be nil, last ended before a restart, or zero. It shows restarts while no controller ran.
func getRestartTime(pod *corev1.Pod) (latest time.Time) {
	if pod == nil {
		return latest
	}
	for _, container := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses) {
		if ended := container.LastTerminationState.Terminated; ended != nil && ended.FinishedAt.After(latest) {
			latest = ended.FinishedAt.Time
		}
	}
	return latest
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
