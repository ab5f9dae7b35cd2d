package web

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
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
	"github.com/kobaltline/twin/test/testsupport"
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
	if address := c.MustInfo().URL; strings.Contains(address, "sign-in") {
		t.Errorf("the code stays in the URL %s", address)
	}
	c.clickText("Sign out")
	c.loadURL(c.signInURL)
	c.waitForText("[role=alert]", "has been used")
	c.checkAppearance("sign-in")
	c.enterText("input", "twin_wrong").MustType(input.Enter)
	c.waitForText("[role=alert]", "unknown or revoked")

	viewer := clustertest.RunJSON[api.Token](t, c.cluster, 0, "token", "create", "--role=viewer", "--name", markupName)
	c.enterText("input", viewer.Token).MustType(input.Enter)
	c.waitForText("nav", markupName+" (viewer)")
	c.clickText("Rollouts")
	c.waitForText("button:disabled", "Halt all rollouts")
	clustertest.RunJSON[any](t, c.cluster, 0, "token", "revoke", viewer.ID)
	c.waitForText("h1", "Sign in")
	c.waitForText("[role=alert]", "unknown or revoked")
	c.enterText("input", "“"+viewer.Token+"”").MustType(input.Enter)
	c.waitForText("[role=alert]", `cannot contain the character "“"`)
}

// startLoadBalancer returns the URL of a proxy that sends each request to the next server.
func (c consoleTest) startLoadBalancer() string {
	servers := c.cluster.ListProcesses(pki.RoleServer)
	authority := testsupport.RequireValue(os.ReadFile(filepath.Join(filepath.Dir(c.cluster.ClientConfigPath), "authority", "ca.pem")))
	var requestCount atomic.Int64
	balancer := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Transport: client.NewTransport(testsupport.RequireValue(pki.NewTokenClientTLS(authority))),
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "https", Host: servers[int(requestCount.Add(1))%len(servers)].Address})
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	})
	balancer.Config.ErrorLog = log.New(io.Discard, "", 0) // The browser first rejects the certificate.
	balancer.StartTLS()
	c.t.Cleanup(balancer.Close)
	return balancer.URL
}

func TestSignInLinkWorksOnceOnEveryServer(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{WorkerCount: 1})
	origins := []string{c.startLoadBalancer()}
	for _, server := range c.cluster.ListProcesses(pki.RoleServer) {
		origins = append(origins, "https://"+server.Address)
	}
	for index, origin := range origins {
		_, fragment, _ := strings.Cut(clustertest.RunJSON[client.SignInLink](t, c.cluster, 0, "console").URL, "#")
		c.loadURL(origin + "/#" + fragment)
		c.waitForText("nav", "operator")
		c.loadURL(origins[(index+1)%len(origins)] + "/#" + fragment)
		c.waitForText("[role=alert]", "has been used")
	}
	rehearsal := c.rehearseSample("safe", 0, "--scenario=no-fault")
	c.loadURL(origins[0] + "/#/rehearsals/" + rehearsal.ID + "/no-fault")
	c.waitForCount(".chart canvas", 3)
}

func TestScenariosFillInLive(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1})
	c.waitForText("main", "No submitted rehearsal is queued")
	c.rehearseSample("safe", 0, "--detach", "--speed=60", "--partitions=2", "--scenario=no-fault", "--scenario=rollback")
	c.waitForText("[aria-label=Queue] td", "running")
	c.checkAppearance("queue")
	c.clickText("Cluster")
	c.waitForText("[aria-label='Longest-running tasks'] td", "rollback")
	c.waitUntil(`() => document.querySelector("[aria-label='Longest-running tasks'] progress")?.value > 0`)
	c.checkAppearance("cluster")
	c.clickText("Rehearsals")
	c.Timeout(waitTimeout).MustElement("[aria-label=Queue] a").MustClick()
	c.waitForCount("[data-status=running]", 2)
	c.checkAppearance("rehearsal-running")
	c.confirmAction("Cancel rehearsal")
	c.waitForCount("[data-status='no verdict']", 2)

	// With the workers paused, the page loads before the first verdict.
	workers := c.cluster.ListProcesses(pki.RoleWorker)
	c.signalProcesses(workers, syscall.SIGSTOP)
	c.loadURL(c.cluster.WebURL + "/#/rehearsals/" + c.rehearseSample("safe", 0, "--detach").ID)
	c.waitForCount("[data-status=queued], [data-status=running]", 50)
	c.signalProcesses(workers, syscall.SIGCONT)
	c.clickText("Show all scenarios")
	c.waitForCount("[data-status=pass]", 50)
	c.waitForText(".page-header .badge", "pass")

	c.rehearseSample("safe", 0, "--scenario=no-fault")
	c.clickText("Rehearsals")
	c.enterText("[type=search]", "Passed partial")
	c.waitForCount("[aria-label=Matches] tbody tr", 1)
	c.waitForText(".badge.warning", "partial pass")
	c.MustElement("[aria-label=Matches] a").MustClick()
	c.waitForText("[aria-label='What to do']", "A rollout cannot start now")
	c.MustEval(`() => history.back()`)
	c.waitForCount("[aria-label=Matches] tbody tr", 1)
	c.enterText("[type=search]", "failed")
	c.waitForText("main", "No match")
}

