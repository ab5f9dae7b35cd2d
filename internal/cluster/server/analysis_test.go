package server

import (
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAnalysisRequestsAreValidated(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	worker := c.startWorker(reportPass)
	id := c.submitRehearsal(newRequest(30))
	c.waitForStatus(id, api.StatusPass)
	worker.stop()
	testsupport.WaitUntil(t, "the leader has no worker", func() bool { return len(testsupport.RequireValue(c.operator.GetStatus(t.Context())).Workers) == 0 })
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
