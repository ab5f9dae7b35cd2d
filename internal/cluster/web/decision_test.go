package web

// Tests that a rehearsal's page shows everything on which an approval or a start rests.

import (
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func (c consoleTest) applyPolicy(policy string) {
	clustertest.RunJSON[any](c.t, c.cluster, 0, "policy", "apply", c.writeFleetFile("policy.yaml", policy))
}

// openPage changes the URL's fragment without a reload.
func (b browserTab) openPage(path string) { b.MustEval(`(path) => location.assign("#/" + path)`, path) }

func (b browserTab) readText(selector string) string {
	return b.Timeout(waitTimeout).MustElement(selector).MustText()
}

func assertContains(t *testing.T, description, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Errorf("%s lacks %q:\n%s", description, expected, text)
		}
	}
}

func TestEveryEditIsListedWithModelledOnesFirst(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	longValue := strings.Repeat("0123456789", 21) + "x"
	settings, expected := []string{"startup_time: 21s", "max_retries: 2", "motd: " + longValue}, []string{"startup_time 20s -> 21s", longValue}
	for index := range 9 {
		settings, expected = append(settings, fmt.Sprintf("flag_%d: on%[1]d", index)), append(expected, fmt.Sprintf("flag_%d (not stated) -> on%[1]d", index))
	}
	c.writeFleetFile("changes/many.yaml", "{services: [catalog], set: {"+strings.Join(settings, ", ")+"}}")
	// A verdict with faults stores fewer edits than one without.
	for _, scenario := range []string{"no-fault", "zone-loss-1"} {
		output := clustertest.RunCommand(t, c.cluster, "rehearse", c.fleetDirectory+"/changes/many.yaml", "--scenario", scenario).Stdout
		assertContains(t, "the CLI's report", output, expected...)
		c.openPage("rehearsals/" + regexp.MustCompile(`Rehearsal (\w+)`).FindStringSubmatch(output)[1])
		c.waitForText("main > p", regexp.MustCompile(`Rehearsal (\w+)`).FindStringSubmatch(output)[1])
		shown := c.readText("[aria-label='What changes'] ul")
		assertContains(t, "the list of edits", shown, append(expected, "unchanged: max_retries")...)
		if !strings.HasPrefix(shown, "catalog: startup_time") || strings.Contains(shown, "2 -> 2") {
			t.Errorf("edits = %q; expected startup_time first, and no line of its own for max_retries", shown)
		}
	}
	c.checkAppearance("rehearsal-many-edits")
}

func TestApprovalNamesEveryHarmAndUnverifiedKey(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	c.applyPolicy("{max_snapshot_age: 87600h, scenarios: [{name: calm, change: staged}]}")
	c.writeFleetFile("changes/accepted.yaml", "{services: [catalog], set: {crash_after: 700h}, accept: ["+
		"{service: catalog, check: cost, up_to: 1000}, {service: catalog, check: error_spike, up_to: 1}]}")
	c.openPage("rehearsals/" + c.rehearseSample("accepted", 0).ID)
	assertContains(t, "the list of edits", c.readText("[aria-label='What changes']"), "error_spike up to 100.00%", "cost up to 1000.0 host-hours")
	c.clickText("^Approve$")
	assertContains(t, "the dialog", c.readText("dialog"),
		"error_spike up to 100.00%", "cost up to 1000.0 host-hours", "An unverified key of catalog: crash_after: ", "crash_after 0s -> 700h")
	c.checkAppearance("approval-scope")

	// The recording becomes stale while the dialog is open.
	c.applyPolicy("{max_snapshot_age: 1s, scenarios: [{name: calm, change: staged}]}")
	c.enterText("dialog input", "reviewed")
	c.clickText("^Confirm$")
	c.waitForText("[role=alert]", "nothing was done")
	for _, event := range clustertest.RunJSON[api.History](t, c.cluster, 0, "history").Events {
		if event.Action == "approved" {
			t.Errorf("the history has %+v; expected no approval", event)
		}
	}
}

func TestRehearsalOfAnActiveRolloutLinksToIt(t *testing.T) {
	fleetDirectory := generateSmallFleet(t)
	c := startConsole(t, fleetDirectory, localcluster.Options{ServerCount: 1, WorkerCount: 1, AgentFleetDirectory: fleetDirectory})
	c.openPage("rehearsals/" + c.rehearseStagedChange("more-threads", "87600h").ID)
	c.confirmAction("Start rollout")
	c.waitForCount("[aria-label=Stages]", 1)
	id := clustertest.RunJSON[api.RolloutList](t, c.cluster, 0, "rollout", "list").Rollouts[0].ID
	c.MustEval(`() => history.back()`)
	assertContains(t, "the notice", c.readText("[aria-label='What to do'] .notice"), "This change is rolling out")
	testsupport.AssertEqual(t, "buttons", len(c.MustElements("[aria-label='What to do'] button")), 0)
	testsupport.AssertEqual(t, "link", *c.MustElement("[aria-label='What to do'] a").MustAttribute("href"), "#/rollouts/"+id)
	c.checkAppearance("rehearsal-rolling-out")
}

