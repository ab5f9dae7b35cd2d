package verdict

import (
	"math/bits"
	"slices"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// The parameters of the sequential test. journal/sequential-test.md has the alternatives that were measured.
const (
	// MaxReplicateCount is the largest number of paired replicates that a test needs.
	MaxReplicateCount = 24
	minFailingCount   = 4
	// nominationScore is the score in the first pair above which a subject is tested.
	nominationScore = spec.One / 2
	// maxCompressedScore keeps one collapse from outweighing any number of replicates without one.
	maxCompressedScore = 6 * spec.One
	// deviationFloor is added to the sum of squared deviations, which a few similar scores underestimate.
	deviationFloor = 16 * spec.One

	// A subject's threshold is changedThreshold or otherThreshold, plus thresholdGrowth for each doubling
	// of the nominations among which it was picked.
	changedThreshold = spec.One * 5 / 2
	otherThreshold   = spec.One * 7 / 2
	thresholdGrowth  = spec.One * 2 / 5
	// A subject is dropped if its scores, continued to MaxReplicateCount, stay under this share of its threshold.
	futilityShare = spec.One * 9 / 10
)

// decisionCounts lists the replicate counts after which the test can end.
var decisionCounts = []int{1, 2, 4, 8, 16, MaxReplicateCount}

// nomination accumulates the compressed scores of one subject.
type nomination struct {
	Subject
	threshold, sum, sumOfSquares spec.Ratio
	isChanged, isDropped         bool
}

// SequentialTest decides whether the mean score of some subject is above 1. The zero value is ready for Nominate.
type SequentialTest struct {
	// ReplicateCount counts the calls of AddReplicate.
	ReplicateCount int
	// Result is empty until the test has ended.
	Result Result

	nominations []nomination
}

// Nominate selects the subjects to test from the measurements of the first pair.
func (t *SequentialTest) Nominate(first []Measurement, isChanged func(service int) bool) {
	changedCount := 0
	for index := range first {
		if first[index].ComputeScore() <= nominationScore {
			continue
		}
		t.nominations = append(t.nominations, nomination{Subject: first[index].Subject, isChanged: isChanged(first[index].Service)})
		if isChanged(first[index].Service) {
			changedCount++
		}
	}
	for index := range t.nominations {
		current := &t.nominations[index]
		base, count := otherThreshold, len(t.nominations)
		if current.isChanged {
			base, count = changedThreshold, changedCount
		}
		current.threshold = base + multiply(computeLog2(convertCount(count)), thresholdGrowth)
	}
}

// ListOpen returns the nominated subjects that have not been dropped.
func (t *SequentialTest) ListOpen() (subjects []Subject) {
	for _, current := range t.nominations {
		if !current.isDropped {
			subjects = append(subjects, current.Subject)
		}
	}
	return subjects
}

// GetNextDecisionCount returns the smallest replicate count at which the test can end.
func (t *SequentialTest) GetNextDecisionCount() int {
	index, _ := slices.BinarySearch(decisionCounts, t.ReplicateCount+1)
	return decisionCounts[index]
}

// AddReplicate takes the scores of the next pair, starting with the first, and sets Result if that ends the test.
func (t *SequentialTest) AddReplicate(getScore func(Subject) spec.Ratio) {
	t.ReplicateCount++
	canDecide, isOpen := slices.Contains(decisionCounts[1:], t.ReplicateCount), false
	for index := range t.nominations {
		current := &t.nominations[index]
		if current.isDropped {
			continue
		}
		score := compressScore(getScore(current.Subject))
		current.sum += score
		current.sumOfSquares += square(score)
		if canDecide && current.isConfirmed(t.ReplicateCount) {
			t.Result = Fail
		} else if canDecide {
			current.isDropped = current.isFutile(t.ReplicateCount)
		}
		isOpen = isOpen || !current.isDropped
	}
	if t.Result == "" && (!isOpen || t.ReplicateCount == MaxReplicateCount) {
		t.Result = Pass
	}
}

// ListViolated returns, after a failure, the subjects that are still open and whose mean score is above 1.
func (t *SequentialTest) ListViolated() (subjects []Subject) {
	for _, current := range t.nominations {
		if t.Result == Fail && !current.isDropped && current.sum > convertCount(t.ReplicateCount) {
			subjects = append(subjects, current.Subject)
		}
	}
	return subjects
}

func (n *nomination) sumSquaredDeviations(count int) spec.Ratio {
	return max(0, n.sumOfSquares-square(n.sum)/spec.Ratio(count))
}

// isConfirmed reports whether the mean is above the margin, and further above 0 than chance explains.
func (n *nomination) isConfirmed(count int) bool {
	return count >= minFailingCount && n.sum > convertCount(count) &&
		square(n.sum) >= multiply(square(n.threshold), deviationFloor+n.sumSquaredDeviations(count))
}

// isFutile reports whether further replicates are unlikely to confirm the subject. count is at least 2.
func (n *nomination) isFutile(count int) bool {
	minSum := convertCount(count - 1)
	if n.isChanged {
		minSum -= spec.One
	}
	if n.sum < minSum || count < minFailingCount {
		return n.sum < minSum
	}
	finalSum := n.sum * MaxReplicateCount / spec.Ratio(count)
	finalDeviations := n.sumSquaredDeviations(count) * MaxReplicateCount / spec.Ratio(count-1)
	return square(finalSum) < multiply(square(multiply(n.threshold, futilityShare)), deviationFloor+finalDeviations)
}

// compressScore returns sign(score) * min(log2(1 + |score|), maxCompressedScore). It maps 1 to 1.
func compressScore(score spec.Ratio) spec.Ratio {
	if score < 0 {
		return -compressScore(-score)
	}
	return min(computeLog2(spec.One+min(score, 1000*spec.One)), maxCompressedScore)
}

func square(value spec.Ratio) spec.Ratio { return value * value / spec.One }

// computeLog2 returns the binary logarithm of a value of at least 1. Each squaring of the mantissa yields one bit.
func computeLog2(value spec.Ratio) spec.Ratio {
	exponent := bits.Len64(uint64(value/spec.One)) - 1
	logarithm, mantissa := convertCount(exponent), value>>exponent
	for bit := spec.One / 2; bit > spec.One/10_000; bit /= 2 {
		mantissa = square(mantissa)
		if mantissa >= 2*spec.One {
			logarithm += bit
			mantissa /= 2
		}
	}
	return logarithm
}
