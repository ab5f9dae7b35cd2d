package gate

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// restoredHistory is a random history of service api, which team backend owns.
type restoredHistory struct {
	*testCluster
	random *rand.Rand
	owner  member
	// sequence makes each value and each name unique.
	sequence int
}

// runOperations runs each kind of operation once, in random order. It leaves out the last omittedCount.
func (h *restoredHistory) runOperations(omittedCount int) {
	pushValue := func(key string) string {
		return h.waitForStatus(h.owner.readID("rollout", "start", h.rehearseApproved(fmt.Sprintf("set: {%s: v%d}", key, h.sequence))), api.RolloutComplete).ID
	}
	operations := []func(){
		func() { pushValue("mode") },
		func() { h.revertRollout(pushValue("mode")) },
		// An opaque key gets a fitted envelope.
		func() { pushValue("image") },
		func() { h.admitCPULimit(1000 + h.sequence) },
		func() { h.storeRecording(fleetConfig) },
		h.enrollHost,
		func() {
			host := h.selectHost()
			h.agents[host].Stop()
			delete(h.agents, host)
			h.enrollHost()
		},
	}
	for _, index := range h.random.Perm(len(operations))[omittedCount:] {
		h.sequence++
		operations[index]()
	}
}

// addOutcome completes a version between two recordings, of which the later one ends a minute ahead.
func (h *restoredHistory) addOutcome() {
	loads := map[string][2]float64{"api": {0.3, 100}, "web": {0.3, 100}}
	h.storeLoadedRecording(time.Now().Add(-10*time.Minute), loads)
	id := h.completeChange("set: {version: v2}")
	h.storeLoadedRecording(time.Now().Add(time.Minute), loads)
	h.waitUntil("the rollout has an outcome", func() bool {
		return clustertest.RunJSON[api.Outcome](h, h.Cluster, 0, "outcomes", id).Status != api.OutcomePending
	})
}

func (h *restoredHistory) rehearseApproved(edit string) string {
	id := h.rehearseChange("services: [api]", edit, "rollout: [{budget: 1, bake: 0s}]").ID
	h.runCommand("approve", id, "--reason", "test")
	return id
}

// selectHost spares the first host, which is the canary.
func (h *restoredHistory) selectHost() string {
	hosts := slices.Sorted(maps.Keys(h.agents))[1:]
	return hosts[h.random.IntN(len(hosts))]
}

func (h *restoredHistory) enrollHost() {
	host := fmt.Sprint("api-new-", h.sequence)
	token := testsupport.RequireValue(h.owner.newCommand("certificate", "token", "--service", "api").Output())
	h.startAgent(host, "api", h.prepareMachine(string(token))...)
	h.waitForAgents()
	h.waitUntil("the new host has the committed config", func() bool { return h.readValue(host, "mode") != "" })
}

func (h *restoredHistory) readFiles() map[string]any {
	files := map[string]any{}
	for host := range h.agents {
		var values any
		testsupport.RequireNoError(h, json.Unmarshal([]byte(h.readHostFile(host, "config.json")), &values))
		files[host] = values
	}
	return files
}

// readRecords returns the documents that neither the hosts nor a halt change, by path.
func (h *restoredHistory) readRecords() map[string]any {
	paths := []string{"/v1/policy", "/v1/snapshots"}
	for _, listed := range testsupport.RequireValue(h.Client.ListRehearsals(h.Context(), "pipeline", 1000)).Rehearsals {
		paths = append(paths, "/v1/rehearsals/"+listed.ID, "/v1/rehearsals/"+listed.ID+"/input")
	}
	records := map[string]any{}
	for _, path := range paths {
		records[path] = testsupport.RequireValue(client.Call[any](h.Context(), h.Client, http.MethodGet, path, nil))
	}
	for _, listed := range testsupport.RequireValue(h.Client.ListRollouts(h.Context())).Rollouts {
		if listed.Status == api.RolloutComplete {
			outcome := testsupport.RequireValue(client.Call[map[string]any](h.Context(), h.Client, http.MethodGet, "/v1/outcomes/"+listed.ID, nil))
			records["outcome of "+listed.ID] = outcome
		}
		records["rollout "+listed.ID] = h.getDocumentFields("/v1/rollouts/"+listed.ID, "edits", "narrowed", "started_by", "rehearsal")
	}
	return records
}

