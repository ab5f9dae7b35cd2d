package gate

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/providertest"
)

const riskyChange = "services: [api], set: {mode: new}, accept: [{service: api, check: cost, up_to: 2}], " + fastPlan

// startProvider restarts the server with the client secret of a new identity provider, and adds that and the teams to the policy.
func (c *testCluster) startProvider(t *testing.T) providertest.Provider {
	provider := providertest.Start(t)
	server := c.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	server.Argv = append([]string{"/usr/bin/env", "TWIN_OIDC_CLIENT_SECRET=" + provider.ClientSecret}, server.Argv...)
	testsupport.RequireNoError(t, server.Start())
	c.applyPolicy(teamsPolicy + ", " + provider.FormatPolicy())
	return provider
}

// signIn runs `twin login` for a member of the team backend, and also returns its output.
func (c *testCluster) signIn(provider providertest.Provider, email string) (member, string) {
	person := member{c, []string{"XDG_CONFIG_HOME=" + c.TempDir()}}
	provider.QueueMember(email, "backend-engineers")
	login := person.newCommand("login")
	var output strings.Builder
	login.Stdout = &output
	lines := bufio.NewScanner(testsupport.RequireValue(login.StderrPipe()))
	testsupport.RequireNoError(c, login.Start())
	for lines.Scan() && !strings.HasPrefix(lines.Text(), "http") {
		c.Log(lines.Text())
	}
	response, err := http.Get(lines.Text())
	testsupport.RequireNoError(c, err)
	defer response.Body.Close()
	testsupport.RequireNoError(c, login.Wait())
	return person, output.String()
}

func TestAnApprovalEndsWithARevocationOrADemotionButNotALogout(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	provider := c.startProvider(t)
	ann, bob := c.newMember("ann", "--team", "backend"), c.newMember("bob", "--team", "backend")
	id := ann.rehearseFile(riskyChange)
	assertStart := func(expectedExitCode int) {
		t.Helper()
		ann.expectExit(expectedExitCode, "rollout", "start", id, "--dry-run")
	}
	bob.expectExit(0, "approve", id, "--reason", "with a token")
	assertStart(0)
	c.runCommand("token", "revoke", "bob")
	assertStart(1)
	assertContains(t, c.runCommand("rehearsal", "list"), "needs approval")

	eve, _ := c.signIn(provider, "eve@example.com")
	eve.expectExit(0, "approve", id, "--reason", "with a sign-in")
	eve.expectExit(0, "logout")
	assertStart(0)
	c.applyPolicy(strings.Replace(teamsPolicy, "backend-engineers", "others", 1) + ", " + provider.FormatPolicy())
	assertStart(1)
	c.applyPolicy(teamsPolicy)
	assertStart(1)
	c.applyPolicy(teamsPolicy + ", " + provider.FormatPolicy())
	assertStart(0)
	c.runCommand("token", "revoke", "eve@example.com")
	assertStart(1)
}

func TestAQueuedStartNeedsItsStarterAtItsTurn(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	provider := c.startProvider(t)
	ann, bob := c.newMember("ann", "--team", "backend"), c.newMember("bob", "--team", "backend")
	eve, _ := c.signIn(provider, "eve@example.com")
	// Without a relay, the holder of the locks cannot complete.
	relay := c.ListProcesses(pki.RoleRelay)[0]
	relay.Stop()
	c.waitForAgentCount(0)
	queueStart := func(starter member, mode string) string {
		return starter.readID("rollout", "start", starter.rehearseFile("services: [api], set: {mode: "+mode+"}, "+fastPlan), "--queue")
	}
	queueStart(ann, "first")
	revoked, demoted, last := queueStart(bob, "revoked"), queueStart(eve, "demoted"), queueStart(ann, "last")
	c.runCommand("token", "revoke", "bob")
	c.applyPolicy(strings.Replace(teamsPolicy, "backend-engineers", "others", 1) + ", " + provider.FormatPolicy())
	testsupport.RequireNoError(t, relay.Start())
	c.waitForStatus(last, api.RolloutComplete)
	assertContains(t, c.getRollout(revoked).Reason, "was revoked")
	assertContains(t, c.getRollout(demoted).Reason, "no longer")
}

