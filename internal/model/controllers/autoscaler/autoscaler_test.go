package autoscaler

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/internal/model/controllers/workload"
)

type observation = controller.AutoscalerObservation

const (
	hpa            = controller.AlgorithmHPA
	targetTracking = controller.AlgorithmTargetTracking
)

func newInput(algorithm string, hosts observation) *controller.AutoscalerInput {
	return &controller.AutoscalerInput{Now: 1000, Observation: hosts, Settings: controller.AutoscalerSettings{
		Enabled: true, Algorithm: algorithm, Period: 15_000, TargetCPU: 50 * percent, Tolerance: 10 * percent, MinHosts: 1, MaxHosts: 100,
	}}
}

// decideSize stores the new state in input, and returns the requested size.
func decideSize(t *testing.T, input *controller.AutoscalerInput) (int, controller.Wake) {
	t.Helper()
	var decision controller.Decision
	if err := (Controller{}).Decide(input, &decision); err != nil {
		t.Fatal(err)
	}
	input.State = decision.State
	size := input.Observation.Total()
	for _, action := range decision.Actions {
		if action.Kind == controller.ScaleDown {
			action.Count = -action.Count
		}
		size += action.Count
	}
	return size, decision.Wake
}

func TestRequestedSize(t *testing.T) {
	for _, test := range []struct {
		name, algorithm string
		hosts           observation
		expected        int
	}{
		{"truncates to a whole percent", hpa, observation{Ready: 10, CPU: 559_999}, 10},
		{"rounds up above the tolerance", hpa, observation{Ready: 10, CPU: 56 * percent}, 12},
		{"scales down", hpa, observation{Ready: 10, CPU: 21 * percent}, 5},
		{"unready hosts count as 0 going up", hpa, observation{Ready: 8, Unready: 2, CPU: 90 * percent}, 15},
		{"restarts alone do not scale up", hpa, observation{Ready: 5, Unready: 5, CPU: 100 * percent}, 10},
		{"holds if going up reverses", hpa, observation{Ready: 4, Missing: 6, CPU: 80 * percent}, 10},
		{"missing hosts count as 100 going down", hpa, observation{Ready: 8, Missing: 2, CPU: 10 * percent}, 6},
		{"holds if going down reverses", hpa, observation{Ready: 4, Missing: 6, CPU: 10 * percent}, 10},
		{"ignores unready hosts going down", hpa, observation{Ready: 5, Unready: 5, CPU: 20 * percent}, 2},
		{"holds without samples", hpa, observation{Missing: 10}, 10},
		{"caps growth at twice the size", hpa, observation{Ready: 10, CPU: 300 * percent}, 20},
		{"caps growth at 4", hpa, observation{Ready: 1, CPU: 300 * percent}, 4},
		{"applies max_hosts", hpa, observation{Ready: 90, CPU: 100 * percent}, 100},
		{"applies min_hosts", hpa, observation{}, 1},
		{"multiplies by the whole group", targetTracking, observation{Ready: 5, Unready: 5, CPU: 100 * percent}, 20},
		{"does not compound", targetTracking, observation{Ready: 5, Unready: 5, Pending: 10, CPU: 100 * percent}, 20},
		{"scales down", targetTracking, observation{Ready: 5, Unready: 5, CPU: 20 * percent}, 4},
	} {
		if actual, _ := decideSize(t, newInput(test.algorithm, test.hosts)); actual != test.expected {
			t.Errorf("%s %s: size is %d, expected %d", test.algorithm, test.name, actual, test.expected)
		}
	}
}

func TestWindowDelaysScaleDownAndStateReturnsToEmpty(t *testing.T) {
	input := newInput(hpa, observation{Ready: 10, CPU: 25 * percent})
	input.Settings.ScaleDownWindow = 300_000
	size, wake := decideSize(t, input)
	if size != 10 || wake.At != 301_000 {
		t.Fatalf("size is %d and wake is %+v, expected 10 until 301000", size, wake)
	}
	input.Now = wake.At
	if size, _ = decideSize(t, input); size != 5 {
		t.Fatalf("size after the window is %d, expected 5", size)
	}
	input.Now, input.Observation = input.Now+15_000, observation{Ready: 5, CPU: 50 * percent}
	if _, wake = decideSize(t, input); len(input.State) > 0 || wake.At != 0 {
		t.Errorf("idle state is %v and wake is %+v, expected no state and no timer", input.State, wake)
	}
}

