package gate

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// startClusterWithWebhook also returns a function that finds the first message of an event.
func startClusterWithWebhook(t *testing.T, agentServices ...string) (*testCluster, func(event string) api.WebhookMessage) {
	var mutex sync.Mutex
	var messages []api.WebhookMessage
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var message api.WebhookMessage
		if json.NewDecoder(r.Body).Decode(&message) == nil {
			messages = append(messages, message)
		}
	}))
	t.Cleanup(receiver.Close)
	c := startCluster(t, localcluster.Options{ExtraArguments: map[pki.Role][]string{pki.RoleServer: {"--webhook", receiver.URL}}}, agentServices...)
	return c, func(event string) (found api.WebhookMessage) {
		c.waitUntil("the webhook has the event "+event, func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			if index := slices.IndexFunc(messages, func(message api.WebhookMessage) bool { return message.Event == event }); index >= 0 {
				found = messages[index]
			}
			return found.ID != ""
		})
		return found
	}
}

func (c *testCluster) readMetrics() string {
	config := testsupport.RequireValue(client.LoadConfig(c.ClientConfigPath))
	request := testsupport.RequireValue(http.NewRequestWithContext(c.Context(), http.MethodGet, "https://"+c.Client.ListServers()[0]+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+config.Token)
	response, err := client.NewTransport(testsupport.RequireValue(pki.NewTokenClientTLS([]byte(config.CACertificate)))).RoundTrip(request)
	testsupport.RequireNoError(c, err)
	defer response.Body.Close()
	return string(testsupport.RequireValue(io.ReadAll(response.Body)))
}

// storeLoadedRecording stores one in which each service has a constant utilization and request rate, with a point of metrics for each sample.
func (c *testCluster) storeLoadedRecording(end time.Time, loads map[string][2]float64) {
	const interval = 10 * time.Second
	fleet := snapshottest.Fleet{ConfigYAML: fleetConfig, SparesPerZone: 1, End: end, Interval: interval}
	for service, load := range loads {
		points := make([]snapshot.MetricsPoint, 6*time.Hour/interval)
		for sample := range points {
			points[sample] = snapshot.MetricsPoint{FirstSample: sample, RequestsPerSecond: snapshot.RoundToRatio(load[1])}
		}
		fleet.Services = append(fleet.Services, snapshottest.Service{Name: service, HostCount: hostsPerService, CPU: load[0], Metrics: points})
	}
	testsupport.RequireValue(c.Client.UploadSnapshot(c.Context(), snapshottest.New(c, fleet)))
}

func TestHarmAfterACompletionNamesItsRollout(t *testing.T) {
	c, waitForMessage := startClusterWithWebhook(t, "api", "web")
	c.storeLoadedRecording(time.Now().Add(-10*time.Minute), map[string][2]float64{"api": {0.3, 100}, "web": {0.3, 100}})
	harmful := c.completeChange("set: {version: v2}")
	harmless := c.waitForStatus(c.startRollout(c.rehearseChange("services: [web], set: {version: v2}", fastPlan).ID), api.RolloutComplete).ID
	testsupport.AssertEqual(t, "status", clustertest.RunJSON[api.Outcome](t, c.Cluster, 0, "outcomes", harmful).Status, api.OutcomePending)

	// A recording may end up to a minute ahead, which leaves three samples after the completions.
	laterLoads := map[string][2]float64{"api": {0.6, 100}, "web": {0.6, 200}}
	c.storeLoadedRecording(time.Now().Add(time.Minute), laterLoads)
	testsupport.AssertEqual(t, "announced rollout", waitForMessage(api.EventHarmDetected).History.Rollout, harmful)
	assertContains(t, c.runCommand("rollout", "show", harmful), "complete", "service api uses 2.00 times its earlier CPU")
	assertContains(t, c.runCommand("outcomes", harmful), "harmed", "30% / 60%")
	assertContains(t, c.runCommand("outcomes", harmless), "no_harm", "x2.00", "60% / 60%")
	assertContains(t, c.runCommand("outcomes"), "1 harmed, 1 without harm, 0 pending", "15.0 points")
	assertContains(t, c.readMetrics(), `twin_outcomes{status="harmed"} 1`, `twin_prediction_error{measure="utilization"} 0.1`, `twin_prediction_comparisons{measure="hosts"} 2`)

	server := c.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	testsupport.RequireNoError(t, server.Start())
	laterLoads["api"] = [2]float64{0.7, 100}
	c.storeLoadedRecording(time.Now().Add(time.Minute), laterLoads)
	testsupport.AssertEqual(t, "counts", testsupport.RequireValue(c.Client.ListOutcomes(t.Context(), 1)).Counts[api.OutcomeHarmed], 1)
	events := testsupport.RequireValue(c.Client.GetHistory(t.Context(), "", 100)).Events
	testsupport.AssertEqual(t, "events of harm", len(slices.DeleteFunc(events, func(event api.HistoryEvent) bool { return event.Action != api.EventHarmDetected })), 1)

	c.revertRollout(harmful)
	c.revertRollout(harmless)
	assertContains(t, c.runCommand("outcomes"), "1 harmed, 0 without harm, 0 pending")
	testsupport.AssertEqual(t, "error", clustertest.RunJSON[api.ErrorDocument](t, c.Cluster, 2, "outcomes", harmless).Error.Code, api.CodeNotFound)

	halted := c.pushHaltedCanary("set: {mode: fast}")
	testsupport.AssertEqual(t, "error", clustertest.RunJSON[api.ErrorDocument](t, c.Cluster, 2, "outcomes", halted).Error.Code, api.CodeNotFound)
}