func TestScenarioPageExplainsAFailure(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{})
	harmful := c.rehearseSample("slow-start", 1)
	failures := report.ListFailures(harmful)
	c.waitForText("[aria-label=Finished] a", harmful.ChangeName) // Until then, the link is in a row that is about to move.
	c.clickText(harmful.ChangeName)
	c.waitForText("[aria-label='Who is harmed']", failures[0].Violations[0].Service)
	printed := string(report.RenderText(harmful))
	for _, line := range c.MustElements(".answer li") {
		if text := line.MustProperty("textContent").Str(); !strings.Contains(printed, "\n  "+text+"\n") {
			t.Errorf("the page has the line %q, which the CLI's report lacks:\n%s", text, printed)
		}
	}
	c.clickText("Find alternatives")
	c.waitForText("[aria-label='What to do']", "these pass every scenario")
	c.checkAppearance("rehearsal")
	c.clickText("Show all scenarios")
	c.waitForCount("[data-status=fail]", len(failures))
	c.clickText("Watch it happen in " + failures[0].Scenario)
	c.waitForText(".service-picker strong", failures[0].Violations[0].Service)
	c.waitForCount(".chart canvas", 3)
	c.waitForCount(".causal-graph polyline", len(failures[0].Interactions[0].Chain))
	c.waitForCount("[data-run=candidate]:has(i)", 3)
	c.waitForCount("[aria-label=Ablation] .badge:is(.success, .error)", 4)
	for index, ablation := range clustertest.RunJSON[explain.Explanation](t, c.cluster, 0, "explain", harmful.ID).Ablations {
		c.waitForText(fmt.Sprintf("[aria-label=Ablation] tr:nth-child(%d) .badge", index+1), string(ablation.Result))
	}
	c.checkAppearance("scenario")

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
	c.checkAppearance("playback")

	c.waitUntil(`() => location.hash.endsWith("?t=" + document.querySelector("[type=range]").value)`)
	playbackTime := c.MustElement("[role=timer]").MustText()
	c.loadURL(strings.Replace(c.MustEval(`() => location.href`).Str(), "/?t=", "/mistyped?t=", 1))
	c.waitForText("[role=alert]", "mistyped")
	c.waitForText("[role=timer]", playbackTime)

	// The remaining worker may have to compute the control log, and one server of three is down.
	c.signalProcesses(append(c.cluster.ListProcesses(pki.RoleWorker)[1:], c.cluster.ListProcesses(pki.RoleServer)[2]), syscall.SIGKILL)
	link := c.MustElement("[aria-label='Affected services'] tr:last-child a")
	service := link.MustText()
	c.enterText(".service-picker input", service+"x").MustType(input.Enter)
	c.waitForText("[role=alert]", fmt.Sprintf("the fleet has no service %q", service+"x"))
	if alert := c.MustElement("[role=alert]").MustText(); strings.Contains(alert, "out of date") {
		t.Errorf("alert = %q; expected only the unknown service", alert)
	}
	link.MustClick()
	c.waitForText(".service-picker strong", service)
	c.waitForCount("[role=alert]", 0)

	c.clickText("Cluster")
	c.waitForText("dd", "2 of 3")
	c.waitForCount("[aria-label=Workers] tbody tr", 1)
	c.waitForText(".notice", c.cluster.ListProcesses(pki.RoleWorker)[1].Address)
	c.waitForText(".notice", "1 server cannot vote: "+c.cluster.ListProcesses(pki.RoleServer)[2].Address)
	c.signalProcesses(c.cluster.ListProcesses(pki.RoleServer)[:1], syscall.SIGKILL)
	c.waitForText("[role=alert]", "This view is out of date")
}

func TestClusterPageNamesAWorkerThatFailsWithTheLeader(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{})
	// Followers fetch the leader's worker addresses every 2 s, and no API shows their copy.
	time.Sleep(6 * time.Second)
	leaderAddress := clustertest.RunJSON[api.Status](t, c.cluster, 0, "status").Leader
	servers, worker := c.cluster.ListProcesses(pki.RoleServer), c.cluster.ListProcesses(pki.RoleWorker)[0]
	leaderIndex := slices.IndexFunc(servers, func(server *localcluster.Process) bool { return server.Address == leaderAddress })
	_, fragment, _ := strings.Cut(clustertest.RunJSON[client.SignInLink](t, c.cluster, 0, "console").URL, "#")
	c.loadURL(c.startLoadBalancer() + "/#" + fragment)
	c.clickText("Cluster")
	servers[leaderIndex].Kill()
	worker.Kill()
	c.waitForText(".notice", "1 server cannot vote: "+leaderAddress)
	c.waitForText(".notice", "DISCONNECTED: 1 worker: "+worker.Address)
}
