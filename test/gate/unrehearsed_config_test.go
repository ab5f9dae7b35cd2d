package gate

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

// startAgentsWithFile starts an agent for each of hosts, with content in a config file of the given name.
func (c *testCluster) startAgentsWithFile(name, content string, hosts ...string) {
	for _, host := range hosts {
		c.startAgent(host, "api", "--config-file", c.writeFile("hosts/"+host+"/"+name, content), "--reload-command", "true")
	}
	c.waitForAgents()
}

func (c *testCluster) readHostFile(host, name string) string {
	return string(testsupport.RequireValue(os.ReadFile(c.Directory.Join("hosts/" + host + "/" + name))))
}

// joinHost starts the agent of a new host of api whose image has content, and waits until the cluster has seen its values.
// The agent has reported them once it gets the committed value of marker, which content must lack.
func (c *testCluster) joinHost(host, content string) {
	c.writeHostConfig(host, content)
	c.startAgent(host, "api")
	c.waitForValue("marker", "1", host)
}

func TestRevertRemovesAKeyFromARenamedHostIfNoFileHadIt(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.storeRecording(strings.Replace(fleetConfig, "threads: 16", "threads: 16, mode: slow", 1))
	c.completeChange("set: {marker: 1}")
	first, second := c.completeChange("set: {mode: one}"), c.completeChange("set: {mode: two}")
	c.joinHost("api-renamed", `{"threads": 16, "mode": "two"}`)
	hosts := append(listHosts("api"), "api-renamed")
	c.revertRollout(second)
	c.waitForValue("mode", `"one"`, hosts...)
	c.revertRollout(first)
	for _, host := range hosts {
		testsupport.AssertEqual(t, "mode of "+host, c.readValue(host, "mode"), "")
	}
}

func TestRevertDoesNotSplitAnImageWithAnUnknownOldSecret(t *testing.T) {
	for _, hasEarlierPush := range []bool{false, true} {
		t.Run(fmt.Sprint("earlier push ", hasEarlierPush), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{})
			for _, host := range listHosts("api") {
				c.startAgentsWithFile("config.json", fmt.Sprintf(`{"mode": "old", "db_password": %q}`, host), host)
			}
			c.completeChange("set: {marker: 1}")
			if hasEarlierPush {
				c.completeChange("set: {mode: earlier}")
			}
			id := c.completeChange("set: {mode: new, db_password: shared}")
			c.joinHost("api-new", `{"mode": "new", "db_password": "shared"}`)
			c.revertRollout(id)
			testsupport.AssertEqual(t, "own password", c.readValue("api-0000", "db_password"), `"api-0000"`)
			// No old password is common to the hosts, so the new one loses both values in one write.
			c.waitForValue("db_password", "", "api-new")
			for _, loaded := range c.readReloads("api-new") {
				testsupport.AssertEqual(t, "the host has both values or neither", string(loaded.Config["mode"]) == `"new"`, loaded.Config["db_password"] != nil)
			}
		})
	}
}

func TestJoinUnderAHaltTakesBackNoPartOfALaterRollout(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	halted := c.completeChange("set: {mode: first}")
	c.runCommand("halt", halted)
	later, _ := c.pushCanary("set: {mode: second, threads: 8}")
	c.writeHostConfig("api-new", `{"mode": "second", "threads": 8}`)
	c.startAgent("api-new", "api")
	c.waitUntil("the new host counts as updated", func() bool { return c.getRollout(later).UpdatedHostCount == 2 })
	c.runCommand("rollout", "abort", later)
	c.runCommand("rollout", "resume", halted)
	c.waitUntil("the new host is current", func() bool { return c.getStatus().BehindCount == 0 })
	reloads, _ := os.ReadFile(c.Directory.Join("hosts/api-new/reloads")) // There may be none.
	for _, reload := range strings.Split(string(reloads), `{"time"`) {
		if strings.Contains(reload, "second") != strings.Contains(reload, `"threads": 8`) {
			t.Errorf("the new host has loaded half of rollout %s: %s", later, reload)
		}
	}
}

