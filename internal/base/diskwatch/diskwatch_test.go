package diskwatch

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestOnlyAnOperationThatOutlastsAPollStopsTheProgress(t *testing.T) {
	var tracker Tracker
	previous := tracker.StartOperation()
	for expected := range uint64(4) {
		testsupport.AssertEqual(t, "progress of a disk that is never idle", tracker.PollProgress(), expected+1)
		next := tracker.StartOperation()
		previous.Finish()
		previous = next
	}
	for range 3 {
		tracker.StartOperation().Finish()
		testsupport.AssertEqual(t, "progress beside a blocked operation", tracker.PollProgress(), 5)
	}
	previous.Finish()
	testsupport.AssertEqual(t, "progress after its return", tracker.PollProgress(), 6)
}
