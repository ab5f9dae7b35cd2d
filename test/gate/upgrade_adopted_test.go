package gate

import (
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
)

func (u *rollingUpgrade) completeOnWeb(edit string, isApproved bool) string {
	id := u.rehearseChange("services: [web]", edit, "rollout: [{budget: 50%, bake: 0s}]").ID
	if isApproved {
		testsupport.RequireNoError(u, u.runReleased("approve", id, "--reason", "test"))
	}
	return u.waitForStatus(u.startRollout(id), api.RolloutComplete).ID
}

// editWebHost gives one host of web drift in a pushed key.
func (u *rollingUpgrade) editWebHost(index int, key, value string) {
	u.writeHostConfig(u.hosts["web"][index], `{"threads": 16, "`+key+`": "`+value+`"}`)
	u.waitForDriftCount(1)
}

// startWithAdoptedValue returns a cluster of a6dcb8e in which web has the value "first" of key, and its first host the adopted value "own".
func startWithAdoptedValue(t *testing.T, key string) *rollingUpgrade {
	u := startVersion2Cluster(t)
	u.completeOnWeb("set: {"+key+": first}", false)
	u.editWebHost(0, key, "own")
	testsupport.RequireNoError(t, u.runReleased("config", "adopt", "web"))
	return u
}

func TestRevertAfterAnUpgradeLosesNoAdoptedSecret(t *testing.T) {
	u := startWithAdoptedValue(t, "db_password")
	id := u.completeOnWeb("set: {db_password: second}", false)
	u.upgradeAll()
	u.assertRefusal("the ledger lacks the old values of db_password", "rollout", "revert", id)
}

func TestRevertAfterAnUpgradeLosesNoAdoptedValueThatLooksLikeDrift(t *testing.T) {
	u := startWithAdoptedValue(t, "mode")
	u.editWebHost(1, "mode", "drift")
	id := u.completeOnWeb("set: {mode: second}", true)
	u.upgradeAll()
	u.assertRefusal("the ledger lacks the old values of mode", "rollout", "revert", id)
}

func TestRevertAfterAnUpgradeLosesNoAdoptedValueOfADeletedSnapshot(t *testing.T) {
	u := startWithAdoptedValue(t, "mode")
	second, third := u.completeOnWeb("set: {mode: second}", false), u.completeOnWeb("set: {mode: third}", false)
	u.writeFile("fleet/fleet.yaml", "{defaults: {threads: 16}, keys: {threads: {inert: true}, mode: {inert: true}, other: {inert: true}}}")
	testsupport.RequireNoError(t, u.runReleased("snapshot", "create", u.Directory.Join("fleet")))
	testsupport.RequireNoError(t, u.runReleased("snapshot", "prune", "--older-than", "0s", "--ended-rollouts"))
	u.upgradeAll()
	u.revertRollout(third)
	u.assertRefusal("the ledger lacks the old values of mode", "rollout", "revert", second)
}
