package main

import (
	"math/rand/v2"
	"strconv"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/kubernetes/pkg/controller/podautoscaler/metrics"

	"github.com/kobaltline/twin/controller"
)

// newPlainPodSource gives each host a pod with its own request and sample, as a real cluster does.
func newPlainPodSource(hosts *controller.AutoscalerObservation) *podSource {
	source := &podSource{samples: metrics.PodMetricsInfo{}}
	for index := range hosts.Total() {
		pod := newPod(strconv.Itoa(index), corev1.PodRunning)
		setRequest(pod, requestMillicores)
		if index < hosts.Ready {
			source.samples[pod.Name] = metrics.PodMetric{Value: hosts.CPU * requestMillicores / controller.One}
		} else if index >= hosts.Ready+hosts.Missing {
			pod.Status.Phase = corev1.PodPending
		}
		source.pods = append(source.pods, pod)
	}
	return source
}

// scaleLowTarget returns what Kubernetes is to see of an input whose target is a multiple of 10%.
func scaleLowTarget(input controller.AutoscalerInput) controller.AutoscalerInput {
	hosts, step := &input.Observation, int64(1000)
	if input.Settings.TargetCPU >= 300_000 {
		return input
	}
	if hosts.Ready < hosts.Total() {
		step = 100
	}
	hosts.CPU -= hosts.CPU % step
	if hosts.Missing == 0 {
		input.Settings.TargetCPU, hosts.CPU = 10*input.Settings.TargetCPU, 10*hosts.CPU
	}
	return input
}

func TestCachedRecommendationsEqualThoseForPlainPods(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	cache := recommendationCache{source: newPodSource()}
	drawCount := func() int { return random.IntN(2) * random.IntN(8) }
	for range 150 {
		input := controller.AutoscalerInput{
			Settings: controller.AutoscalerSettings{TargetCPU: (1 + random.Int64N(12)) * 100_000, Tolerance: random.Int64N(3) * 100_000},
			Observation: controller.AutoscalerObservation{
				Ready: random.IntN(48), Unready: drawCount(), Missing: drawCount(), Pending: drawCount(),
			},
		}
		for range 300 {
			input.Observation.CPU = random.Int64N(3 * input.Settings.TargetCPU)
			input.Settings.MinHosts, input.Settings.MaxHosts = random.IntN(2)*random.IntN(60), random.IntN(120)
			plain := scaleLowTarget(input)
			expected := clampHosts(&input.Settings, recommendHosts(newPlainPodSource(&plain.Observation), &plain.Settings, input.Observation.Total()))
			if actual := cache.getHostCount(&input); actual != expected {
				t.Fatalf("%+v: %d hosts; expected %d", input, actual, expected)
			}
		}
	}
}