func TestStageIsRehearsedWithExactlyItsHosts(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	const sampleCount, departedHost = 720, "api-0003"
	recording := snapshottest.New(c, snapshottest.Fleet{
		ConfigYAML: fleetConfig, SparesPerZone: 1, End: c.recordingEnd.Add(time.Minute),
		Services: []snapshottest.Service{{Name: "api", HostCount: hostsPerService + 1, CPU: 0.2, GetMembership: func(slot int) (int, int) {
			return 0, sampleCount - 1 - slot/hostsPerService
		}}},
	})
	testsupport.RequireValue(c.Client.UploadSnapshot(c.Context(), recording))
	change := spec.NewChange(spec.ServiceSet{Names: []string{"api"}}, spec.Edit{Set: spec.Settings{"first_load": "5"}})
	var listedHosts []string
	for index, stage := range c.getRollout(c.completeChange("set: {first_load: 5}")).Stages {
		listedHosts = append(listedHosts, stage.Hosts...)
		rehearsed := testsupport.RequireValue(snapshot.OpenTopology(t.Context(), stage.Snapshot, c.Client.FetchChunk))
		for _, slot := range rehearsed.Services[0].Slots {
			_, hasValue := rehearsed.GetChangeEdit(change, "api", &slot.Host)
			testsupport.AssertEqual(t, fmt.Sprint("stage ", index, " is rehearsed with the value on ", slot.Name), hasValue, slices.Contains(listedHosts, slot.Name))
		}
	}
	testsupport.AssertEqual(t, "a stage lists the departed host", slices.Contains(listedHosts, departedHost), false)
}

func TestConcurrentStartsCannotPushBothFormsOfAnEscapedKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	fleet := snapshottest.Fleet{ConfigYAML: "{defaults: {cpu_cost: 1}, keys: {.cpu_cost: {inert: true}}}", End: c.recordingEnd.Add(time.Minute), Duration: 2 * time.Hour}
	for index := range 8 {
		fleet.Services = append(fleet.Services, snapshottest.Service{Name: fmt.Sprint("web", index), HostCount: 8, CPU: 0.2})
	}
	testsupport.RequireValue(c.Client.UploadSnapshot(c.Context(), snapshottest.New(c, fleet)))
	for _, service := range fleet.Services {
		var rehearsalIDs []string
		for _, edit := range []string{"set: {.cpu_cost: low}", "set: {cpu_cost: 0.9}"} {
			id := c.rehearseChange("services: ["+service.Name+"]", edit, "rollout: [{budget: 25%, bake: 10m}]").ID
			c.runCommand("rollout", "start", id, "--dry-run") // The start then has all its verdicts.
			rehearsalIDs = append(rehearsalIDs, id)
		}
		var starts sync.WaitGroup
		errs := make([]error, len(rehearsalIDs))
		for index, id := range rehearsalIDs {
			starts.Go(func() { _, errs[index] = c.Client.StartRollout(c.Context(), api.RolloutRequest{Rehearsal: id}) })
		}
		starts.Wait()
		if (errs[0] == nil) == (errs[1] == nil) || !strings.Contains(fmt.Sprint(errs), "one member of a config file") {
			t.Errorf("the starts on %s have the errors %v; expected one refusal", service.Name, errs)
		}
	}
}

func TestHostThatSkipsTheRemovalOfAPlaceholderKeepsTheQuotesOfTheOthers(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	const original = "mode: ${MODE}\n"
	hosts := listHosts("api")
	c.startAgentsWithFile("config.yaml", original, hosts...)
	c.completeChange("set: {mode: 1}")
	id := c.pushChange(`set: {mode: "${MODE}"}`, "rollout: [{budget: 1, bake: 1s}]")
	c.waitUntil("the rollout has ended", func() bool { return c.getRollout(id).Status.IsFinal() })
	// A host with the original file has skipped both pushes.
	c.startAgentsWithFile("config.yaml", original, "api-new")
	c.completeChange("set: {marker: 1}")
	c.waitUntil("the new host is current", func() bool { return strings.Contains(c.readHostFile("api-new", "config.yaml"), "marker") })
	for _, host := range hosts {
		testsupport.AssertEqual(t, "file of "+host, c.readHostFile(host, "config.yaml"), c.readHostFile("api-new", "config.yaml"))
	}
	if ended := c.getRollout(id); ended.Status != api.RolloutComplete && !strings.Contains(ended.Reason, "double quotes") {
		t.Errorf("the reason %q does not name the quotes", ended.Reason)
	}
}

