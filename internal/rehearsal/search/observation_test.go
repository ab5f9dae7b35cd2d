package search

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestHarmThatATriggerOnlyAdvancesIsNoEpisode(t *testing.T) {
	fleet := &rehearsal.Fleet{Snapshot: &snapshot.Snapshot{Fleet: snapshot.Fleet{Services: make([]snapshot.Service, 1)}}}
	for baselineErrorRate, expected := range map[float64]bool{0: true, 0.05: true, 0.1: false} {
		var spans []spanHarm
		for _, hourlyErrorRate := range []float64{0.1, 0.1, 0, -baselineErrorRate, -baselineErrorRate, 0} {
			spans = append(spans, slices.Repeat([]spanHarm{{errorRate: hourlyErrorRate}}, countSpans(spec.Hour))...)
		}
		o := observation{simulator: &simulator{Fleet: fleet}, baseline: &model.Result{}, harmByService: map[int]*serviceHarm{0: {spans: spans}}}
		_, isSustained := o.findEpisode(0, slices.Clone(spans))
		testsupport.AssertEqual(t, fmt.Sprint("episode before a baseline error rate of ", baselineErrorRate), isSustained, expected)
	}
}
