package gate

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

const secretMappingConfig = fleetConfig + "  roles: {inert: true, secret: true}\n  roles.public: {inert: true}\n"

func TestNoDocumentShowsANameWithinASecretMapping(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.storeRecording(secretMappingConfig)
	readDocuments := func(id string) (text string) {
		for _, arguments := range [][]string{
			{"rollout", "show", id}, {"rehearsal", "show", c.getRollout(id).Rehearsal}, {"config", "show", "api"}, {"status"}, {"history"},
		} {
			text += c.runCommand(arguments...)
		}
		if index := strings.Index(text, "CANARY"); index >= 0 {
			t.Errorf("a document has %q", text[max(0, index-80):index+10])
		}
		return text
	}
	assertContains(t, readDocuments(c.completeChange("set: {roles: {CANARY_pushed: admin, public: viewer}, db_password: x}")), "roles.(secret)", "roles.public")
	id := c.completeChange("unset: [roles]")
	c.revertRollout(id)
	c.writeHostConfig(listHosts("api")[0], `{"threads": 16, "roles": {"CANARY_edited": "admin"}, "db_password": {"CANARY_value": null}}`)
	c.waitForDriftCount(1)
	assertContains(t, readDocuments(id), "db_password.(secret)")
}

func TestNoHostProblemOrLockNamesAMemberOfASecretMapping(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.storeRecording(secretMappingConfig)
	id, host := c.pushCanary("set: {roles: {CANARY: admin}}")
	other := c.rehearseChange("services: [api], set: {roles: {CANARY: viewer}}", fastPlan).ID
	c.assertRefusal("owns key roles.(secret) of", "rollout", "start", other)
	c.writeHostConfig(host, `{"threads": 16, "roles": {"CANARY": "edited"}}`)
	c.waitUntil("the rollout shows the drift", func() bool { return strings.Contains(c.runCommand("rollout", "show", id), "has drifted") })
	assertContains(t, c.runCommand("rollout", "show", id), "key roles.(secret) has drifted")
}

func TestTheInputOfARehearsalHasNoNameWithinASecretMapping(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.storeRecording(secretMappingConfig)
	id := c.rehearseChange("services: [api], set: {roles: {CANARY: admin}}", fastPlan).ID
	viewer := c.Client.WithToken(strings.TrimSpace(c.runCommand("token", "create", "--name", "dashboard", "--role", "viewer")))
	input := testsupport.RequireValue(viewer.GetRehearsalInput(t.Context(), id))
	knownbug.Expect(t, "names-within-secret-mapping-are-shown", strings.Contains(strings.Join(input.Change.ListKeys(), " "), "CANARY"), "a viewer reads the name")
}

func TestTheLedgersFilesHaveNoSecretValue(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.rehearseChange("services: [api], set: {db_password: correct-horse}", fastPlan)
	server, hasValue := c.ListProcesses(pki.RoleServer)[0], false
	server.Kill()
	testsupport.RequireNoError(t, filepath.WalkDir(server.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			hasValue = hasValue || strings.Contains(string(testsupport.RequireValue(os.ReadFile(path))), "correct-horse")
		}
		return err
	}))
	knownbug.Expect(t, "ledger-reveals-secrets", hasValue, "a file of the ledger has the value as plain text")
}