func TestFilesWithCommentsAndEscapesArePushedAndReverted(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	const commented = "{\n  // Workers\n  \"threads\": 16, /* each host */\n  \"url\": \"http://a\"\n}\n"
	c.startAgentsWithFile("config.json", commented, "api-0000", "api-0001")
	c.startAgentsWithFile("config.yaml", "threads: 16\nurl: \"http:\\/\\/a\"\n", "api-0002")
	id := c.completeChange("set: {threads: 8}")
	testsupport.AssertEqual(t, "pushed JSON", c.readHostFile("api-0000", "config.json"), strings.Replace(commented, "16", "8", 1))
	testsupport.AssertEqual(t, "pushed YAML", c.readHostFile("api-0002", "config.yaml"), "threads: 8\nurl: \"http://a\"\n")
	c.revertRollout(id)
	testsupport.AssertEqual(t, "reverted JSON", c.readHostFile("api-0000", "config.json"), commented)
	testsupport.AssertEqual(t, "reverted YAML", c.readHostFile("api-0002", "config.yaml"), "threads: 16\nurl: \"http://a\"\n")
}

func TestNewHostGetsTheOldValueOfAMemberAfterTheRevertsOfItsRemovalAndItsPush(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	const original = `{"db": {"max": 5}}`
	c.startAgentsWithFile("config.json", original, listHosts("api")...)
	c.completeChange("set: {marker: 1}")
	push, removal := c.completeChange("set: {db.max: 7}"), c.completeChange("unset: [db]")
	images := map[string]string{"api-old": original, "api-own": `{"db": {"max": 6}}`, "api-pushed": `{"db": {"max": 7}}`, "api-removed": "{}"}
	for host, image := range images {
		c.joinHost(host, image)
	}
	c.revertRollout(removal)
	c.waitForValue("db", `{"max":7}`, slices.Collect(maps.Keys(images))...)
	c.revertRollout(push)
	// Nothing is inferred from an image.
	for _, host := range append(slices.Collect(maps.Keys(images)), "api-0000") {
		testsupport.AssertEqual(t, "db of "+host, c.readValue(host, "db"), `{"max":5}`)
	}
}

// Two hosts skip a halted rollout through a fix. The fix's revert is rehearsed without that rollout for the one that has got another revert.
func TestRevertOfAFixGivesARehearsedConfigToAHostThatMissedAnotherRevert(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	halted := c.completeChange("set: {mode: first}")
	other := c.completeChange("set: {threads: 8}")
	c.runCommand("halt", halted)
	const host = "api-new"
	c.startAgent(host, "api")
	c.startAgent("api-connected", "api")
	c.waitUntil("the new hosts are behind", func() bool { return c.getStatus().BehindCount == 2 })
	fix := c.completeChange("set: {mode: fixed}")
	c.waitForValue("threads", "8", host)
	c.agents[host].Stop()
	delete(c.agents, host)
	c.revertRollout(other)
	c.completeChange("set: {marker: 1}")
	c.runCommand("halt", "--all") // It stops the catch-up, and not the revert that follows it.
	c.startAgent(host, "api")
	c.waitForAgents()
	c.runCommand("rollout", "revert", fix)
	c.waitForValue("mode", `"first"`, listHosts("api")...)
	c.waitUntil("the revert has reached the host, or waits for it", func() bool {
		return c.readValue(host, "mode") == "" || c.getRollout(fix).Status.IsFinal() || strings.Contains(c.getRollout(fix).WaitingFor, host)
	})
	c.runCommand("rollout", "resume", halted)
	c.runCommand("rollout", "resume", "--all")
	c.waitForStatus(fix, api.RolloutReverted)
	c.waitForValue("threads", "16", host)
	c.waitForValue("mode", `"first"`, host)
	for _, reload := range c.readReloads(host) {
		if reload.Config["mode"] == nil && string(reload.Config["threads"]) == "8" {
			t.Errorf("%s has loaded the value of rollout %s without that of %s, which preceded it", host, other, halted)
		}
	}
}
