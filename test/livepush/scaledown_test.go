package livepush

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestRolloutCompletesAfterAScaleDownOfItsLastStage(t *testing.T) {
	c := startCluster(t, 1, 0)
	// Without auto_rollback, a stage that lacks evidence waits, so the recording may take any time.
	storeRecording := func(apiHostCount int) {
		fleet := describeFleet(apiHostCount)
		fleet.ConfigYAML += "services: {web: {pusher.auto_rollback: false}}\n"
		testsupport.RequireValue(c.Client.UploadSnapshot(t.Context(), snapshottest.New(t, fleet)))
	}
	storeRecording(apiHostCount)
	// The second reload, which is the last stage's, waits for the file "release".
	directory := t.TempDir()
	reloadCommand := fmt.Sprintf("cd %q; mkdir first || { touch second; until [ -e release ]; do sleep 0.1; done; }", directory)
	agents := map[string]*localcluster.Process{}
	for index := range 2 {
		name := fmt.Sprint("unrecorded-", index)
		agents[name], _ = c.startRealAgent("--host="+name, "--service=web", "--reload-command", reloadCommand, "--command-timeout=1h")
	}
	c.waitForAgentCount(len(agents))
	id := c.pushChange("services: [web]\nset: {flag0: a}\nrollout: [{budget: 1, bake: 0s}, {budget: 1, bake: 1s}]")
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
	storeRecording(apiHostCount + 1)
	c.waitForStatus(id, api.RolloutComplete)
}
