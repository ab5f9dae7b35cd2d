package verdict

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// The outcomes of a test.
const plainPass, approval, failure = "plain pass", "approval", "failure"

// runSequentialTest tests one subject of each of serviceCount services. drawScore is called once for each service and replicate.
func runSequentialTest(serviceCount, minCount int, drawScore func(service, replicate int) float64) *sequentialTest {
	test := &sequentialTest{tenfoldCount: countTenfolds(serviceCount), minCount: minCount}
	measurements, all := make([][]Measurement, serviceCount), make([]Subject, serviceCount)
	for service := range all {
		all[service] = Subject{service, CheckChurn}
	}
	for test.result == "" {
		subjects := test.open
		if test.isScreening() {
			subjects = all
		}
		var estimates []estimate
		for _, subject := range subjects {
			own := &measurements[subject.Service]
			for len(*own) < findNextLook(test.replicateCount) {
				score := spec.Ratio(drawScore(subject.Service, len(*own)) * float64(spec.One))
				*own = append(*own, Measurement{Subject: subject, Control: max(-score, 0), Candidate: max(score, 0), Margin: spec.One})
			}
			estimates = append(estimates, newEstimate(subject, *own))
		}
		test.addLook(estimates)
	}
	return test
}

func repeatScores(scores ...float64) func(int, int) float64 {
	return func(_, replicate int) float64 { return scores[replicate%len(scores)] }
}

func (t *sequentialTest) getOutcome() string {
	switch {
	case t.result == Fail:
		return failure
	case len(t.probable) > 0:
		return approval
	}
	return plainPass
}

func TestSequentialTestDecidesRepeatingScores(t *testing.T) {
	padScores := func(scores ...float64) []float64 {
		return append(scores, make([]float64, maxReplicateCount-len(scores))...)
	}
	for _, test := range []struct {
		name                     string
		scores                   []float64
		minCount, replicateCount int
		outcome                  string
	}{
		{"no effect", []float64{0}, 0, 4, plainPass},
		{"no effect of an intermittent fault", []float64{0}, 12, 12, plainPass},
		{"half of the margin", []float64{0.5}, 0, 4, plainPass},
		{"just under the margin", []float64{0.95}, 0, 12, plainPass},
		{"exactly the margin", []float64{1}, 0, 12, plainPass},
		{"just over the margin", []float64{1.05}, 0, 32, failure},
		{"over the margin only after four pairs", []float64{0.9, 0.9, 0.9, 0.9, 1.4, 1.4}, 0, 32, approval},
		{"severe harm after four uneven scores below the margin", []float64{0, 0.76, 0, 0.84, 9, 0, 16, 9}, 0, 32, failure},
		{"one accident", padScores(50), 0, 32, plainPass},
		{"three accidents", padScores(0, 9, 9, 0, 0, 9), 0, 32, plainPass},
		{"the example of docs/reference/verdicts.md", []float64{3, 7, 3, 7}, 0, 4, failure},
		{"a wide spread above the margin", []float64{3, 7, 1, 15}, 0, 12, failure},
		{"harm in only the scenario as written", padScores(3, 0, -1), 0, 12, plainPass},
		{"an outage in every third replicate", []float64{20, 0, 0}, 0, 32, failure},
		{"an outage in every fourth replicate", []float64{20, 0, 0, 0}, 0, 32, failure},
		{"the same, from the fourth pair on", []float64{0, 0, 0, 20}, 0, 32, failure},
		{"an outage in every third replicate, from the third pair on", []float64{0, 0, 20}, 0, 32, failure},
		{"an outage in every fourth replicate, after a slight difference", []float64{0, 0.2, 0, 20}, 0, 32, failure},
		{"the same, under an intermittent fault", []float64{0, 0, 0, 20}, 12, 32, failure},
		{"an outage in every tenth replicate of an intermittent fault", []float64{0, 0, 0, 0, 0, 0, 0, 0, 0, 50}, 12, 32, approval},
		{"a clear excess beside improvements", []float64{-3, -2, 16, 9}, 0, 32, failure},
		{"an outage", []float64{20}, 0, 4, failure},
		{"an outage under an intermittent fault", []float64{20}, 12, 4, failure},
		{"a long outage", []float64{100, 900}, 12, 2, failure},
		{"a long outage in one screening pair", padScores(900, 99), 0, 32, plainPass},
		{"worse in most pairs, but sometimes far better", []float64{1.2, 2, -4, 1.1, 50, 3, 1.2, 50, -2, 3, 1.1, -3}, 0, 32, failure},
		{"a mean above the margin that chance can explain", []float64{6, 0, 0, 0}, 0, 32, approval},
		{"the same, at the highest load", []float64{0, 5, 0, 0}, 0, 32, approval},
		{"violations in most pairs, whose first twelve have a low mean", slices.Concat([]float64{2, -1, -3, 2, 2, 2, 2, 2, -2, 2, 2, -3}, slices.Repeat([]float64{3}, 20)), 0, 32, failure},
		{"violations in three quarters of the pairs, and far better others", []float64{3, 3, 3, -4}, 0, 32, failure},
		{"violations in two thirds of the pairs, and far better others", []float64{4, 4, -4}, 0, 32, approval},
		{"as often better as worse", []float64{20, -20}, 0, 12, plainPass},
	} {
		actual := runSequentialTest(1, test.minCount, repeatScores(test.scores...))
		if actual.getOutcome() != test.outcome || actual.replicateCount != test.replicateCount {
			t.Errorf("%s: %s after %d pairs, expected %s after %d", test.name, actual.getOutcome(), actual.replicateCount, test.outcome, test.replicateCount)
		}
	}
}

