package catalog

import "testing"

func TestAbsentRecordingIsTheSameAtEachCall(t *testing.T) {
	var c Catalog
	if first, second := c.GetRecording(), c.GetRecording(); first != second {
		t.Errorf("the recordings are %p and %p; expected the same", first, second)
	}
}
