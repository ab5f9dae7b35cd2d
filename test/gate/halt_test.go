package gate

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestHaltIDThatARevertOverrodeIsRefused(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id, _ := c.pushCanary("set: {mode: fast}")
	c.runCommand("halt", "--all", "--id", "incident")
	c.runCommand("rollout", "revert", id)
	_, err := c.Client.SendHalt(t.Context(), api.HaltRequest{ID: "incident", All: true})
	if !api.HasCode(err, api.CodeConflict) || !strings.Contains(err.Error(), id) {
		t.Errorf("error = %v; expected a conflict that names rollout %s", err, id)
	}
}

func TestHaltShowsItsReason(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id, _ := c.pushCanary("set: {mode: fast}")
	const expected = "errors in [2J zone 1"
	assertContains(t, c.runCommand("halt", id, "--reason", " errors\r\nin \x1b[2J zone 1\n"), expected)
	for _, arguments := range [][]string{{"history"}, {"status"}, {"rollout", "show", id}} {
		assertContains(t, c.runCommand(arguments...), expected)
	}
	halt := testsupport.RequireValue(c.Client.SendHalt(t.Context(), api.HaltRequest{All: true, Reason: strings.Repeat("é", 100_000)}))
	testsupport.AssertEqual(t, "a long reason", halt.Reason, strings.Repeat("é", 200))
}

func TestConfirmationsOfManyHaltsAreKept(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	for index := range 70 {
		testsupport.RequireValue(c.Client.SendHalt(t.Context(), api.HaltRequest{ID: fmt.Sprint("halt-", index), All: true}))
	}
	c.waitUntil("all hosts have confirmed all halts", func() bool {
		halts := testsupport.RequireValue(c.Client.ListHalts(t.Context())).Halts
		return !slices.ContainsFunc(halts, func(halt api.HaltProgress) bool { return halt.ConfirmedCount != hostsPerService })
	})
}

func TestHistoryOfARevertHasTheHaltThatItOverrode(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	id := c.completeChange("set: {mode: fast}")
	c.runCommand("halt", "--all", "--id", "outage")
	c.revertRollout(id)
	assertContains(t, c.runCommand("history", id, "--json"), `"outage"`)
}

func TestAUsersHaltIDHasNoSpecialMeaning(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	clustertest.RunJSON[api.ErrorDocument](t, c.Cluster, api.CodeInvalidInput.ExitCode(), "halt", "--all", "--id", "restore-0123456789abcdef")
	c.runCommand("halt", "--all", "--id", "restore-db")
	c.waitForStatus(c.startRollout(c.rehearseChange("services: [api], set: {mode: fast}", fastPlan).ID, "--incident", "db is down"), api.RolloutComplete)
}
