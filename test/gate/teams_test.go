package gate

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

const teamsPolicy = ", teams: {backend: {services: [api], groups: [backend-engineers]}, frontend: {services: ['w*']}}, urgent: [frontend]"

// member runs the CLI with a token, or without one with its own sign-in.
type member struct {
	*testCluster
	environment []string
}

func (c *testCluster) newMember(name string, flags ...string) member {
	token := strings.TrimSpace(c.runCommand(append([]string{"token", "create", "--name", name}, flags...)...))
	return member{c, []string{"TWIN_TOKEN=" + token}}
}

func (m member) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(m.Context(), clustertest.BuildExecutable(m), arguments...)
	command.Env = append(append(os.Environ(), "TWIN_CONFIG="+m.ClientConfigPath), m.environment...)
	return command
}

// expectExit returns the command's standard output and error.
func (m member) expectExit(expectedExitCode int, arguments ...string) string {
	m.Helper()
	command := m.newCommand(arguments...)
	output, _ := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedExitCode {
		m.Fatalf("twin %q: exit code %d; expected %d\n%s", arguments, command.ProcessState.ExitCode(), expectedExitCode, output)
	}
	return string(output)
}

func (m member) readID(arguments ...string) string {
	m.Helper()
	output, err := m.newCommand(append(arguments, "--json")...).Output()
	var document struct{ ID string }
	if err != nil || json.Unmarshal(output, &document) != nil {
		m.Fatalf("twin %q: %v\n%s", arguments, err, output)
	}
	return document.ID
}

func (m member) rehearseFile(fields string) string {
	m.Helper()
	return m.readID("rehearse", m.writeFile("change.yaml", "{"+fields+"}"))
}

func (m member) assertWaiting(expectedIDs ...string) {
	m.Helper()
	var list api.PendingApprovalList
	testsupport.RequireNoError(m, json.Unmarshal([]byte(m.expectExit(0, "approval", "list", "--json")), &list))
	var ids []string
	for _, pending := range list.Approvals {
		ids = append(ids, pending.Rehearsal.ID)
	}
	testsupport.AssertEqual(m, "the changes that wait", ids, expectedIDs)
}

func assertContains(t testing.TB, text string, expectedParts ...string) {
	t.Helper()
	for _, part := range expectedParts {
		if !strings.Contains(text, part) {
			t.Errorf("the output lacks %q:\n%s", part, text)
		}
	}
}

func TestATeamDecidesOnItsOwnServicesOnly(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.applyPolicy(teamsPolicy)
	ann, bob := c.newMember("ann", "--team", "backend"), c.newMember("bob", "--team", "frontend")
	id := ann.rehearseFile("services: [api], set: {mode: fast}, " + canaryPlan)
	ann.expectExit(4, "rehearse", c.Directory.Join("change.yaml"), "--priority", "urgent")
	bob.expectExit(0, "rehearse", c.Directory.Join("change.yaml"), "--priority", "urgent")
	assertContains(t, bob.expectExit(4, "rollout", "start", id), "the owners of api are: backend")
	rollout := ann.readID("rollout", "start", id)
	bob.expectExit(0, "halt", rollout)
	for _, action := range []string{"resume", "abort", "revert"} {
		bob.expectExit(4, "rollout", action, rollout)
	}
	bob.expectExit(0, "halt", "--all")
	ann.expectExit(0, "rollout", "resume", rollout)
	ann.expectExit(4, "rollout", "resume", "--all")
	testsupport.AssertEqual(t, "status under the fleet-wide halt", c.getRollout(rollout).Status, api.RolloutHalted)
	c.runCommand("rollout", "resume", "--all")
	ann.expectExit(0, "rollout", "revert", rollout)
	c.waitForStatus(rollout, api.RolloutReverted)
	ann.expectExit(4, "rollout", "start", ann.rehearseFile("services: all, set: {mode: fast}, "+fastPlan))
	c.runCommand("token", "revoke", "bob")
	assertContains(t, c.runCommand("history"), `teams.backend.services (none) -> [\"api\"]`, "token_created", `\"ann\" with the role proposer in the teams backend`, "token_revoked")
}