func TestChangeNeedsNoApprovalWhileItHasOneOrIsRollingOut(t *testing.T) {
	fleetDirectory := generateSmallFleet(t)
	c := startConsole(t, fleetDirectory, localcluster.Options{ServerCount: 1, WorkerCount: 1, AgentFleetDirectory: fleetDirectory})
	c.applyPolicy("{max_snapshot_age: 87600h, scenarios: [{name: calm, change: staged}]}")
	c.writeFleetFile("changes/accepted.yaml", "{services: [catalog], set: {worker_threads: 18}, rollout: [{budget: 1, bake: 30m}], "+
		"accept: [{service: catalog, check: cost, up_to: 1000}]}")
	id := c.rehearseSample("accepted", 0).ID
	checkStatus := func(expected string) {
		c.openPage("")
		c.waitForText("td .badge", expected)
		c.openPage("rehearsals/" + id)
		c.waitForText(".page-header .badge", expected)
		listed := clustertest.RunJSON[api.RehearsalList](t, c.cluster, 0, "rehearsal", "list").Rehearsals
		own := listed[slices.IndexFunc(listed, func(summary api.RehearsalSummary) bool { return summary.ID == id })]
		testsupport.AssertEqual(t, "listed status", own.DescribeStatus(), expected)
	}
	checkStatus("needs approval")
	clustertest.RunJSON[any](t, c.cluster, 0, "approve", id, "--reason", "reviewed")
	checkStatus("pass")
	rolloutID := clustertest.RunJSON[api.Rollout](t, c.cluster, 0, "rollout", "start", id).ID
	checkStatus("pass")
	clustertest.RunJSON[any](t, c.cluster, 0, "rollout", "abort", rolloutID)
	checkStatus("needs approval")
}

func TestPartialPassShowsTheSavedFailuresOfItsChange(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1})
	var passing string
	var failing []string
	for _, judged := range c.rehearseSample("slow-start", 1).Verdicts {
		if judged.Result == "pass" {
			passing = judged.Scenario
		} else {
			failing = append(failing, judged.Scenario+": "+judged.Violations[0].Service)
		}
	}
	partial := c.rehearseSample("slow-start", 0, "--scenario", passing)
	c.openPage("rehearsals/" + partial.ID)
	c.waitForCount("[aria-label='What to do'] .notice", 1)
	tally := fmt.Sprintf("%d failed in other rehearsals", len(failing))
	assertContains(t, "the page", c.readText("main"), append(failing, tally, "failed elsewhere")...)
	assertContains(t, "the CLI's report", clustertest.RunCommand(t, c.cluster, "rehearsal", "show", partial.ID).Stdout, append(failing, tally)...)
	c.checkAppearance("rehearsal-failed-elsewhere")
	c.openPage("")
	c.waitForText("tr .badge.error", "failed elsewhere")
	assertContains(t, "the CLI's list", clustertest.RunCommand(t, c.cluster, "rehearsal", "list").Stdout, "failed elsewhere")
}

func TestAPassDoesNotOfferAStartThatHasFailed(t *testing.T) {
	c := startConsoleWithAgents(t)
	c.applyPolicy("{max_snapshot_age: 87600h, scenarios: [{name: calm, change: staged}]}")
	c.writeFleetFile("changes/slow.yaml", "{services: [catalog], set: {startup_time: 5m, reload: restart}, rollout: [{budget: 1, bake: 10m}]}")
	const tolerant = "services: {catalog: {repair.startup_grace: %s, repair.failure_threshold: 1, repair.enabled: true}}"
	c.writeFleetFile("fleet.yaml", fmt.Sprintf(tolerant, "30m"))
	clustertest.RunJSON[any](t, c.cluster, 0, "snapshot", "create", c.fleetDirectory)
	passed := c.rehearseSample("slow", 0)
	c.writeFleetFile("fleet.yaml", fmt.Sprintf(tolerant, "1m"))
	clustertest.RunJSON[any](t, c.cluster, 0, "snapshot", "create", c.fleetDirectory)
	clustertest.RunJSON[any](t, c.cluster, 1, "rollout", "start", passed.ID)
	c.openPage("rehearsals/" + passed.ID)
	c.waitForText(".notice.warning", "the change fails on snapshot")
	c.waitForCount("[aria-label='What to do'] button", 0)
}

