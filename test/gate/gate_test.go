package gate

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

const wholeServicePlan = "rollout: [{budget: 100%, bake: 1h}, {budget: 100%, bake: 0s}]"

// pushAndAbort leaves a value on every host of api without committing it.
func (c *testCluster) pushAndAbort(edit string) string {
	id := c.pushChange(edit, wholeServicePlan)
	c.waitUntil("all hosts are updated", func() bool { return c.getRollout(id).UpdatedHostCount == hostsPerService })
	c.runCommand("rollout", "abort", id)
	return id
}

func (c *testCluster) waitUntilBlocked(id, expected string) {
	c.Helper()
	c.waitUntil("the rollout waits for "+expected, func() bool { return strings.Contains(c.getRollout(id).WaitingFor, expected) })
	testsupport.AssertEqual(c, "stage count", c.getRollout(id).StageCount, 0)
}

func TestStageThatFailsOnItsMixMustPassOnTwoRecordings(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	first := c.pushAndAbort("set: {first_load: 1000}")
	second := c.pushChange("set: {second_load: 1000}", "rollout: [{budget: 100%, bake: 0s}]")
	c.waitUntilBlocked(second, "has passed on 0")
	c.storeRecording(fleetConfig)
	c.waitForStatus(second, api.RolloutHalted)
	c.waitUntilBlocked(second, "failed on a second recording")
	c.runCommand("rollout", "resume", second)
	c.waitUntilBlocked(second, "has passed on 0")
	c.revertRollout(first)
	c.storeRecording(fleetConfig)
	c.waitUntilBlocked(second, "has passed on 1")
	c.storeRecording(fleetConfig)
	c.waitForStatus(second, api.RolloutComplete)
}

func TestRevertOfACompletedRolloutIsRefusedIfALaterOneDependsOnIt(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	unrelated, relief := c.completeChange("set: {mode: fast, db_password: secret}"), c.completeChange("set: {cpu_cost: 0.4}")
	c.completeChange("set: {first_load: 1000, second_load: 1000}")
	c.assertRefusal("its revert was rehearsed: the change fails", "rollout", "revert", relief)
	c.revertRollout(unrelated)
}

func TestUnfinishedRolloutThatFailsAfterARevertGetsNoFurtherHost(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.pushAndAbort("set: {first_load: 1000}")
	relief := c.pushAndAbort("set: {cpu_cost: 0.4}")
	dependent := c.pushHaltedCanary("set: {second_load: 1000}")
	c.revertRollout(relief)
	stageCount := c.getRollout(dependent).StageCount
	c.runCommand("rollout", "resume", dependent)
	c.waitUntil("the next stage has failed", func() bool { return strings.Contains(c.getRollout(dependent).WaitingFor, "the change fails") })
	testsupport.AssertEqual(t, "stage count", c.getRollout(dependent).StageCount, stageCount)
	c.waitForValue("second_load", "", listHosts("api")...)
}

func (c *testCluster) assertNextStep(rehearsalID, expected string) {
	c.Helper()
	if output := c.runCommand("rehearsal", "show", rehearsalID); !strings.Contains(output, expected) {
		c.Errorf("rehearsal show printed %q; expected %q", output, expected)
	}
}

func TestApprovalOpensTheGateOnceAndIsInTheHistory(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.assertRefusal("failed", "approve", c.rehearseChange("services: [api], set: {crash: always}").ID, "--reason", "no")
	id := c.rehearseChange("services: [api], set: {mode: fast}, accept: [{service: api, check: failed_requests, up_to: 0.01}]", canaryPlan).ID
	c.assertRefusal("twin approve "+id, "rollout", "start", id)
	c.assertNextStep(id, "Next: twin approve "+id)
	c.runCommand("approve", id, "--reason", "incident 7")
	c.assertNextStep(id, "Next: twin rollout start "+id+"\n")
	c.runCommand("rollout", "start", id, "--dry-run")
	started := c.startRollout(id)
	testsupport.AssertEqual(t, "reason", c.getRollout(started).Approval.Reason, "incident 7")
	c.assertNextStep(id, "--supersede")
	c.runCommand("halt", "--all")
	c.assertNextStep(id, "A rollout cannot start yet")
	c.runCommand("rollout", "resume", "--all")
	c.revertRollout(started)
	c.assertRefusal("twin approve "+id, "rollout", "start", id)

	c.applyPolicy(", max_snapshot_age: 1s")
	plain := c.rehearseChange("services: [api], set: {mode: fast}", fastPlan).ID
	c.assertRefusal("max_snapshot_age", "rollout", "start", plain)
	c.assertNextStep(plain, "Next: twin approve "+plain)
	c.runCommand("approve", plain, "--reason", "the recorder is down")
	c.waitForStatus(c.startRollout(plain), api.RolloutComplete)

	listActions := func(arguments ...string) (actions []string) {
		for _, event := range slices.Backward(clustertest.RunJSON[api.History](t, c.Cluster, 0, arguments...).Events) {
			actions = append(actions, event.Action)
		}
		return actions
	}
	const ofRollout = "started halted resumed reverted revert_finished"
	testsupport.AssertEqual(t, "history of the rollout", listActions("history", started), strings.Fields("approved "+ofRollout))
	testsupport.AssertEqual(t, "history", listActions("history"),
		strings.Fields("policy_changed approved "+ofRollout+" policy_changed approved started completed"))
}

