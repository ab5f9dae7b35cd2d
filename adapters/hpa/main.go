// Command hpa runs the replica calculator of Kubernetes' Horizontal Pod Autoscaler as a twin autoscaler.
// Kubernetes does not export its stabilization window or its growth limit, and the window reads the
// wall clock, so the adapter implements those two from their documentation.
package main

import (
	"context"
	"log"
	"os"
	"reflect"
	"runtime/debug"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/kubernetes/pkg/controller/podautoscaler"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/sdk"
)

// The defaults of kube-controller-manager.
const (
	cpuInitializationPeriod = 5 * time.Minute
	initialReadinessDelay   = 30 * time.Second
)

func main() {
	// The calculator allocates several maps for each decision.
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(256 << 20)
	if err := sdk.Serve(os.Stdin, os.Stdout, sdk.Controllers{Autoscaler: autoscaler{}}); err != nil {
		log.Fatal(err)
	}
}

type autoscaler struct{}

// Decide implements controller.Autoscaler.
func (autoscaler) Decide(input *controller.AutoscalerInput, decision *controller.Decision) error {
	window, err := decodeState(input)
	if err != nil || !input.Settings.Enabled {
		return err
	}
	currentCount := input.Observation.Total()
	if len(window) == 0 {
		window = []agedCount{{HostCount: currentCount, Age: input.Now}}
	}
	recommendedCount := recommendations.getHostCount(input)
	// Only earlier recommendations that exceed all later ones can be the maximum of a window.
	window = slices.DeleteFunc(window, func(earlier agedCount) bool {
		return earlier.HostCount <= recommendedCount || earlier.Age > input.Settings.ScaleDownWindow
	})
	window = append(window, agedCount{HostCount: recommendedCount})
	for _, recommendation := range window {
		decision.State = recommendation.appendTo(decision.State)
	}
	requestHosts(input, min(window[0].HostCount, max(2*currentCount, 4)), decision)
	return nil
}

// recommendHosts returns the replica count that Kubernetes computes for the pods in source. Without
// metrics, that is the current one.
func recommendHosts(source *podSource, settings *controller.AutoscalerSettings, currentCount int) int {
	calculator := podautoscaler.NewReplicaCalculator(source, source, cpuInitializationPeriod, initialReadinessDelay)
	targetPercent := int32(settings.TargetCPU * 100 / controller.One)
	replicaCount, _, _, _, err := calculator.GetResourceReplicas(context.Background(), int32(currentCount),
		targetPercent, corev1.ResourceCPU, newTolerances(settings.Tolerance), "", labels.Everything(), "")
	if err != nil {
		return currentCount
	}
	return int(replicaCount)
}

// newTolerances sets both fields, for which Kubernetes exports no constructor.
func newTolerances(tolerance controller.Millionths) podautoscaler.Tolerances {
	var tolerances podautoscaler.Tolerances
	for _, field := range reflect.ValueOf(&tolerances).Elem().Fields() {
		reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().SetFloat(float64(tolerance) / float64(controller.One))
	}
	return tolerances
}
