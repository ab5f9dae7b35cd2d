package web

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/providertest"
)

func TestNeitherAScriptNorTheCookieAloneHasTheToken(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1})
	if stored := c.MustEval("() => JSON.stringify([{...localStorage}, {...sessionStorage}, document.cookie])").Str(); strings.Contains(stored, "twin_") {
		t.Errorf("a script reads %s", stored)
	}
	statuses := c.MustEval(`async () => {
		const key = localStorage.getItem("twin-cookie-key"), headers = { "Twin-Cookie-Key": key };
		const requests = [
			fetch("/v1/identity", { headers }),
			fetch("/v1/identity"),
			fetch("/v1/identity", { headers, credentials: "omit" }),
			fetch("/v1/identity", { headers: { Authorization: "Bearer " + key } }),
			fetch("/v1/sign-in-codes", { headers, method: "POST" }),
			fetch("/v1/tokens", { headers, method: "POST", body: '{"name": "script", "role": "operator"}' }),
			fetch("/v1/enrollment-tokens", { headers, method: "POST", body: '{"service": "catalog"}' }),
			fetch("/v1/policy", { headers, method: "PUT", body: "{}" }),
			fetch("/v1/snapshots", { headers, method: "POST", body: "{}" }),
			fetch("/v1/backup", { headers }),
		];
		return (await Promise.all(requests)).map(({ status }) => status).join(" ");
	}`).Str()
	testsupport.AssertEqual(t, "statuses", statuses, "200 401 401 401 403 403 403 403 403 403")
	c.clickText("Sign out")
	testsupport.WaitUntil(t, "the cookie is deleted", func() bool { return len(c.MustCookies()) == 0 })
}

func TestTwoTeamsWorkSideBySide(t *testing.T) {
	provider := providertest.Start(t)
	c := startConsoleWithAgents(t)
	server := c.cluster.ListProcesses(pki.RoleServer)[0]
	server.Kill()
	server.Argv = append([]string{"/usr/bin/env", "TWIN_OIDC_CLIENT_SECRET=" + provider.ClientSecret}, server.Argv...)
	testsupport.RequireNoError(t, server.Start())
	c.applyPolicy("{max_snapshot_age: 87600h, scenarios: [{name: calm}], " + provider.FormatPolicy() +
		", teams: {shop: {services: [catalog], groups: [shop]}, ads: {services: ['ads-*'], groups: [ads]}}}")
	c.writeFleetFile("changes/costly.yaml", "{name: costly, services: [catalog], set: {worker_threads: 18}, accept: [{service: ads-queue, check: churn, up_to: 5}]}")
	id := c.rehearseSample("costly", 0).ID
	signIn := func(email, group string) {
		provider.QueueMember(email, group)
		c.clickText("Sign out")
		c.clickText("Sign in with")
		c.waitForText("nav", email+" (proposer, "+group+")")
	}

	c.clickText("^Approvals$")
	signIn("bob@example.com", "ads")
	c.waitForText("[aria-label='Waiting for you'] tr", "ads-queue")
	c.checkAppearance("approvals")
	c.clickText("^costly$")
	c.clickText("^Approve$")
	c.enterText("dialog input", "we can bear it")
	c.clickText("^Confirm$")
	c.waitForText("main", "Approved by bob@example.com")
	c.waitForText(".notice", "the owners of catalog are: shop")
	c.waitForCount("[aria-label='What to do'] button", 0)

	signIn("ann@example.com", "shop")
	c.confirmAction("Start rollout")
	c.waitForText("[aria-label=History]", "ann@example.com")
	signIn("bob@example.com", "ads")
	c.clickText("Halt rollout")
	c.waitForText(".page-header .badge", "halted")
	c.waitForText(".page-header", "needs its owners: shop")
	checkDecisionsAreDisabled := func(expectedLabels string) {
		testsupport.WaitUntil(t, "the disabled buttons are "+expectedLabels, func() bool {
			return c.MustEval(`() => [...document.querySelectorAll("main button:disabled")].map((button) => button.textContent).join(" ")`).Str() == expectedLabels
		})
	}
	checkDecisionsAreDisabled("Revert Abort Resume")
	rolloutURL := c.MustEval("() => location.hash").Str()
	c.MustEval(`() => location.hash = "#/rollouts"`)
	checkDecisionsAreDisabled("Resume")
	c.MustEval("(url) => location.hash = url", rolloutURL)
	signIn("ann@example.com", "shop")
	c.confirmAction("^Revert$")
	c.waitForText(".page-header .badge", "reverted")
	testsupport.AssertEqual(t, "rehearsal", clustertest.RunJSON[api.RolloutList](t, c.cluster, 0, "rollout", "list").Rollouts[0].Rehearsal, id)
}