func TestSecretValueReachesOnlyItsHosts(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	const secret = "correct-horse"
	path := c.writeFile("change.yaml", "{services: [api], set: {db_password: "+secret+"}, "+fastPlan+"}")
	result := clustertest.RunJSON[api.Rehearsal](t, c.Cluster, 0, "rehearse", path)
	id := c.waitForStatus(c.startRollout(result.ID, "--change", path), api.RolloutComplete).ID
	c.waitForValue("db_password", `"`+secret+`"`, listHosts("api")...)
	c.writeHostConfig("api-0000", `{"db_password": "`+secret+`-edited"}`)
	c.waitForDriftCount(1)

	input := testsupport.RequireValue(c.Client.GetRehearsalInput(t.Context(), result.ID))
	stolen := c.rehearseChange("services: [api]", fmt.Sprintf("set: {mode: %q}", input.Change.GetEdit("api", "").Set["db_password"]))
	c.assertRefusal("is not a reference to a value of mode", "rollout", "start", stolen.ID)
	next := c.rehearseChange("services: [api], set: {db_password: other}", fastPlan).ID
	outputs := []string{fmt.Sprint(input)}
	for _, command := range []string{
		"rehearsal show " + result.ID, "rehearsal show " + next, "rollout start " + next, "rollout show " + id,
		"config show", "config export", "status", "history", "config adopt api", "config show",
	} {
		outputs = append(outputs, fmt.Sprint(clustertest.RunCommand(t, c.Cluster, strings.Fields(command+" --json")...)))
	}
	c.completeChange("set: {mode: fast}")
	for _, stored := range testsupport.RequireValue(c.Client.ListAllSnapshots(t.Context())).Snapshots {
		opened := testsupport.RequireValue(snapshot.OpenTopology(t.Context(), stored.ID, c.Client.FetchChunk))
		outputs = append(outputs, fmt.Sprint(opened.Manifest, opened.Config, opened.Mix))
	}
	for _, process := range c.Processes {
		outputs = append(outputs, string(testsupport.RequireValue(os.ReadFile(process.LogPath))))
	}
	for _, output := range outputs {
		if strings.Contains(output, secret) {
			t.Errorf("the secret appears in: %.2000s", output)
		}
	}
}

func TestPruneKeepsTheLatestSnapshotAndThoseOfRollouts(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	completed := c.getRollout(c.completeChange("set: {mode: fast}"))
	unused := c.storeRecording(fleetConfig)
	c.storeRecording(fleetConfig)
	c.startRollout(c.rehearseChange("services: [web], set: {mode: fast}").ID)
	c.storeRecording(fleetConfig)
	for _, step := range []struct {
		arguments string
		expected  []string
	}{
		{"1d", nil}, {"1m --dry-run", []string{unused}}, {"1m", []string{unused}}, {"1m --ended-rollouts", []string{completed.Snapshot}},
	} {
		var pruned []string
		for _, stored := range clustertest.RunJSON[api.SnapshotList](t, c.Cluster, 0, strings.Fields("snapshot prune --older-than "+step.arguments)...).Snapshots {
			pruned = append(pruned, stored.ID)
		}
		testsupport.AssertEqual(t, "pruned with "+step.arguments, pruned, step.expected)
	}
	c.revertRollout(completed.ID)
}

func TestWebhookRepeatsMessagesUntilTheyAreDelivered(t *testing.T) {
	const secret = "shared"
	var mutex sync.Mutex
	events, attemptCount := map[string]string{}, 0
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		body, _ := io.ReadAll(r.Body)
		signature := hmac.New(sha256.New, []byte(secret))
		signature.Write(body)
		attemptCount++
		var message api.WebhookMessage
		if r.Header.Get(api.WebhookSignatureHeader) != fmt.Sprintf("sha256=%x", signature.Sum(nil)) || json.Unmarshal(body, &message) != nil {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		events[message.ID] = message.Event
	}))
	t.Cleanup(receiver.Close)
	c := startCluster(t, localcluster.Options{ExtraArguments: map[pki.Role][]string{pki.RoleServer: {"--webhook", receiver.URL}}}, "api")
	c.completeChange("set: {mode: fast}")
	c.runCommand("halt", "--all")

	// The receiver accepts the messages only once the server restarts with the secret.
	server := c.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	server.Argv = append([]string{"/usr/bin/env", "TWIN_WEBHOOK_SECRET=" + secret}, server.Argv...)
	testsupport.RequireNoError(t, server.Start())
	c.waitUntil("the receiver has every kind of event", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		isMissing := func(kind string) bool { return !slices.Contains(slices.Collect(maps.Values(events)), kind) }
		return attemptCount > len(events) && !slices.ContainsFunc(strings.Fields("rehearsal_finished approved started completed halted"), isMissing)
	})
}

func TestRolloutNamesAKeyThatHasBecomeOpaque(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	id := c.pushChange("set: {mode: fast}", fastPlan)
	c.storeRecording(strings.Replace(fleetConfig, "  mode: {inert: true}\n", "", 1))
	for _, host := range listHosts("api") {
		c.startAgent(host, "api")
	}
	c.waitUntil("the rollout names the key", func() bool {
		return strings.Contains(c.getRollout(id).WaitingFor, "no longer declares key mode")
	})
	testsupport.AssertEqual(t, "stage count", len(c.getRollout(id).Stages), 0)
	c.storeRecording(fleetConfig)
	c.waitForStatus(id, api.RolloutComplete)
}
