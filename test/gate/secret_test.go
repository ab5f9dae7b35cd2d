package gate

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestControllerAgentGetsNoSecretOfTheHosts(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.startAgent("api-controllers", "api", "--controller")
	c.completeChange("set: {db_password: correct-horse, autoscaler.max_hosts: 20}")
	c.waitForValue("autoscaler.max_hosts", "20", "api-controllers")
	testsupport.AssertEqual(t, "db_password", c.readValue("api-controllers", "db_password"), "")
	c.waitUntil("no host is behind", func() bool { return c.getStatus().BehindCount == 0 })
}

// A rollout of the last release is in the same state, because its change has the value instead of a reference.
func TestRolloutContinuesAfterItsKeyBecomesSecret(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id := c.pushChange("set: {mode: fast}", "rollout: [{budget: 1, bake: 2s}]")
	c.runCommand("halt", "--all")
	c.storeRecording(strings.Replace(fleetConfig, "mode: {inert: true}", "mode: {inert: true, secret: true}", 1))
	c.runCommand("rollout", "resume", "--all")
	c.waitForStatus(id, api.RolloutComplete)
	c.waitForValue("mode", `"fast"`, listHosts("api")...)
}

func TestRehearsalOnAnOlderSnapshotSealsAKeyThatIsNowSecret(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	older := c.storeRecording(fleetConfig)
	c.storeRecording(strings.Replace(fleetConfig, "mode: {inert: true}", "mode: {inert: true, secret: true}", 1))
	path := c.writeFile("change.yaml", "{services: [api], set: {mode: hunter2}}")
	if output := c.runCommand("rehearse", path, "--snapshot", older, "--json"); strings.Contains(output, "hunter2") {
		t.Errorf("the rehearsal has the secret value: %s", output)
	}
}

func TestValueStaysSecretAfterARestoreLosesItsDeclaration(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	backup := c.Directory.Join("backup.zip")
	c.runCommand("backup", "create", backup)
	c.storeRecording(strings.Replace(fleetConfig, "mode: {inert: true}", "mode: {inert: true, secret: true}", 1))
	c.completeChange("set: {mode: hunter2, threads: 12}")
	c.restoreBackup(backup)
	c.waitUntil("the agents report the later values", func() bool { return c.getStatus().DriftCount == len(c.agents) })
	testsupport.AssertEqual(t, "drifted threads", *c.getStatus().Drift[0].Keys[1].Held, "12")
	for _, arguments := range [][]string{{"status"}, {"config", "show"}, {"config", "adopt", "api"}, {"config", "show"}, {"config", "export"}} {
		if output := c.runCommand(append(arguments, "--json")...); strings.Contains(output, "hunter2") {
			t.Errorf("twin %q shows the secret value", arguments)
		}
	}
}

func TestAnotherSubmitterCannotConfirmASecretByItsDigest(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	const change = "services: [api], set: {db_password: correct-horse}"
	digest := c.rehearseChange(change).Change
	testsupport.AssertEqual(t, "digest of the same submitter's change", c.rehearseChange(change).Change, digest)
	c.Client = c.Client.WithToken(strings.TrimSpace(c.runCommand("token", "create", "--name", "other", "--role", "proposer")))
	if c.rehearseChange(change).Change == digest {
		t.Error("two submitters get one digest for a secret value")
	}
}
