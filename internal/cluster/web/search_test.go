package web

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestFixesAndSuggestionsPassWhenRehearsedFromTheirPages(t *testing.T) {
	const fleetDirectory = "../../../examples/incidents/slack-2022"
	c := startConsole(t, fleetDirectory, localcluster.Options{ServerCount: 1})
	c.clickText("^Scan$")
	c.waitForText("main", "No scan is available")
	c.clickText("Scan the fleet")
	c.waitForText(".page-header .badge", "complete")
	finding := clustertest.RunJSON[api.Scan](t, c.cluster, 0, "scan").Findings[0]
	c.waitForText(".finding", finding.Scenario.Description)
	c.waitForText(".finding", finding.FixDescription)
	c.waitForCount("[aria-label^='1. '] .node", len(finding.Chain))
	c.checkAppearance("scan")
	c.clickText("Rehearse this change")
	c.waitForText(".page-header", "50 of 50 scenarios passed")

	failed := clustertest.RunJSON[api.Rehearsal](t, c.cluster, 1, "rehearse", filepath.Join(fleetDirectory, "change.yaml"))
	c.loadURL(c.cluster.WebURL + "/#/rehearsals/" + failed.ID)
	c.clickText("Find alternatives")
	c.waitForText("[aria-label='What to do']", "these pass every scenario")
	c.checkAppearance("suggestions")
	c.clickText("Rehearse this change")
	c.waitForText(".page-header", "50 of 50 scenarios passed")
}

func TestNumbersInAChangeKeepTheirDigits(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	const change = "{services: [catalog], set: {release: 1.10, tenant: 9007199254740993}}"
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(c.fleetDirectory, "changes", "digits.yaml"), []byte(change), 0o600))
	c.loadURL(c.cluster.WebURL + "/#/rehearsals/" + c.rehearseSample("digits", 0, "--detach", "--scenario=no-fault").ID + "/no-fault")
	c.waitForText(".page-header", "release = 1.10, tenant = 9007199254740993")
}

func TestAlternativeWithoutItsSecretKeysHasNoButton(t *testing.T) {
	const fleetDirectory = "../../../examples/incidents/slack-2022"
	c := startConsole(t, fleetDirectory, localcluster.Options{ServerCount: 1})
	change := testsupport.RequireValue(spec.LoadChange(filepath.Join(fleetDirectory, "change.yaml")))
	change.Edits = append(change.Edits, spec.ScopedEdit{Edit: spec.Edit{Set: spec.Settings{"db_password": "new-value"}}})
	path := filepath.Join(t.TempDir(), "change.json")
	testsupport.RequireNoError(t, os.WriteFile(path, testsupport.RequireValue(json.Marshal(&change)), 0o600))
	c.loadURL(c.cluster.WebURL + "/#/rehearsals/" + clustertest.RunJSON[api.Rehearsal](t, c.cluster, 1, "rehearse", path).ID)
	c.clickText("Find alternatives")
	c.waitForText(".suggestion h3", "db_password")
	c.waitForText(".suggestion", "Put the secret values back")
	c.waitForCount(".suggestion button", 0)
}
