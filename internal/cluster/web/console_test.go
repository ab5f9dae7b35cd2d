package web

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/input"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rehearsal/explain"
	"github.com/kobaltline/twin/internal/rehearsal/report"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// markupName would create an element if a page parsed it as HTML.
const markupName = `<u>retry</u> & "more"`

// consoleTest is a cluster of real processes with a snapshot, and a browser that is signed in as its operator.
type consoleTest struct {
	browserTab
	cluster                   *localcluster.Cluster
	fleetDirectory, signInURL string
}

func generateFleet(t testing.TB, sizeFlags ...string) string {
	directory := filepath.Join(t.TempDir(), "fleet")
	clustertest.RunJSON[any](t, nil, 0, append([]string{"fleet", "generate", "--seed=1", "--end=2027-01-05T18:00:00Z", "--out", directory}, sizeFlags...)...)
	return directory
}

func generateSmallFleet(t testing.TB) string {
	return generateFleet(t, "--hosts=400", "--services=30", "--calls=120")
}

func startConsole(t testing.TB, fleetDirectory string, options localcluster.Options) consoleTest {
	c := consoleTest{browserTab: openBrowser(t), cluster: clustertest.Start(t, options), fleetDirectory: fleetDirectory}
	clustertest.RunJSON[any](t, c.cluster, 0, "snapshot", "create", fleetDirectory)
	c.signInURL = clustertest.RunJSON[client.SignInLink](t, c.cluster, 0, "console").URL
	c.loadURL(c.signInURL)
	c.waitForText("nav", "operator")
	return c
}

func (c consoleTest) rehearseSample(name string, expectedExitCode int, flags ...string) api.Rehearsal {
	arguments := append([]string{"rehearse", filepath.Join(c.fleetDirectory, "changes", name+".yaml")}, flags...)
	return clustertest.RunJSON[api.Rehearsal](c.t, c.cluster, expectedExitCode, arguments...)
}

func (c consoleTest) signalProcesses(processes []*localcluster.Process, signal syscall.Signal) {
	for _, process := range processes {
		if err := syscall.Kill(process.PID, signal); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestSignIn(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1, WorkerCount: 1})
	if url := c.MustInfo().URL; strings.Contains(url, "sign-in") {
		t.Errorf("the code stays in the URL %s", url)
	}
	c.clickText("Sign out")
	c.loadURL(c.signInURL)
	c.waitForText("[role=alert]", "has been used")
	c.saveScreenshot("sign-in")
	c.enterText("input", "twin_wrong").MustType(input.Enter)
	c.waitForText("[role=alert]", "unknown or revoked")

	viewer := clustertest.RunJSON[api.Token](t, c.cluster, 0, "token", "create", "--role=viewer", "--name", markupName)
	c.enterText("input", viewer.Token).MustType(input.Enter)
	c.waitForText("nav", markupName+" (viewer)")
	c.clickText("Rollouts")
	c.waitForText("button:disabled", "Halt all rollouts")
	clustertest.RunJSON[any](t, c.cluster, 0, "token", "revoke", viewer.ID)
	c.waitForText("h1", "Sign in")
}

func TestScenariosFillInLive(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1})
	c.waitForText("main", "No rehearsal is queued")
	c.rehearseSample("safe", 0, "--detach", "--speed=60", "--partitions=2", "--scenario=no-fault", "--scenario=rollback")
	c.waitForText("[aria-label=Queue] td", "running")
	c.saveScreenshot("queue")
	c.clickText("Cluster")
	c.waitForText("[aria-label='Longest-running tasks'] td", "rollback")
	c.waitUntil(`() => document.querySelector("[aria-label='Longest-running tasks'] progress")?.value > 0`)
	c.saveScreenshot("cluster")
	c.clickText("Rehearsals")
	c.Timeout(waitTimeout).MustElement("[aria-label=Queue] a").MustClick()
	c.waitForCount("[data-status=running]", 2)
	c.saveScreenshot("rehearsal-running")
	c.clickText("Cancel rehearsal")
	c.waitForCount("[data-status='no verdict']", 2)

	// With the workers paused, the page loads before the first verdict.
	workers := c.cluster.ListProcesses(pki.RoleWorker)
	c.signalProcesses(workers, syscall.SIGSTOP)
	c.loadURL(c.cluster.WebURL + "/#/rehearsals/" + c.rehearseSample("safe", 0, "--detach").ID)
	c.waitForCount("[data-status=queued], [data-status=running]", 50)
	c.signalProcesses(workers, syscall.SIGCONT)
	c.waitForCount("[data-status=pass]", 50)
	c.waitForText(".page-header .badge", "pass")
}

func TestScenarioPageExplainsAFailure(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{})
	harmful := c.rehearseSample("slow-start", 1)
	failures := report.ListFailures(harmful)
	c.clickText(harmful.ChangeName)
	c.waitForCount("[data-status=fail]", len(failures))
	c.saveScreenshot("rehearsal")
	c.MustElement("a[href*='/" + failures[0].Scenario + "/']").MustClick()
	c.waitForText(".service-picker strong", failures[0].Violations[0].Service)
	c.waitForCount(".chart canvas", 3)
	c.waitForCount(".causal-graph polyline", len(failures[0].Interactions[0].Chain))
	c.waitForCount("[data-run=candidate]:has(i)", 3)
	c.waitForCount("[aria-label=Ablation] .badge:is(.success, .error)", 4)
	for index, ablation := range clustertest.RunJSON[explain.Explanation](t, c.cluster, 0, "explain", harmful.ID).Ablations {
		c.waitForText(fmt.Sprintf("[aria-label=Ablation] tr:nth-child(%d) .badge", index+1), string(ablation.Result))
	}
	c.saveScreenshot("scenario")

	start := time.Now()
	c.clickText("Play")
	c.waitForText("button", "Pause")
	c.waitUntil(`() => document.querySelector("[type=range]").value >= 60`)
	c.clickText("Pause")
	if speed := c.MustElement("[type=range]").MustProperty("valueAsNumber").Num() / time.Since(start).Seconds(); speed > 60 {
		t.Errorf("playback ran at %.0fx; expected at most 60x", speed)
	}
	c.clickText("Go to first divergence")
	c.waitForCount(".timeline .future", 1)
	c.saveScreenshot("playback")

	// The remaining worker may have to compute the control log, and one server of three is down.
	c.signalProcesses(append(c.cluster.ListProcesses(pki.RoleWorker)[1:], c.cluster.ListProcesses(pki.RoleServer)[2]), syscall.SIGKILL)
	link := c.MustElement("[aria-label='Affected services'] tr:last-child a")
	service := link.MustText()
	c.enterText(".service-picker input", service+"x").MustType(input.Enter)
	c.waitForText("[role=alert]", "the fleet has no service")
	link.MustClick()
	c.waitForText(".service-picker strong", service)
	c.waitForCount("[role=alert]", 0)

	c.clickText("Cluster")
	c.waitForText("dd", "2 of 3")
	c.waitForCount("[aria-label=Workers] tbody tr", 1)
	c.signalProcesses(c.cluster.ListProcesses(pki.RoleServer)[:1], syscall.SIGKILL)
	c.waitForText("[role=alert]", "This view is out of date")
}
