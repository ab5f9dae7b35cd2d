package livepush

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// storeRecordingWithoutRollback makes a stage of web that lacks evidence wait, so that the sign of a scale-down may take any time.
func (c *testCluster) storeRecordingWithoutRollback(apiHostCount int) {
	fleet := describeFleet(apiHostCount)
	fleet.ConfigYAML += "services: {web: {pusher.auto_rollback: false}}\n"
	testsupport.RequireValue(c.Client.UploadSnapshot(c.Context(), snapshottest.New(c.T, fleet)))
}

func TestRolloutCompletesAfterAScaleDownOfItsLastStage(t *testing.T) {
	c := startCluster(t, 1, 0)
	id := c.stopHostOfLastStage()
	c.storeRecordingWithoutRollback(apiHostCount + 1)
	c.waitForStatus(id, api.RolloutComplete)
}

func TestDesiredSizeExplainsAShutdownFromBeforeARestartOfTheServer(t *testing.T) {
	c := startCluster(t, 1, 0)
	var desiredCount atomic.Int64
	desiredCount.Store(2)
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		const series = `{"metric": {"service": "web"}, "values": [[0, "2"], [1, "%d"]]}`
		fmt.Fprintf(w, `{"status": "success", "data": {"resultType": "matrix", "result": [`+series+`]}}`, desiredCount.Load())
	}))
	defer store.Close()
	c.applyPolicy(fmt.Sprintf("%s\nsignals: {prometheus: %q, desired_hosts: desired}", requiredScenarios, store.URL))
	id := c.stopHostOfLastStage()
	server := c.listServers()[0]
	server.Kill()
	desiredCount.Store(1)
	c.requireNoError(server.Start())
	c.waitForStatus(id, api.RolloutComplete)
}

// stopHostOfLastStage returns a rollout to two hosts that waits for evidence, because the second one has shut down.
func (c *testCluster) stopHostOfLastStage() (id string) {
	c.storeRecordingWithoutRollback(apiHostCount)
	// The second reload, which is the last stage's, waits for the file "release".
	directory := c.TempDir()
	reloadCommand := fmt.Sprintf("cd %q; mkdir first || { touch second; until [ -e release ]; do sleep 0.1; done; }", directory)
	agents := map[string]*localcluster.Process{}
	for index := range 2 {
		name := fmt.Sprint("unrecorded-", index)
		agents[name], _ = c.startRealAgent("--host="+name, "--service=web", "--reload-command", reloadCommand, "--command-timeout=1h")
	}
	c.waitForAgentCount(len(agents))
	id = c.pushChange("services: [web]\nset: {flag0: a}\nrollout: [{budget: 1, bake: 0s}, {budget: 1, bake: 1s}]")
	c.waitUntil("the last stage reloads", func() bool {
		_, err := os.Stat(filepath.Join(directory, "second"))
		return err == nil
	})
	// The halt keeps the rollout from completing before the scale-down.
	c.sendHalt(id)
	c.writeFile(filepath.Join(directory, "release"), "")
	c.waitForUpdatedHosts(id, len(agents))
	c.waitUntil("both hosts have recorded their applies", func() bool { return len(c.listEvents(api.EventApplied, id)) == len(agents) })
	for _, event := range c.listEvents(api.EventApplied, id) {
		if event.Stage == 1 {
			agents[event.Host].Stop()
		}
	}
	c.waitForAgentCount(1)
	c.runRolloutCommand("resume", id)
	c.waitUntilBlocked(id, "gave no evidence")
	return id
}