func TestAChangeNeedsEachTeamThatItConcerns(t *testing.T) {
	var mutex sync.Mutex
	var awaitedTeams []string
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var message api.WebhookMessage
		if json.NewDecoder(r.Body).Decode(&message) == nil && message.Event == api.EventApprovalNeeded {
			awaitedTeams = append(awaitedTeams, message.Approval.Rehearsal.ID+" "+strings.Join(message.Approval.AwaitedTeams, " "))
		}
	}))
	t.Cleanup(receiver.Close)
	c := startCluster(t, localcluster.Options{ExtraArguments: map[pki.Role][]string{pki.RoleServer: {"--webhook", receiver.URL}}}, "api", "web")
	c.applyPolicy(teamsPolicy)
	ann, abe, bob := c.newMember("ann", "--team", "backend"), c.newMember("abe", "--team", "backend"), c.newMember("bob", "--team", "frontend")

	shared := ann.rehearseFile("services: [api, web], set: {mode: fast}, " + fastPlan)
	assertContains(t, ann.expectExit(0, "rehearsal", "show", shared), "Waits for: frontend")
	ann.expectExit(4, "rollout", "start", shared)
	abe.assertWaiting()
	bob.assertWaiting(shared)
	bob.expectExit(0, "approve", shared, "--reason", "agreed")
	bob.assertWaiting()
	rollout := ann.readID("rollout", "start", shared)
	c.waitForStatus(rollout, api.RolloutComplete)
	bob.assertWaiting()
	ann.expectExit(4, "rollout", "revert", rollout)
	c.revertRollout(rollout)
	bob.assertWaiting()
	ann.expectExit(4, "rollout", "start", shared)
	bob.assertWaiting(ann.rehearseFile("services: [api, web], set: {mode: fast}, " + fastPlan))

	const harm = "services: [api], set: {threads: 8}, accept: [{service: web, check: failed_requests, up_to: 0.01}, {service: api, check: churn, up_to: 5}], "
	harmful := ann.rehearseFile(harm + fastPlan)
	ann.expectExit(4, "approve", harmful, "--reason", "mine")
	assertContains(t, abe.expectExit(0, "approve", harmful, "--reason", "for api"), "still needs the approval of: frontend")
	ann.expectExit(1, "rollout", "start", harmful)
	bob.expectExit(0, "approve", harmful, "--reason", "for web")
	bob.expectExit(4, "rollout", "start", harmful)
	c.waitForStatus(ann.readID("rollout", "start", harmful), api.RolloutComplete)
	c.waitUntil("the webhook has announced both", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Contains(awaitedTeams, shared+" frontend") && slices.Contains(awaitedTeams, harmful+" backend frontend")
	})
}

func TestNobodyApprovesTheirOwnChange(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.applyPolicy(teamsPolicy)
	ann, pipeline := c.newMember("ann", "--team", "backend"), c.newMember("pipeline", "--team", "backend")
	olga := c.newMember("olga", "--role", "operator")
	const change = "services: [api], set: {mode: fast}, accept: [{service: api, check: churn, up_to: 5}], " + fastPlan
	own := olga.rehearseFile(change)
	olga.expectExit(4, "approve", own, "--reason", "mine")
	ann.expectExit(4, "approve", pipeline.rehearseFile("author: Ann, "+change), "--reason", "mine")
	authored := pipeline.rehearseFile("author: ann, pull_request: 'https://git.example/7', " + change)
	ann.expectExit(4, "approve", authored, "--reason", "mine")
	olga.assertWaiting()
	olga.expectExit(4, "approve", authored, "--reason", "the same change")
	olga.expectExit(1, "rollout", "start", own)
	abe := c.newMember("abe", "--team", "backend")
	assertContains(t, abe.expectExit(0, "approval", "list"), "by ann", "https://git.example/7")
	abe.expectExit(0, "approve", authored, "--reason", "a colleague's change")
	pipeline.expectExit(0, "rollout", "start", authored)
}