func TestAQueuedStartWithoutItsStarterBlocksNoReplacement(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	provider := c.startProvider(t)
	ann, bob := c.newMember("ann", "--team", "backend"), c.newMember("bob", "--team", "backend")
	eve, _ := c.signIn(provider, "eve@example.com")
	relay := c.ListProcesses(pki.RoleRelay)[0]
	relay.Stop()
	c.waitForAgentCount(0)
	ann.readID("rollout", "start", ann.rehearseFile("services: [api], set: {mode: first}, "+fastPlan))
	id := ann.rehearseFile("services: [api], set: {mode: second}, " + fastPlan)
	revoked := bob.readID("rollout", "start", id, "--queue")
	c.runCommand("token", "revoke", "bob")
	assertContains(t, c.getRollout(revoked).Reason, "was revoked")
	demoted := eve.readID("rollout", "start", id, "--queue")
	assertContains(t, ann.expectExit(1, "rollout", "start", id, "--queue"), "already has rollout "+demoted)
	c.applyPolicy(strings.Replace(teamsPolicy, "backend-engineers", "others", 1) + ", " + provider.FormatPolicy())
	replacement := ann.readID("rollout", "start", id, "--queue")
	assertContains(t, c.getRollout(demoted).Reason, "no longer")
	testsupport.RequireNoError(t, relay.Start())
	c.waitForStatus(replacement, api.RolloutComplete)
}

func TestTheStateOfAnAdmissionCoversADriftedSecret(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {db_password: pushed, mode: first}")
	id, host := c.rehearseChange("services: [api], set: {mode: new}", fastPlan).ID, listHosts("api")[0]
	readState := func() string {
		return testsupport.RequireValue(client.Call[api.Admission](t.Context(), c.Client, http.MethodGet, "/v1/rehearsals/"+id+"/admission", nil)).State
	}
	c.writeHostConfig(host, `{"threads": 16, "mode": "first", "db_password": "shown"}`)
	c.waitForDriftCount(1)
	shown := readState()
	testsupport.AssertEqual(t, "state without an edit", readState(), shown)
	c.writeHostConfig(host, `{"threads": 16, "mode": "first", "db_password": "later"}`)
	c.waitUntil("the admission has another state", func() bool { return readState() != shown })
}

func TestNoFitLetsAProposerApproveTheChange(t *testing.T) {
	c, ann, bob, _ := startTeamsCluster(t)
	change := strings.Replace(riskyChange, "mode", "opaque_key", 1)
	first := ann.rehearseFile(change)
	c.applyPolicy(teamsPolicy + ", envelope: {cpu_cost: 1.07}")
	second := bob.rehearseFile(change)
	readDigest := func(id string) string { return testsupport.RequireValue(c.Client.GetRehearsal(t.Context(), id)).Change }
	testsupport.AssertEqual(t, "the fits are equal", readDigest(first) == readDigest(second), false)
	ann.expectExit(4, "approve", second, "--reason", "a later fit of my change")
	bob.expectExit(4, "approve", first, "--reason", "an earlier fit of my change")
}

func TestAnApprovalCoversNoLaterDriftOfOtherKeys(t *testing.T) {
	c, ann, _, fred := startTeamsCluster(t)
	c.waitForStatus(fred.readID("rollout", "start", fred.rehearseFile("services: [web], set: {mode: first}, "+fastPlan)), api.RolloutComplete)
	id := ann.rehearseFile("services: [api, web], set: {flag: new}, " + fastPlan)
	c.editHostManually("web-0000", "shown")
	fred.expectExit(0, "approve", id, "--reason", "as shown")
	ann.expectExit(0, "rollout", "start", id, "--dry-run")
	c.editHostManually("web-0000", "later")
	assertContains(t, ann.expectExit(1, "rollout", "start", id, "--dry-run"), "has drift")
}
