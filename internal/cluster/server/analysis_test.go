package server

import (
	"testing"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAnalysisRequestsAreValidated(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	worker := c.startWorker(reportPass)
	id := c.submitRehearsal(newRequest(30))
	c.waitForStatus(id, api.StatusPass)
	worker.stop()
	for query, expected := range map[string]api.ErrorCode{
		"playback?scenario=unknown":                  api.CodeNotFound,
		"ablation?scenario=no-fault":                 api.CodeInvalidInput,
		"ablation?scenario=no-fault&frozen=repair,x": api.CodeInvalidInput,
		"playback?scenario=no-fault":                 api.CodeUnavailable,
	} {
		response := c.sendRequest(rawRequest{path: "/v1/rehearsals/" + id + "/" + query, token: c.clientConfig.Token})
		if response.Error == nil || response.Error.Code != expected {
			t.Errorf("%s: %s; expected the code %s", query, response.body, expected)
		}
	}
	testsupport.RequireValue(c.operator.DeleteSnapshot(t.Context(), testsupport.RequireValue(c.operator.GetRehearsal(t.Context(), id)).Snapshot))
	response := c.sendRequest(rawRequest{path: "/v1/rehearsals/" + id + "/playback?scenario=no-fault", token: c.clientConfig.Token})
	if response.Error == nil || response.Error.Code != api.CodeNotFound {
		t.Errorf("playback of a deleted snapshot: %s", response.body)
	}
}

func TestPendingAnalysesAreBounded(t *testing.T) {
	table := newAnalysisTable()
	selectSession := func(map[scheduler.SessionID]int) scheduler.SessionID { return 1 }
	var last pendingAnalysis
	for range maxPendingAnalysisCount {
		last = testsupport.RequireValue(table.addPending(selectSession))
	}
	if _, err := table.addPending(selectSession); !api.HasCode(err, api.CodeOverloaded) {
		t.Errorf("analysis beyond the limit: error %v", err)
	}
	for range 2 {
		table.deliverResponse(&twinv1.AnalysisResponse{Id: last.id})
	}
	if _, err := table.addPending(selectSession); err != nil || len(last.response) != 1 {
		t.Errorf("after a duplicated response: error %v, %d deliveries", err, len(last.response))
	}
}
