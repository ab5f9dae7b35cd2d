package distributed

import (
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestOnlyTheShardsOfLostWorkersMove(t *testing.T) {
	for _, test := range []struct{ before, workers, expected string }{
		{"abc", "acd", "adc"},
		{"abcabc", "ac", "accaac"},
	} {
		p := placement(strings.Split(test.before, ""))
		p.fillUnassignedShards(strings.Split(test.workers, ""))
		testsupport.AssertEqual(t, test.before+" on "+test.workers, strings.Join(p, ""), test.expected)
	}
}

func TestFirstPlacementDoesNotDependOnTheCoordinator(t *testing.T) {
	for workers, expected := range map[string]string{"abc": "abcab", "cab": "abcab", "cbdefa": "bcdef"} {
		p := make(placement, 5)
		p.fillUnassignedShards(strings.Split(workers, ""))
		testsupport.AssertEqual(t, "placement on "+workers, strings.Join(p, ""), expected)
	}
}

func TestRebalanceLowersTheLargestLoad(t *testing.T) {
	for name, test := range map[string]struct {
		model        loadModel
		expected     string
		expectedGain time.Duration
	}{
		"two slow shards on one core":  {loadModel{[]time.Duration{9, 1, 9, 1}, nil}, "baab", 8},
		"two slow shards on two cores": {loadModel{[]time.Duration{9, 1, 9, 1}, map[string]int{"a": 2}}, "abab", 0},
		"one slow shard":               {loadModel{[]time.Duration{100, 1, 1, 1}, nil}, "abbb", 1},
	} {
		p, gain := test.model.rebalance(placement{"a", "b", "a", "b"}, []string{"a", "b"})
		testsupport.AssertEqual(t, name+": placement", strings.Join(p, ""), test.expected)
		testsupport.AssertEqual(t, name+": gain", gain, test.expectedGain)
	}
}
