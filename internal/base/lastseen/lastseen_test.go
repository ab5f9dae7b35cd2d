package lastseen

import (
	"slices"
	"testing"
	"time"
)

func TestListOmitsExpiredAndReconnectedPeers(t *testing.T) {
	var table Table
	start := time.Now()
	table.RecordSeen(start, "expired")
	for _, address := range []string{"second", "reconnected", "", "first"} {
		table.RecordSeen(start.Add(time.Minute), address)
	}
	actual := table.ListDisconnected(start.Add(retention+time.Second), map[string]bool{"reconnected": true})
	if expected := []string{"first", "second"}; !slices.Equal(actual, expected) {
		t.Errorf("got %q; expected %q", actual, expected)
	}
}
