package stages

import (
	"context"
	"encoding/json"
	"log/slog"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/wait"
)

// metricsInterval is below the resolution of the metrics server, which is at least 10 s.
const metricsInterval = 4 * time.Second

// watchCPU updates u.millicoresByPod until the update ends. It has its own goroutine, because pods must be replaced while the metrics API does not answer.
func (u *update) watchCPU(namespace, selector string) {
	hasFailed := false
	wait.UntilWithContext(u.ctx, func(ctx context.Context) {
		millicoresByPod, err := u.readPodCPU(ctx, namespace, selector)
		if err != nil && !hasFailed && ctx.Err() == nil {
			slog.Warn("cannot read metrics.k8s.io, so no stage checks the CPU of the pods", "namespace", namespace, "selector", selector, "error", err)
		}
		hasFailed = err != nil
		u.millicoresByPod.Store(&millicoresByPod)
	}, metricsInterval)
}

// readPodCPU returns the sum of the containers of each pod with a sample, which is at least 1.
func (m *Manager) readPodCPU(ctx context.Context, namespace, selector string) (map[string]int64, error) {
	var list struct {
		Items []struct {
			metav1.ObjectMeta `json:"metadata"`
			Containers        []struct {
				Usage corev1.ResourceList `json:"usage"`
			} `json:"containers"`
		} `json:"items"`
	}
	body, err := m.cluster.Discovery().RESTClient().Get().AbsPath("/apis/metrics.k8s.io/v1beta1/namespaces", namespace, "pods").
		Param("labelSelector", selector).SetHeader("Accept", "application/json").Timeout(requestTimeout).DoRaw(ctx)
	if err == nil {
		err = json.Unmarshal(body, &list)
	}
	millicoresByPod := map[string]int64{}
	for _, pod := range list.Items {
		for _, container := range pod.Containers {
			millicoresByPod[pod.Name] += max(container.Usage.Cpu().MilliValue(), 1)
		}
	}
	return millicoresByPod, err
}

// addCPU sets the CPU of each ready one of states. The first readings of the old template become the record's baseline.
// Without a reading of the old template it sets none, because nothing would cancel a change of the load per pod.
func (u *update) addCPU(states map[int]replicaState) {
	var oldSum, oldCount int64
	millicoresByPod := *u.millicoresByPod.Load()
	for _, state := range states {
		if millicores := millicoresByPod[state.Name]; state.IsReady && !state.isUpdated && millicores > 0 {
			oldSum, oldCount = oldSum+millicores, oldCount+1
		}
	}
	if oldCount == 0 {
		return
	}
	if u.record.BaselineMillicores == 0 {
		u.record.BaselineMillicores = oldSum / oldCount
	}
	for index, state := range states {
		if state.IsReady {
			state.CPUMillicores, state.BaselineMillicores = millicoresByPod[state.Name], u.record.BaselineMillicores
			states[index] = state
		}
	}
}
