package gate

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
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

// declareModeSecret stores a recording in which the key mode is secret, and waits until the server has loaded it.
func (c *testCluster) declareModeSecret() {
	c.storeRecording(strings.Replace(fleetConfig, "mode: {inert: true}", "mode: {inert: true, secret: true}", 1))
	c.runCommand("config", "show")
}

func (c *testCluster) getDocument(path string) string {
	c.Helper()
	return string(testsupport.RequireValue(client.Call[json.RawMessage](c.Context(), c.Client, http.MethodGet, path, nil)))
}

func TestLaterDeclarationHidesAValueInEarlierAnswers(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	rolloutID := c.completeChange("set: {mode: hunter1, threads: 12}")
	failed := c.rehearseChange("services: [api], set: {mode: hunter2, first_load: 1000, second_load: 1000}, previous: {api: {label: a}}")
	if output := c.runCommand("suggest", failed.ID); !strings.Contains(output, "hunter2") {
		t.Fatalf("no suggestion has the value before the declaration: %s", output)
	}
	c.declareModeSecret()
	paths := []string{"/v1/history", "/v1/rollouts/" + rolloutID, "/v1/services/api", "/v1/config", "/v1/rehearsals/" + failed.ID + "/suggestions"}
	for _, listed := range testsupport.RequireValue(client.Call[api.RehearsalList](t.Context(), c.Client, http.MethodGet, "/v1/rehearsals", nil)).Rehearsals {
		for _, suffix := range []string{"", "/input", "/summary", "/admission"} {
			paths = append(paths, "/v1/rehearsals/"+listed.ID+suffix)
		}
	}
	for _, path := range paths {
		if document := c.getDocument(path); strings.Contains(document, "hunter") {
			t.Errorf("GET %s has the secret value: %s", path, document)
		}
	}
	redacted := testsupport.RequireValue(c.Client.WaitForRehearsal(t.Context(), failed.ID, nil))
	for index, edit := range failed.Edits {
		if edit.Key == "mode" {
			edit.Old, edit.New = spec.RedactedValue, spec.RedactedValue
		}
		failed.Edits[index], failed.Verdicts[0].Assessment.Edits[index] = edit, edit
	}
	testsupport.AssertEqual(t, "assessment", redacted.Assessment, failed.Assessment)
	testsupport.AssertEqual(t, "verdicts", redacted.Verdicts, failed.Verdicts)
	c.runCommand("replay", failed.ID, "--scenario", "steady-state")
}

// The same holds for a rollout of a release that stored secret values in the change.
func TestStageRehearsalsGetAReferenceAfterTheKeyBecomesSecret(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	// No stage starts without agents, so all of them are rehearsed after the declaration.
	id := c.pushChange("set: {mode: hunter2}", fastPlan)
	c.declareModeSecret()
	for _, host := range listHosts("api") {
		c.startAgent(host, "api")
	}
	c.waitForValue("mode", `"hunter2"`, listHosts("api")...)
	rehearsalID := c.getRollout(id).Rehearsal
	newest := testsupport.RequireValue(client.Call[api.RehearsalList](t.Context(), c.Client, http.MethodGet, "/v1/rehearsals", nil)).Rehearsals[0]
	// Answers show a stored value as a placeholder, and only a stored reference as a reference.
	if input := c.getDocument("/v1/rehearsals/" + newest.ID + "/input"); newest.ID == rehearsalID || !strings.Contains(input, `"secret:`) {
		t.Errorf("the workers got a change without a reference: %s", input)
	}
}

func TestLaterDeclarationHidesAValueInEarlierSnapshots(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {db_password: correct-horse, threads: 12}")
	withoutValue := c.rehearseChange("services: [api], set: {threads: 13}").Snapshot
	c.completeChange("set: {mode: hunter1}")
	withPush := c.rehearseChange("services: [api], set: {threads: 13}").Snapshot
	withDefault := c.storeRecording(strings.Replace(fleetConfig, "threads: 16", "threads: 16, mode: hunter2", 1))
	c.declareModeSecret()
	redacted := c.rehearseChange("services: [api], set: {threads: 13}").Snapshot
	for _, role := range []api.Role{api.RoleViewer, api.RoleProposer, api.RoleOperator} {
		reader := c.Client.WithToken(strings.TrimSpace(c.runCommand("token", "create", "--name", "reader", "--role", string(role))))
		for id, hasValue := range map[string]bool{withoutValue: false, withPush: true, withDefault: true, redacted: false} {
			_, err := snapshot.Open(t.Context(), id, reader.FetchChunk)
			if !hasValue || role == api.RoleOperator {
				testsupport.RequireNoError(t, err)
			} else if !api.HasCode(err, api.CodeForbidden) {
				t.Errorf("a %s downloads snapshot %s with the error %v; expected %s", role, id, err, api.CodeForbidden)
			}
		}
	}
}

