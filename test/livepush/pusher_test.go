package livepush

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// singleHostPusher updates settings.custom.step hosts per stage. It hangs after two live stages; a
// simulated rollout starts only at 5 minutes.
const singleHostPusher = `#!/usr/bin/env python3
import json, sys, time
def decide(request):
    rollout, wake = request["observation"].get("rollout"), {"on_change": True}
    if not rollout:
        return {"actions": [{"kind": "push_membership", "target": c["service"]} for c in request["observation"].get("membership", [])], "wake": wake}
    if rollout["in_flight"]:
        return {"wake": wake}
    if request["now"] < 300000 and rollout["stages_started"] >= 2:
        time.sleep(3600)
    for index, group in enumerate(rollout.get("groups", [])):
        if (group["updated"] if rollout["reversing"] else group["hosts"] - group["updated"]) > 0:
            action = {"kind": "revert" if rollout["reversing"] else "push", "target": index, "count": int(request["settings"]["custom"]["step"])}
            return {"actions": [action], "wake": wake}
    return {"actions": [{"kind": "complete"}], "wake": wake}
for line in sys.stdin:
    batch = json.loads(line)
    print(json.dumps({"id": batch["id"], "decisions": [decide(request) for request in batch["pusher"]]}), flush=True)
`

func TestChangesOwnPusherProposesItsStagesAndCannotBlockARevert(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	c, directory := startCluster(t, 1, 1), t.TempDir()
	c.requireNoError(os.WriteFile(filepath.Join(directory, "pusher"), []byte(singleHostPusher), 0o700))
	path := c.writeFile(filepath.Join(directory, "change.yaml"), "services: all\nset: {flag0: a}\nrollout: [{budget: 3, bake: 0s}]\n"+
		"controllers: {pusher: {executable: ./pusher, codec: json, settings: {pusher.step: 1}}}\n")
	rehearsalID := clustertest.RunJSON[api.Rehearsal](t, c.Cluster, 0, "rehearse", path).ID
	id := c.runRolloutCommand("start", rehearsalID).ID
	c.waitUntil("a stage has started", func() bool { return c.getRollout(id).StageCount > 0 })
	if stage := c.getRollout(id).Stages[0]; stage.HostCount != 1 {
		t.Fatalf("first stage %+v; expected the one host that the change's pusher selects", stage)
	}
	c.waitForUpdatedHosts(id, 2)
	// Only a driver that the hanging pusher does not block reports this.
	c.waitUntilBlocked(id, "no worker has answered yet")
	c.runRolloutCommand("revert", id)
	c.waitForStatus(id, api.RolloutReverted)
}
