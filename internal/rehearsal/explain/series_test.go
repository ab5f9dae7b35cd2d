package explain

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strconv"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestSeriesAddsUpToTheVerdictsValues(t *testing.T) {
	subject := newSubject(t, slowStart)
	readRows := func(options ReplayOptions) [][]string {
		var output bytes.Buffer
		testsupport.RequireNoError(t, subject.WriteSeries(t.Context(), &output, options))
		return testsupport.RequireValue(csv.NewReader(&output).ReadAll())
	}
	rows := readRows(ReplayOptions{Services: []string{"orders"}})
	sumColumn := func(run, column string) (sum float64) {
		for _, row := range rows {
			if row[0] == run {
				sum += testsupport.RequireValue(strconv.ParseFloat(row[slices.Index(rows[0], column)], 64))
			}
		}
		return sum
	}
	violations := subject.Verdict.Violations
	violation := violations[slices.IndexFunc(violations, func(v verdict.Violation) bool { return v.Check == verdict.CheckFailedRequests })]
	for run, expected := range map[string]float64{"control": violation.Control.Float64(), "candidate": violation.Candidate.Float64()} {
		if actual := sumColumn(run, "failed_requests") / sumColumn(run, "requests"); actual < expected-0.0001 || actual > expected+0.0001 {
			t.Errorf("%s: the series has an error rate of %f, expected %f", run, actual, expected)
		}
	}
	if control, candidate := sumColumn("control", "restarts"), sumColumn("candidate", "restarts"); candidate < control+20 {
		t.Errorf("the series has %.0f restarts, and %.0f in the control; expected at least 20 more", candidate, control)
	}
	expectedCount := 1 + 2*6*len(subject.Fleet.Snapshot.Services)
	if count := len(readRows(ReplayOptions{From: spec.Minute, Until: 2 * spec.Minute})); count != expectedCount {
		t.Errorf("one minute has %d rows, expected %d", count, expectedCount)
	}
}

func TestFurtherSeedsFollowTheVerdictsRuns(t *testing.T) {
	subject := newSubject(t, slowStart)
	var first, both bytes.Buffer
	testsupport.RequireNoError(t, subject.WriteSeries(t.Context(), &first, ReplayOptions{}))
	testsupport.RequireNoError(t, subject.WriteSeries(t.Context(), &both, ReplayOptions{SeedCount: 2}))
	second, hasFirst := bytes.CutPrefix(both.Bytes(), first.Bytes())
	testsupport.AssertEqual(t, "the series starts with the first seed", hasFirst, true)
	testsupport.AssertEqual(t, "rows of seed 1", bytes.Count(second, []byte(",1\n")), bytes.Count(first.Bytes(), []byte(",0\n")))
	if bytes.HasSuffix(first.Bytes(), bytes.ReplaceAll(second, []byte(",1\n"), []byte(",0\n"))) {
		t.Error("seeds 0 and 1 have equal series; expected different boot times")
	}
}