func TestErrorSpikeRowSaysWhyItDiffersFromTheChart(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1})
	failed := c.rehearseSample("slow-start", 1)
	index := slices.IndexFunc(failed.Verdicts, func(judged api.Verdict) bool {
		return slices.ContainsFunc(judged.Violations, func(violation verdict.Violation) bool { return violation.Check == verdict.CheckErrorSpike })
	})
	c.openPage("rehearsals/" + failed.ID + "/" + failed.Verdicts[index].Scenario)
	c.waitForCount(".chart canvas", 3)
	assertContains(t, "the violations", c.readText("[aria-label=Violations]"),
		"errors in one of the 3 worst 5-minute periods", "its values can be below the peaks of the chart")
	c.checkAppearance("scenario-error-spike")
}

func TestApprovalShowsTheMeasuredHarm(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1})
	c.applyPolicy("{max_snapshot_age: 87600h, scenarios: [{name: calm}]}")
	const change = "{services: [catalog], set: {cpu_cost: 3, autoscaler.enabled: false}, accept: %s}"
	c.writeFleetFile("changes/costly.yaml", fmt.Sprintf(change, "[]"))
	failed := c.rehearseSample("costly", 1)
	c.writeFleetFile("changes/costly.yaml", fmt.Sprintf(change, testsupport.RequireValue(json.Marshal(failed.SuggestedAccept))))
	c.openPage("rehearsals/" + c.rehearseSample("costly", 0).ID)
	c.clickText("^Approve$")
	shown := c.readText("dialog")
	c.checkAppearance("approval-harm")
	match := regexp.MustCompile(`catalog: failed_requests up to [\d.]+% in every scenario; measured ([\d.]+)% instead of [\d.]+%, in calm`).FindStringSubmatch(shown)
	if match == nil {
		t.Fatalf("the dialog lacks the measured failed_requests of catalog:\n%s", shown)
	}
	// The failed rehearsal measured the same harm, in a pair that is at most the worst.
	index := slices.IndexFunc(failed.Verdicts[0].Violations, func(violation verdict.Violation) bool {
		return violation.Service == "catalog" && violation.Check == verdict.CheckFailedRequests
	})
	measured, expected := testsupport.RequireValue(strconv.ParseFloat(match[1], 64)), 100*failed.Verdicts[0].Violations[index].Candidate.Float64()
	if measured < expected-0.01 || measured > 1.5*expected {
		t.Errorf("measured harm = %v%%; expected about %v%%", measured, expected)
	}
}

func TestEstimateIsShownInTheUnitOfItsCheck(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1})
	failed := c.rehearseSample("slow-start", 1)
	index := slices.IndexFunc(failed.Verdicts, func(judged api.Verdict) bool {
		return judged.Estimate != nil && judged.Estimate.Check == verdict.CheckFailedRequests && judged.Estimate.Mean > 0
	})
	judged := failed.Verdicts[index]
	c.openPage("rehearsals/" + failed.ID + "?scenarios=all")
	card := c.readText("[href*='/" + judged.Scenario + "/'] .estimate")
	match := regexp.MustCompile(`failed_requests (?:at least )?\+([\d.]+) percentage points`).FindStringSubmatch(card)
	expected := 100 * judged.Estimate.Mean.Float64() * judged.Estimate.Margin.Float64()
	if match == nil || math.Abs(testsupport.RequireValue(strconv.ParseFloat(match[1], 64))-expected) > 0.051 {
		t.Errorf("card = %q; expected %.2f percentage points", card, expected)
	}
	c.checkAppearance("rehearsal-estimates")
	c.openPage("rehearsals/" + failed.ID + "/" + judged.Scenario)
	c.waitForText(".estimate-summary", card)
}

func TestVerdictOfAnEarlierReleaseIsShownWithoutAnEstimate(t *testing.T) {
	tab := openBrowser(t)
	tab.loadURL(signInToMockAPI(tab, map[string]any{
		"rehearsals/r1": json.RawMessage(`{"id": "r1", "change": "c", "change_name": "old", "snapshot": "s", "status": "fail", "submitted_at": "2027-01-01T00:00:00Z",
			"verdicts": [{"scenario": "calm", "result": "fail", "trace_digest": "t", "model_version": 6, "replicates": 1, "interactions": [], "violation_count": 1,
			"violations": [{"check": "failed_requests", "service": "web", "control": 0, "candidate": 0.5, "limit": 0.001}]}]}`),
		"rehearsals/r1/input":   json.RawMessage(`{"change": {"services": ["web"]}, "scenarios": [{"name": "calm"}]}`),
		"rehearsals/r1/summary": json.RawMessage(`{"tally": "0 of 1 scenarios passed", "sections": []}`),
	}) + "/#/rehearsals/r1?scenarios=all")
	tab.waitForText("main", "0 of 1 scenarios passed")
	tab.waitForText("[data-status=fail]", "web, failed requests: 50%")
	tab.waitForCount(".estimate", 0)
	tab.openPage("rehearsals/r1/calm")
	tab.waitForText("[aria-label=Violations]", "50%")
	tab.waitForCount(".estimate-summary", 0)
}
