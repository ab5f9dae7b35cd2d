package gate

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

// completeDiff pushes the difference between two versions of api's file, as a pipeline does.
func (c *testCluster) completeDiff(oldContent, newContent string) string {
	c.Helper()
	change := c.runCommand("change", "diff", c.writeFile("old.yaml", oldContent), c.writeFile("new.yaml", newContent), "--service", "api")
	id := clustertest.RunJSON[api.Rehearsal](c, c.Cluster, 0, "rehearse", c.writeFile("change.yaml", change+fastPlan)).ID
	c.runCommand("approve", id, "--reason", "test")
	return c.waitForStatus(c.startRollout(id), api.RolloutComplete).ID
}

func TestEveryHostGetsTheOrderOfTheNewFile(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	versions := []string{
		"steps:\n  parse: 1\n  emit: 3\nthreads: 16\n",
		"jobs:\n  - \"name\": 1\n    \"host\": 2\nsteps:\n  parse: 1\n  lint: 4\n  check: 2\n  emit: 3\nthreads: 16\n",
		"jobs:\n  - \"name\": 1\n    \"host\": 2\nsteps:\n  parse: 1\n  lint: 4\n  check: 2\n  emit: 3\nthreads: 16\nzone: 5\n",
		"jobs:\n  - \"name\": 1\n    \"host\": 2\nsteps:\n  parse: 1\n  lint: 6\n  check: 7\n  emit: 3\nthreads: 16\nzone: 5\nmode: 8\n",
	}
	hosts := listHosts("api")
	c.startAgentsWithFile("config.yaml", versions[0], hosts...)
	assertFiles := func(expected string) {
		t.Helper()
		for _, host := range hosts {
			testsupport.AssertEqual(t, "file of "+host, c.readHostFile(host, "config.yaml"), expected)
		}
	}
	var ids []string
	for index, version := range versions[1:] {
		ids = append(ids, c.completeDiff(versions[index], version))
		assertFiles(version)
	}
	c.startAgentsWithFile("config.yaml", versions[0], "api-new")
	c.waitUntil("the new host has joined", func() bool { return c.readHostFile("api-new", "config.yaml") != versions[0] })
	hosts = append(hosts, "api-new")
	assertFiles(versions[3])
	for index := len(ids) - 1; index >= 0; index-- {
		c.revertRollout(ids[index])
		assertFiles(versions[index])
	}
}

func TestNoHostKeepsTheOldPositionOfANameThatReturns(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	const first, second, third = "lint: 1\nthreads: 16\n", "threads: 16\n", "threads: 16\nlint: 1\n"
	c.startAgentsWithFile("config.yaml", first, listHosts("api")...)
	removal := c.completeDiff(first, second)
	change := c.runCommand("change", "diff", c.writeFile("old.yaml", second), c.writeFile("new.yaml", third), "--service", "api")
	id := clustertest.RunJSON[api.Rehearsal](c, c.Cluster, 0, "rehearse", c.writeFile("change.yaml", change+fastPlan)).ID
	result := clustertest.RunCommand(t, c.Cluster, "rollout", "start", id)
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, "rollout "+removal+" removed key lint") {
		t.Errorf("the start gives %+v; expected a refusal that names the removal", result)
	}
	// The refusal is safe, but blocks a harmless change.
	knownbug.Expect(t, "catch-up-keeps-position-of-removed-name", result.ExitCode == 1, "the start is refused, however old the removal is")
}

func TestNewImageGetsTheRepairTimeoutOfAControllerNested(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.startAgentsWithFile("config.json", `{"repair": {"startup_timeout": "5m"}}`, listHosts("api")...)
	controller := "{executable: " + clustertest.BuildExecutable(t) + ", args: [controller, serve, repair], settings: {repair.startup_timeout: 5m}}"
	upgrade := c.writeFile("upgrade.yaml", "{services: all, controllers: {repair: "+controller+"}, "+fastPlan+"}")
	id := clustertest.RunJSON[api.Rehearsal](c, c.Cluster, 0, "rehearse", upgrade).ID
	c.runCommand("approve", id, "--reason", "test")
	c.waitForStatus(c.startRollout(id), api.RolloutComplete)
	c.completeChange("set: {repair.startup_timeout: 10m}")
	c.startAgentsWithFile("config.json", "{}", "api-new")
	c.waitUntil("the new host has joined", func() bool { return strings.Contains(c.readHostFile("api-new", "config.json"), "10m") })
	for _, host := range append(listHosts("api"), "api-new") {
		testsupport.AssertEqual(t, "repair of "+host, c.readValue(host, "repair"), `{"startup_timeout":"10m"}`)
	}
}

