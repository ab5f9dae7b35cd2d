package main

import (
	"context"
	"strconv"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	corelisters "k8s.io/client-go/listers/core/v1"
	"k8s.io/kubernetes/pkg/controller/podautoscaler/metrics"

	"github.com/kobaltline/twin/controller"
)

// Kubernetes reads usage in whole millicores, so a request of one core for each host gives a resolution of 0.1%.
const requestMillicores = 1000

// podGroup holds one pod for each host with the same status. It reuses them, because building a pod costs more
// than a decision.
//
// Kubernetes divides the total usage of a group by its total request, so the first pod has both totals, and the
// others have no container. The calculator copies each container, which would take a third of the adapter's time.
type podGroup struct {
	name  string
	phase corev1.PodPhase
	pods  []*corev1.Pod
}

// listPods returns count pods, which are valid until the next call.
func (g *podGroup) listPods(count int) []*corev1.Pod {
	if count == 0 {
		return nil
	}
	for len(g.pods) < count {
		g.pods = append(g.pods, newPod(g.name+strconv.Itoa(len(g.pods)), g.phase))
	}
	setRequest(g.pods[0], int64(count)*requestMillicores)
	return g.pods[:count]
}

// newPod returns a pod that has been ready since long ago. twin reports a host whose sample is too fresh as unready.
func newPod(name string, phase corev1.PodPhase) *corev1.Pod {
	return &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Name: name},
		Status: corev1.PodStatus{
			Phase:      phase,
			StartTime:  &metav1.Time{},
			Conditions: []corev1.PodCondition{{Type: corev1.PodReady, Status: corev1.ConditionTrue}},
		},
	}
}

func setRequest(pod *corev1.Pod, millicores int64) {
	if pod.Spec.Containers == nil {
		pod.Spec.Containers = []corev1.Container{{Resources: corev1.ResourceRequirements{Requests: corev1.ResourceList{}}}}
	}
	pod.Spec.Containers[0].Resources.Requests[corev1.ResourceCPU] = *resource.NewMilliQuantity(millicores, resource.DecimalSI)
}

// podSource presents an observation as pods and their metrics. The calculator calls only the methods below.
type podSource struct {
	metrics.MetricsClient
	corelisters.PodNamespaceLister
	ready, missing, pending podGroup

	pods    []*corev1.Pod
	samples metrics.PodMetricsInfo
}

func newPodSource() *podSource {
	return &podSource{
		ready:   podGroup{name: "ready", phase: corev1.PodRunning},
		missing: podGroup{name: "missing", phase: corev1.PodRunning},
		pending: podGroup{name: "pending", phase: corev1.PodPending},
	}
}

// setObservation replaces the pods and their samples.
func (s *podSource) setObservation(hosts *controller.AutoscalerObservation) {
	s.pods = append(s.pods[:0], s.ready.listPods(hosts.Ready)...)
	s.samples = make(metrics.PodMetricsInfo, hosts.Total())
	usage := int64(hosts.Ready) * (hosts.CPU * requestMillicores / controller.One)
	for _, pod := range s.pods {
		s.samples[pod.Name], usage = metrics.PodMetric{Value: usage}, 0
	}
	s.pods = append(s.pods, s.missing.listPods(hosts.Missing)...)
	s.pods = append(s.pods, s.pending.listPods(hosts.Unready+hosts.Pending)...)
}

// Pods implements corelisters.PodLister.
func (s *podSource) Pods(string) corelisters.PodNamespaceLister { return s }

// List implements corelisters.PodNamespaceLister.
func (s *podSource) List(labels.Selector) ([]*corev1.Pod, error) { return s.pods, nil }

// GetResourceMetric implements metrics.MetricsClient.
func (s *podSource) GetResourceMetric(
	context.Context, corev1.ResourceName, string, labels.Selector, string,
) (metrics.PodMetricsInfo, time.Time, error) {
	return s.samples, time.Time{}, nil
}
