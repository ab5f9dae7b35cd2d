package worker

import (
	"strings"
	"testing"
	"time"
)

func TestChoosePlacement(t *testing.T) {
	for name, test := range map[string]struct {
		remaining time.Duration
		idleCores []int
		expected  string
	}{
		"limited by idle cores":     {minSplitDuration, []int{0, 3, 1}, "abcbb"},
		"limited by cost":           {minSplitDuration, []int{9, 9, 9}, "aabcabca"},
		"heavy run, idle cluster":   {time.Minute, []int{9, 9, 9}, "aabcabcabcabcabc"},
		"heavy run, busy cluster":   {time.Minute, []int{0, 0, 0}, "ab"},
		"heavy run, one idle core":  {time.Minute, []int{0, 0, 1}, "ac"},
		"heavy run, own cores idle": {time.Minute, []int{2, 0, 0}, "aaab"},
	} {
		if actual := strings.Join(choosePlacement(test.remaining, []string{"a", "b", "c"}, test.idleCores), ""); actual != test.expected {
			t.Errorf("%s: placement is %s, expected %s", name, actual, test.expected)
		}
	}
}