func TestAnEstimateAgreesWithFloatingPoint(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		count, scale := 2+random.IntN(31), math.Exp(3*random.NormFloat64())
		measurements := make([]Measurement, count)
		var sum, squareSum float64
		for index := range measurements {
			excess := spec.Ratio(min(scale, 100) * (random.NormFloat64() + 0.5) * 2000)
			measurements[index] = Measurement{Control: spec.One, Candidate: spec.One + excess, Margin: 2000}
			score := min(max(float64(excess)/2000, -16), 16)
			sum, squareSum = sum+score, squareSum+score*score
		}
		n := float64(count)
		mean, standardError := sum/n, max(math.Sqrt(max(squareSum-sum*sum/n, 0)/(n-1)/n), 0.5/n)
		actual := newEstimate(Subject{}, measurements)
		if math.Abs(actual.mean.Float64()-mean) > 0.001 || math.Abs(actual.standardError.Float64()-standardError) > 0.001 {
			t.Errorf("%d pairs have the mean %s and the standard error %s, expected %f and %f", count, actual.mean, actual.standardError, mean, standardError)
		}
	}
}

func TestHarmThatTheScreeningPairsLackIsBlocked(t *testing.T) {
	test := runSequentialTest(1, 0, repeatScores(0, 0, 0, 0, 20))
	knownbug.Expect(t, "rare-harm-passes", test.getOutcome() == plainPass, "an outage in every fifth replicate passes")
}

func TestImprovementsOfOtherServicesDoNotHideHarm(t *testing.T) {
	drawHarm := repeatScores(2.2, 0, 0.1, 17, 0.1, 19, 1.7, 0, 16, 0, 0, 15)
	for _, serviceCount := range []int{1, 21, 3001} {
		var outcomes [2]string
		for index, otherScore := range []float64{0, -1} {
			outcomes[index] = runSequentialTest(serviceCount, 0, func(service, replicate int) float64 {
				if service > 0 {
					return otherScore
				}
				return drawHarm(service, replicate)
			}).getOutcome()
		}
		testsupport.AssertEqual(t, fmt.Sprint("outcomes without and with improvements among ", serviceCount), outcomes, [2]string{failure, failure})
	}
}

func drawHeavyTail(random *rand.Rand) float64 {
	return random.NormFloat64() * math.Exp(random.NormFloat64())
}

func TestNoiseInThousandsOfServicesNeitherFailsNorHidesAnOutage(t *testing.T) {
	approvalCount := 0
	for name, noise := range map[string]struct {
		serviceCount int
		seedCount    uint64
		drawScore    func(*rand.Rand) float64
	}{
		// One subject in twenty differs, by up to tens of margins.
		"zone loss on a busy fleet": {30_000, 50, func(random *rand.Rand) float64 { return float64(random.IntN(20)/19) * 3 * drawHeavyTail(random) }},
		// A service wins or loses in a quarter of the pairs.
		"race for spares": {30_000, 20, func(random *rand.Rand) float64 {
			return float64(random.IntN(4)/3*(1-random.IntN(2)*2)) * 6 * random.ExpFloat64()
		}},
		"noise in every service": {3000, 50, drawHeavyTail},
	} {
		for seed := range noise.seedCount {
			random := rand.New(rand.NewPCG(seed, 0))
			for _, outageScore := range []float64{0, 5} {
				outcome := runSequentialTest(noise.serviceCount, 0, func(service, _ int) float64 {
					if service == 0 {
						return outageScore
					}
					return noise.drawScore(random)
				}).getOutcome()
				if (outcome == failure) != (outageScore > 0) {
					t.Errorf("%s, seed %d: the outcome with an outage of %v margins is %s", name, seed, outageScore, outcome)
				}
				if outcome == approval {
					approvalCount++
				}
			}
		}
	}
	t.Run("noise needs no approval", func(t *testing.T) {
		knownbug.Expect(t, "chance-requires-approval", approvalCount > 0, fmt.Sprintf("%d of 120 tests of noise need an approval", approvalCount))
	})
}
