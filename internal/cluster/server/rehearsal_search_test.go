package server

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/test/testsupport"
)

func getDocument[Document any](c *testCluster, path string) Document {
	return testsupport.RequireValue(client.Call[Document](c.Context(), c.operator, http.MethodGet, path, nil))
}

func TestSearchMatchesEveryWordAndPagesThroughAllRehearsals(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	c.startWorker(reportVerdicts("digest", "zone-loss"))
	failed := c.waitForStatus(c.submitRehearsal(newRequest(240)), api.StatusFail)
	request := newRequest(30)
	request.ScenarioNames = []string{"surge"}
	partial := c.waitForStatus(c.submitRehearsal(request), api.StatusPass)
	for query, expected := range map[string][]string{
		"": {partial.ID, failed.ID}, "startup_time+CHECKOUT": {partial.ID, failed.ID}, "checkout+failed": {failed.ID},
		"partial": {partial.ID}, failed.ID: {failed.ID}, "passed+failed": nil,
	} {
		var actual []string
		for cursor := ""; cursor != "0"; {
			page := getDocument[api.RehearsalList](c, "/v1/rehearsals/search?limit=1&q="+query+"&before="+cursor)
			for _, rehearsal := range page.Rehearsals {
				actual = append(actual, rehearsal.ID)
			}
			cursor = fmt.Sprint(page.NextBefore)
		}
		testsupport.AssertEqual(t, "matches of "+query, actual, expected)
	}
	overview := getDocument[api.RehearsalOverview](c, "/v1/rehearsals/"+failed.ID+"/summary")
	testsupport.AssertEqual(t, "summary", overview.Summary, report.SummarizeRehearsal(failed))
}

func TestCanceledRehearsalGainsNoVerdictFromALaterOne(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	canceledID := c.submitRehearsal(newRequest(30))
	testsupport.RequireValue(c.operator.CancelRehearsal(t.Context(), canceledID))
	c.startWorker(reportPass)
	c.waitForStatus(c.submitRehearsal(newRequest(30)), api.StatusPass)
	testsupport.AssertEqual(t, "verdict count", len(c.waitForStatus(canceledID, api.StatusIncomplete).Verdicts), 0)
}
