package cpumeter

import (
	"testing"
	"time"
)

func TestAccountsSplitEachIntervalByActivityCount(t *testing.T) {
	clock := 7 * time.Second
	meter := New(func() time.Duration { return clock })
	first, second := meter.NewAccount(), meter.NewAccount()

	clock += time.Second // No activity is running.
	stopFirst := first.StartActivities(1)
	clock += 2 * time.Second
	stopSecond := second.StartActivities(3)
	clock += 8 * time.Second
	stopFirst()
	clock += 3 * time.Second
	if total := second.ReadTotal(); total != 9*time.Second {
		t.Errorf("running account has %v, expected 9s", total)
	}
	stopSecond()
	clock += time.Second
	first.AddTime(time.Minute)

	if total := first.ReadTotal(); total != 64*time.Second {
		t.Errorf("first account has %v, expected 64s", total)
	}
	if total := second.ReadTotal(); total != 9*time.Second {
		t.Errorf("stopped account has %v, expected 9s", total)
	}
}