func TestRecommendationIsMonotonic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for seed := range uint32(5000) {
		input := workload.Generator{Random: random, Seed: seed}.NewAutoscalerInput()
		recommender := newRecommender(&input.Settings, &input.Observation)
		for utilization := range 120 {
			if recommender.recommendHosts(utilization) > recommender.recommendHosts(utilization+1) {
				t.Fatalf("recommendation falls after %d%% for %+v", utilization, input)
			}
		}
	}
}

// The reference polls every period and stores every recommendation in the window.
func TestWakeConditionsMatchPolling(t *testing.T) {
	const periodsPerWindow = 20
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 2))
		input := newInput([]string{hpa, targetTracking}[seed%2], observation{Ready: 10, CPU: 50 * percent})
		input.Settings.ScaleDownWindow, input.Settings.TargetCPU = periodsPerWindow*input.Settings.Period, int64(20+seed%50)*percent
		hosts, wake := &input.Observation, controller.Wake{At: 1}
		recommender := newRecommender(&input.Settings, hosts)
		history, observed := []int{hosts.Total()}, *hosts
		for period := range 1000 {
			history = append(history[max(0, len(history)-periodsPerWindow):], recommender.recommendHosts(int(hosts.CPU/GetResolution(input.Settings.TargetCPU))))
			expected := min(slices.Max(history), max(2*hosts.Total(), 4))
			if recommender.targetTracking {
				expected = slices.Max(history)
			}
			actual := hosts.Total()
			if observed.CPU = hosts.CPU; wake.IsDue(input.Now, observed != *hosts, hosts.CPU) {
				actual, wake = decideSize(t, input)
				observed = *hosts
			}
			if actual != expected {
				t.Fatalf("seed %d, period %d: size is %d, polling gives %d for %+v", seed, period, actual, expected, input)
			}
			input.Now += input.Settings.Period
			if hosts.Unready = min(hosts.Unready, actual); random.IntN(30) == 0 {
				hosts.Unready = random.IntN(actual/2 + 1)
			}
			hosts.Ready = actual - hosts.Unready
			hosts.CPU = min(max(hosts.CPU+random.Int64N(8*percent)-4*percent, 0), controller.One)
		}
	}
}

func TestInvalidInputIsAnError(t *testing.T) {
	zeroTarget, corruptState := newInput(hpa, observation{}), newInput(hpa, observation{})
	zeroTarget.Settings.TargetCPU, corruptState.State = 0, []byte{1}
	for _, input := range []*controller.AutoscalerInput{zeroTarget, corruptState, newInput("step", observation{})} {
		if (Controller{}).Decide(input, new(controller.Decision)) == nil {
			t.Errorf("Decide accepted %+v", input)
		}
	}
}

func TestALowTargetScalesLikeAHighOne(t *testing.T) {
	for cpu, expected := range map[controller.Millionths]int{6250: 10, 12_500: 20, 3100: 5} {
		input := newInput(hpa, observation{Ready: 10, CPU: cpu})
		input.Settings.TargetCPU = 6250
		if actual, wake := decideSize(t, input); actual != expected || wake.Below > cpu || wake.AtLeast <= cpu || wake.AtLeast > 2*cpu {
			t.Errorf("CPU %d gives the size %d and %+v; expected %d, and thresholds around the CPU", cpu, actual, wake, expected)
		}
	}
}

func TestTruncationKeepsALowTargetWithinItsTolerance(t *testing.T) {
	for target := percent; target < controller.One; target += percent / 2 {
		input := newInput(hpa, observation{Ready: 10, CPU: target * 66 / 70})
		input.Settings.TargetCPU = target
		if actual, _ := decideSize(t, input); actual != 10 {
			t.Errorf("94%% of the target %d gives the size %d; expected 10", target, actual)
		}
	}
}
