package partitioning

import "testing"

func TestEstimateCostsTrustsSamplesOnlyOfBusyLPs(t *testing.T) {
	costs := Profile{[]int64{0, 32_000, 10e6, 190e6}, []int64{10, 10, 100_000, 100_000}}.EstimateCosts()
	if costs[1] > costs[0]*11/10 || costs[3] < 15*costs[2] {
		t.Errorf("costs are %v, expected the first two to be similar and the last two to differ", costs)
	}
}

func TestRebalanceNeedsAnAchievableGain(t *testing.T) {
	for name, test := range map[string]struct {
		costs    []int64
		expected bool
	}{
		"two hot LPs together": {[]int64{1e9, 1e9, 1, 1}, true},
		"one hot LP":           {[]int64{1e9, 1, 1, 1}, false},
		"balanced":             {[]int64{1e9, 1, 1e9, 1}, false},
		"too little work":      {[]int64{1e6, 1e6, 1, 1}, false},
	} {
		profile := Profile{SampledNanoseconds: test.costs, EventCounts: []int64{1e6, 1e6, 1e6, 1e6}}
		if actual := profile.IsRebalanceWorthwhile([]int{0, 0, 1, 1}, 2, 0); actual != test.expected {
			t.Errorf("%s: IsRebalanceWorthwhile = %t", name, actual)
		}
	}
}