func TestNewImageGetsAnEarlierRepairTimeoutNestedAfterAnUpgrade(t *testing.T) {
	u := startVersion2Cluster(t)
	executable := testsupport.RequireValue(filepath.Abs(*releasedExecutable))
	u.writeFile("fleet/fleet.yaml", "defaults: {threads: 16}\ncontrollers: {repair: {executable: "+executable+", args: [controller, serve, repair], settings: {repair.startup_timeout: 5m}}}")
	testsupport.RequireNoError(t, u.runReleased("snapshot", "create", u.Directory.Join("fleet")))
	u.waitForStatus(u.pushToWeb("set: {repair.startup_timeout: 10m}", fastPlan), api.RolloutComplete)
	u.upgradeAll()
	u.startAgent("web-new", "web")
	u.waitUntil("the new host has joined", func() bool { return strings.Contains(u.readHostFile("web-new", "config.json"), "10m") })
	for _, host := range []string{u.hosts["web"][0], "web-new"} {
		testsupport.AssertEqual(t, "repair of "+host, u.readValue(host, "repair"), `{"startup_timeout":"10m"}`)
	}
}

func TestOrderRevealsNoNameWithinASecretValue(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	const oldContent = "api_tokens:\n  hunter9: 1\n"
	const newContent = "api_tokens:\n  added: 2\n  hunter9: 1\nusers:\n  - \"tokens\":\n      \"hunter2\":\n        \"b\": 1\n        \"a\": 2\n      \"hunter1\": 3\n"
	c.startAgentsWithFile("config.yaml", oldContent, listHosts("api")...)
	id := c.completeDiff(oldContent, newContent)
	testsupport.AssertEqual(t, "pushed file", c.readHostFile("api-0000", "config.yaml"), newContent)
	rehearsalID := c.getRollout(id).Rehearsal
	for _, path := range []string{"/v1/history", "/v1/rollouts/" + id, "/v1/rehearsals/" + rehearsalID, "/v1/rehearsals/" + rehearsalID + "/input"} {
		if document := c.getDocument(path); strings.Contains(document, "hunter") {
			t.Errorf("GET %s has a name within the secret value: %s", path, document)
		}
	}
	c.revertRollout(id)
	changePath := c.Directory.Join("change.yaml")
	repeated := clustertest.RunJSON[api.Rehearsal](c, c.Cluster, 0, "rehearse", changePath).ID
	c.runCommand("approve", repeated, "--reason", "test")
	c.runCommand("rollout", "start", repeated, "--change", changePath, "--dry-run")

	var input api.RehearsalInput
	testsupport.RequireNoError(t, json.Unmarshal([]byte(c.getDocument("/v1/rehearsals/"+rehearsalID+"/input")), &input))
	c.Client = c.Client.WithToken(strings.TrimSpace(c.runCommand("token", "create", "--name", "other", "--role", "proposer")))
	change := spec.NewChange(spec.ServiceSet{Names: []string{"web"}}, spec.Edit{Set: spec.Settings{"threads": "8"}})
	change.Order = input.Change.Order
	_, err := client.Call[api.Rehearsal](t.Context(), c.Client, http.MethodPost, "/v1/rehearsals", api.RehearsalRequest{Change: change})
	if !strings.Contains(fmt.Sprint(err), "only its submitter") {
		t.Errorf("the reuse of another submitter's order has the error %v", err)
	}
}

func TestLaterDeclarationHidesTheOrderOfAValue(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	failed := c.rehearseChange("services: [api], set: {mode: [{hunter2: 1, hunter1: 2}], first_load: 1000, second_load: 1000}, order: {/mode/0: [hunter2, hunter1]}")
	c.runCommand("suggest", failed.ID)
	c.declareModeSecret()
	for _, suffix := range []string{"/input", "/suggestions"} {
		if document := c.getDocument("/v1/rehearsals/" + failed.ID + suffix); strings.Contains(document, "hunter") {
			t.Errorf("%s has a name within the secret value: %s", suffix, document)
		}
	}
}

func TestPlaceholderHasTheSameQuotesOnAHostWithAnOlderImage(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	hosts := listHosts("api")
	// These images have the result of a push that replaced the unquoted placeholder, so no agent has saved its spelling.
	c.startAgentsWithFile("config.yaml", "mode: 1\n", hosts...)
	c.completeChange(`set: {mode: "${MODE}"}`)
	c.startAgentsWithFile("config.yaml", "mode: ${MODE}\n", "api-new")
	c.completeChange("set: {marker: 1}")
	c.waitUntil("the new host is current", func() bool { return strings.Contains(c.readHostFile("api-new", "config.yaml"), "marker") })
	testsupport.AssertEqual(t, "file of a staged host", c.readHostFile(hosts[0], "config.yaml"), "mode: \"${MODE}\"\nmarker: 1\n")
	testsupport.AssertEqual(t, "file of the new host", c.readHostFile("api-new", "config.yaml"), c.readHostFile(hosts[0], "config.yaml"))
}

func TestDiffNestsANewSectionWithABuiltInKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	const content = "threads: 16\nautoscaler:\n  max_hosts: 80\n"
	hosts := listHosts("api")
	c.startAgentsWithFile("config.yaml", "threads: 16\n", hosts...)
	c.completeDiff("threads: 16\n", content)
	testsupport.AssertEqual(t, "file", c.readHostFile(hosts[0], "config.yaml"), content)
}
