package main

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	corelisters "k8s.io/client-go/listers/core/v1"
	"k8s.io/kubernetes/pkg/controller/podautoscaler/metrics"

	"github.com/kobaltline/twin/controller"
)

// Kubernetes reads usage in whole millicores, so a request of one core gives a resolution of 0.1%.
const requestMillicores = 1000

// A running pod has been ready since long ago. twin reports a host whose sample is too fresh as unready.
var (
	runningPods = podCache{phase: corev1.PodRunning}
	pendingPods = podCache{phase: corev1.PodPending}
)

// podCache holds immutable pods of one phase, because building a pod costs more than a decision.
type podCache struct {
	phase corev1.PodPhase
	mutex sync.Mutex
	pods  []*corev1.Pod
}

func (c *podCache) listPods(count int) []*corev1.Pod {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.pods) < count {
		requests := corev1.ResourceList{corev1.ResourceCPU: *resource.NewMilliQuantity(requestMillicores, resource.DecimalSI)}
		c.pods = append(c.pods, &corev1.Pod{
			ObjectMeta: metav1.ObjectMeta{Name: string(c.phase) + strconv.Itoa(len(c.pods))},
			Spec:       corev1.PodSpec{Containers: []corev1.Container{{Resources: corev1.ResourceRequirements{Requests: requests}}}},
			Status: corev1.PodStatus{
				Phase:      c.phase,
				StartTime:  &metav1.Time{},
				Conditions: []corev1.PodCondition{{Type: corev1.PodReady, Status: corev1.ConditionTrue}},
			},
		})
	}
	return c.pods[:count]
}

// podSource presents an observation as pods and their metrics. The calculator calls only the methods below.
type podSource struct {
	metrics.MetricsClient
	corelisters.PodNamespaceLister
	observation *controller.AutoscalerObservation
}

// Pods implements corelisters.PodLister.
func (s podSource) Pods(string) corelisters.PodNamespaceLister { return s }

// List implements corelisters.PodNamespaceLister.
func (s podSource) List(labels.Selector) ([]*corev1.Pod, error) {
	hosts := s.observation
	return slices.Concat(runningPods.listPods(hosts.Ready+hosts.Missing), pendingPods.listPods(hosts.Unready+hosts.Pending)), nil
}

// GetResourceMetric implements metrics.MetricsClient.
func (s podSource) GetResourceMetric(context.Context, corev1.ResourceName, string, labels.Selector, string) (metrics.PodMetricsInfo, time.Time, error) {
	samples := make(metrics.PodMetricsInfo, s.observation.Total())
	for _, pod := range runningPods.listPods(s.observation.Ready) {
		samples[pod.Name] = metrics.PodMetric{Value: s.observation.CPU * requestMillicores / controller.One}
	}
	return samples, time.Time{}, nil
}