func (h *restoredHistory) getDocumentFields(path string, names ...string) map[string]any {
	document := testsupport.RequireValue(client.Call[map[string]any](h.Context(), h.Client, http.MethodGet, path, nil))
	maps.DeleteFunc(document, func(name string, _ any) bool { return !slices.Contains(names, name) })
	return document
}

func TestRestoreOfARandomHistoryKeepsItsRecordsAndChangesNoFile(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(*seedCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{}, "api")
			c.applyPolicy(teamsPolicy)
			// With teams, nobody approves their own change.
			c.Client = c.Client.WithToken(strings.TrimSpace(c.runCommand("token", "create", "--name", "pipeline", "--role", "operator")))
			h := &restoredHistory{testCluster: c, random: rand.New(rand.NewPCG(seed, 3)), owner: c.newMember("ann", "--team", "backend")}
			stranger, leaver := c.newMember("bob", "--team", "frontend"), c.newMember("cat", "--team", "backend")
			c.completeChange("set: {mode: first}")
			h.runOperations(0)
			h.addOutcome()
			halted := c.pushHaltedCanary("set: {level: first}")
			queued := clustertest.RunJSON[api.Rollout](c, c.Cluster, 0, "rollout", "start", h.rehearseApproved("set: {level: second}"), "--queue").ID
			backup, records := c.Directory.Join("backup.zip"), h.readRecords()
			c.runCommand("backup", "create", backup)

			h.runOperations(2)
			c.runCommand("token", "revoke", "cat")
			edited := h.selectHost()
			c.writeHostConfig(edited, `{"threads": 16, "local": true, "mode": "edited"}`)
			c.waitUntil("a relay has stored the revocation", func() bool { return len(c.readArchive().TokenIDs) > 0 })
			files := h.readFiles()
			c.restoreBackup(backup)
			c.restartRelays()
			c.waitForAgents()
			restored := h.readRecords()
			for name, expected := range records {
				testsupport.AssertEqual(t, "missing in "+name, findMissingValue(expected, restored[name]), "")
			}
			leaver.expectExit(4, "history")
			stranger.expectExit(4, "rollout", "abort", halted)
			c.waitUntil("all agents have confirmed the restore's halt", func() bool {
				return !slices.ContainsFunc(c.getStatus().Halts, func(halt api.HaltProgress) bool { return halt.All && halt.ConfirmedCount < len(c.agents) })
			})
			c.runCommand("rollout", "resume", "--all")
			testsupport.AssertEqual(t, "phase of the queued start", c.getRollout(queued).Phase, api.PhaseQueued)
			h.owner.expectExit(0, "rollout", "abort", queued)
			h.owner.expectExit(0, "rollout", "abort", halted)
			// A start needs a report of every host, and is refused for the drift of one that has reported after the adoption.
			var last api.Rollout
			c.waitUntil("a rollout starts", func() bool {
				c.runCommand("config", "adopt", "api")
				result := clustertest.RunCommand(c, c.Cluster, "rollout", "start", c.rehearseChange("services: [api], set: {db_password: last}", fastPlan).ID, "--json")
				return result.ExitCode == 0 && json.Unmarshal([]byte(result.Stdout), &last) == nil
			})
			c.revertRollout(c.waitForStatus(last.ID, api.RolloutComplete).ID)
			for host, content := range h.readFiles() {
				testsupport.AssertEqual(t, "file of "+host, content, files[host])
			}
			testsupport.AssertEqual(t, "drifted hosts", c.getStatus().DriftCount, 0)
		})
	}
}
