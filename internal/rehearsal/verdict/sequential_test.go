package verdict

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// runSequentialTest tests subjectCount subjects, whose scores drawScore supplies by replicate.
func runSequentialTest(subjectCount int, isChanged bool, drawScore func(replicate int) float64) *SequentialTest {
	var test SequentialTest
	convertScore := func() spec.Ratio { return spec.Ratio(drawScore(max(test.ReplicateCount-1, 0)) * float64(spec.One)) }
	first := make([]Measurement, subjectCount)
	for service := range first {
		first[service] = Measurement{Subject: Subject{service, CheckChurn}, Candidate: convertScore(), Margin: spec.One}
	}
	test.Nominate(first, func(int) bool { return isChanged })
	test.AddReplicate(func(subject Subject) spec.Ratio { return first[subject.Service].ComputeScore() })
	for test.Result == "" {
		test.AddReplicate(func(Subject) spec.Ratio { return convertScore() })
	}
	return &test
}

func TestSequentialTestDecidesRepeatingScores(t *testing.T) {
	for _, test := range []struct {
		name           string
		scores         []float64
		isChanged      bool
		result         Result
		replicateCount int
	}{
		{"no effect", []float64{0}, true, Pass, 1},
		{"under the margin", []float64{0.7}, true, Pass, 16},
		{"one accident", []float64{50, 0, 0, 0, 0, 0, 0, 0}, true, Pass, 8},
		{"the example of docs/verdicts.md", []float64{3, 7, 0, 3, 15, 1, 3, 7}, true, Fail, 8},
		{"just over the margin", []float64{1.2}, true, Fail, 16},
		{"an outage in every third replicate", []float64{20, 0, 0}, true, Fail, 16},
		{"an outage", []float64{20}, true, Fail, 4},
		{"an outage of another service", []float64{20}, false, Fail, 4},
		{"as often better as worse", []float64{20, -20}, false, Pass, 2},
	} {
		actual := runSequentialTest(1, test.isChanged, func(replicate int) float64 { return test.scores[replicate%len(test.scores)] })
		if actual.Result != test.result || actual.ReplicateCount != test.replicateCount {
			t.Errorf("%s: %s after %d replicates, expected %s after %d", test.name, actual.Result, actual.ReplicateCount, test.result, test.replicateCount)
		}
	}
}

func TestNoiseInThousandsOfServicesPasses(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawScore := func(int) float64 { return random.NormFloat64() * math.Exp(random.NormFloat64()) }
		if test := runSequentialTest(3000, true, drawScore); test.Result != Pass {
			t.Errorf("seed %d: scores with a mean of 0 violate %v", seed, test.ListViolated())
		}
	}
}

func TestLogarithmAgreesWithFloatingPoint(t *testing.T) {
	for value := spec.One; value < 100_000*spec.One; value += value / 37 {
		if actual, expected := computeLog2(value).Float64(), math.Log2(value.Float64()); math.Abs(actual-expected) > 0.001 {
			t.Errorf("log2(%s) is %f, expected %f", value, actual, expected)
		}
	}
}