func TestSecretDefaultOfAControllerSettingIsRedacted(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	declareController := func(token string) string {
		return "controllers: {autoscaler: {executable: ./scaler, args: [controller, serve, autoscaler], settings: {autoscaler.api_token: " + token + ", autoscaler.token_rate: 4711}}}\n"
	}
	c.runCommand("fleet", "generate", "--hosts", "20", "--services", "2", "--out", c.Directory.Join("generated"))
	testsupport.RequireNoError(t, os.WriteFile(c.Directory.Join("generated/scaler"), testsupport.RequireValue(os.ReadFile(clustertest.BuildExecutable(t))), 0o700))
	c.writeFile("generated/fleet.yaml", declareController("hunter1"))
	c.runCommand("snapshot", "create", c.Directory.Join("generated"))
	path := c.writeFile("generated/upgrade.yaml", "services: all\n"+declareController("hunter2"))
	upgrade := clustertest.RunJSON[api.Rehearsal](t, c.Cluster, 0, "rehearse", path)
	topology := testsupport.RequireValue(snapshot.OpenTopology(t.Context(), upgrade.Snapshot, c.Client.FetchChunk))
	documents := []string{fmt.Sprint(topology.Config.Controllers), c.runCommand("config", "export"), c.getDocument("/v1/rehearsals/" + upgrade.ID + "/input")}
	c.runCommand("approve", upgrade.ID, "--reason", "test")
	rolloutID := c.waitForStatus(c.startRollout(upgrade.ID, "--change", path), api.RolloutComplete).ID
	derivedID := c.rehearseChange("services: all, set: {mode: fast}").Snapshot
	for _, document := range append(documents, c.runCommand("config", "export"), c.getDocument("/v1/chunks/"+derivedID)) {
		if strings.Contains(document, "hunter") || !strings.Contains(document, "4711") {
			t.Errorf("expected the default of token_rate, and not that of api_token: %.300s", document)
		}
	}
	c.runCommand("replay", upgrade.ID)
	c.runCommand("rollout", "revert", rolloutID)
	c.waitForStatus(rolloutID, api.RolloutReverted)
}

func TestNewHostGetsItsSecretWithTheFirstReload(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {db_password: correct-horse, mode: fast}")
	c.startAgent("api-new", "api")
	c.waitUntil("the new host reloads", func() bool { return len(c.readReloads("api-new")) > 0 })
	testsupport.AssertEqual(t, "db_password", string(c.readReloads("api-new")[0].Config["db_password"]), `"correct-horse"`)
}

func TestAnotherProposerCanNeitherGuessNorReuseASecret(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	writeChange := func(service string, value any) string {
		return c.writeFile("change.yaml", fmt.Sprintf("{services: [%s], set: {db_password: %q}}", service, value))
	}
	config := testsupport.RequireValue(client.LoadConfig(c.ClientConfigPath))
	tokens := map[string]string{"operator": config.Token}
	for _, name := range []string{"owner", "other"} {
		tokens[name] = strings.TrimSpace(c.runCommand("token", "create", "--name", name, "--role", "proposer"))
	}
	selectCaller := func(name string) {
		config.Token = tokens[name]
		testsupport.RequireNoError(t, config.Save(c.ClientConfigPath))
	}
	selectCaller("owner")
	id := clustertest.RunJSON[api.Rehearsal](t, c.Cluster, 0, "rehearse", writeChange("api", "hunter1")).ID
	input := testsupport.RequireValue(c.Client.GetRehearsalInput(t.Context(), id))
	reference := input.Change.GetEdit("api", "").Set["db_password"]
	c.storeRecording(fleetConfig) // A start now rehearses the change again.
	for name, expected := range map[string][]int{"owner": {0, 1, 0, 0}, "operator": {0, 1, 0, 0}, "other": {4, 4, 0, 4}} {
		selectCaller(name)
		testsupport.AssertEqual(t, "exit codes of "+name, []int{
			clustertest.RunCommand(t, c.Cluster, "rollout", "start", id, "--dry-run", "--change", writeChange("api", "hunter1")).ExitCode,
			clustertest.RunCommand(t, c.Cluster, "rollout", "start", id, "--dry-run", "--change", writeChange("api", "hunter2")).ExitCode,
			clustertest.RunCommand(t, c.Cluster, "rollout", "start", id, "--dry-run").ExitCode,
			clustertest.RunCommand(t, c.Cluster, "rehearse", writeChange("web", reference)).ExitCode,
		}, expected)
	}
}
