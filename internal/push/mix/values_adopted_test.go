package mix

import (
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestHostWithoutAKeyHasItsOriginalValueUnlessThatWasAdopted(t *testing.T) {
	for isAdopted, expected := range map[bool]assignments{false: {"mode": "1"}, true: {"mode": ""}} {
		record := &plan.Service{Originals: map[revision.Path]plan.Original{"mode": {Value: "1", IsAdopted: isAdopted}}}
		s := newBuilder(&snapshot.Fleet{}).newService("api", plan.ServiceConfig{Record: record})
		testsupport.AssertEqual(t, "values of the host", s.computeDifference(assignments{"mode": "1"}, assignments{}), expected)
	}
}