func TestTheRehearsalOfAStageIsNeitherApprovedNorStarted(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.applyPolicy(teamsPolicy)
	ann, abe := c.newMember("ann", "--team", "backend"), c.newMember("abe", "--team", "backend")
	own := ann.rehearseFile("services: [api], set: {mode: fast}, accept: [{service: api, check: churn, up_to: 5}], " + canaryPlan)
	abe.expectExit(0, "approve", own, "--reason", "once")
	rollout := ann.readID("rollout", "start", own)
	c.waitUntil("the first stage has started", func() bool { return len(c.getRollout(rollout).Stages) > 0 })
	c.revertRollout(rollout)

	stage := testsupport.RequireValue(c.Client.ListRehearsals(t.Context(), "the gate", 0)).Rehearsals[0]
	testsupport.AssertEqual(t, "needs_approval of the stage's rehearsal", stage.NeedsApproval, false)
	assertContains(t, ann.expectExit(1, "approve", stage.ID, "--reason", "mine"), "is a step of a rollout")
	assertContains(t, ann.expectExit(1, "rollout", "start", stage.ID), "is a step of a rollout")
	ann.expectExit(1, "rollout", "start", own)
}

func TestAStartDoesNotSupersedeAForeignRolloutThatBeganDuringItsRehearsal(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api", "web")
	c.applyPolicy(teamsPolicy)
	ann, worker := c.newMember("ann", "--team", "backend"), c.ListProcesses(pki.RoleWorker)[0]
	own := ann.rehearseFile("services: [api], set: {mode: slow}, " + canaryPlan)
	c.storeRecording(fleetConfig)
	shared := c.rehearseChange("services: [api, web], set: {mode: fast}", canaryPlan).ID
	c.runCommand("rollout", "start", "--dry-run", shared)

	worker.Kill()
	start := ann.newCommand("rollout", "start", own, "--supersede")
	testsupport.RequireNoError(t, start.Start())
	c.waitForQueuedRehearsal()
	foreign := c.startRollout(shared)
	testsupport.RequireNoError(t, worker.Start())
	_ = start.Wait()
	testsupport.AssertEqual(t, "exit code of the start", start.ProcessState.ExitCode(), 4)
	testsupport.AssertEqual(t, "status of the rollout to both teams' services", c.getRollout(foreign).Status, api.RolloutRunning)
}

func TestHistoryNamesWhoQueuedAStart(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	owner, _ := c.pushCanary("set: {mode: fast}")
	c.applyPolicy(teamsPolicy)
	ann := c.newMember("ann", "--team", "backend")
	id := ann.rehearseFile("services: [api], set: {mode: slow}, " + fastPlan)
	queued := ann.readID("rollout", "start", id, "--queue")
	c.runCommand("rollout", "abort", queued)

	events := clustertest.RunJSON[api.History](t, c.Cluster, 0, "history", queued).Events
	first := events[len(events)-1]
	testsupport.AssertEqual(t, "the first event", []string{first.Action, first.Actor, first.Rehearsal}, []string{"queued", "ann", id})
	assertContains(t, first.Detail, owner)
}

func TestLoginSignsTheCLIInUntilLogout(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	ann, output := c.signIn(c.startProvider(t), "ann@example.com")
	assertContains(t, output, "ann@example.com (proposer, backend)")

	ann.expectExit(4, "token", "list")
	rollout := ann.readID("rollout", "start", ann.rehearseFile(fmt.Sprint("services: [api], set: {mode: fast}, ", fastPlan)))
	testsupport.AssertEqual(t, "starter", c.getRollout(rollout).StartedBy, "ann@example.com")
	assertContains(t, c.runCommand("token", "list"), "ann@example.com")
	ann.expectExit(0, "logout")
	testsupport.AssertEqual(t, "the sign-in is listed", strings.Contains(ann.expectExit(0, "token", "list"), "ann@example.com"), false)
}
