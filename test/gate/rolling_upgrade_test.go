package gate

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/deployment"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/push/agent"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

var releasedExecutable = flag.String("released", "", "twin binary of the last release, for the test of a rolling upgrade")

// hasReleasedLedgerVersion2 tells a6dcb8e from bc927a7, which has no command `config`.
var hasReleasedLedgerVersion2 = sync.OnceValue(func() bool { return exec.Command(*releasedExecutable, "config", "show", "--help").Run() == nil })

const (
	haltDeadline = 5 * time.Second
	// attemptTimeout ends a client's request to a cluster that lacks the processes for it.
	attemptTimeout = 5 * time.Second
	upgradeKey     = "banner_text"
)

// rollingUpgrade is a cluster whose processes change their release one at a time, under load and faults.
type rollingUpgrade struct {
	*testCluster
	random *rand.Rand
	// hosts is keyed by service.
	hosts    map[string][]string
	sequence atomic.Int64
	// verdicts maps a rehearsal's ID to its results and digests. tokens holds the acknowledged names.
	verdicts, tokens sync.Map
	// resumeTimes is keyed by halt ID.
	resumeTimes map[string]time.Time
	slowestHalt time.Duration
}

func TestPromisesHoldDuringARollingUpgrade(t *testing.T) {
	if *releasedExecutable == "" {
		t.Skip("needs -released; scripts/check-faults passes it")
	}
	for seed := *firstSeed; seed < *firstSeed+uint64(*seedCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			u := startReleasedCluster(t, seed)
			stopLoad := u.startLoad()
			defer stopLoad()
			u.waitForCompletions()
			servers, relays := u.ListProcesses(pki.RoleServer), u.ListProcesses(pki.RoleRelay)
			for _, process := range slices.Concat(servers[:1], relays, servers[1:], u.ListProcesses(pki.RoleWorker)) {
				u.upgradeProcesses(process)
			}
			u.runCommand("snapshot", "create", u.Directory.Join("fleet"))
			u.applyPolicy("")
			for agents := range slices.Chunk(u.ListProcesses(pki.RoleAgent), 5) {
				u.upgradeProcesses(agents...)
			}
			u.runCommand("rollout", "resume", "--all")
			u.waitForCompletions()
			stopLoad()
			u.checkLedger()
			u.checkHosts()
		})
	}
}

// Releases before 0.4.0 have no rolling upgrade.
func TestPromisesHoldAfterAnUpgradeWithAllProcessesStopped(t *testing.T) {
	if *releasedExecutable == "" {
		t.Skip("needs -released; scripts/check-upgrade passes it")
	}
	u := startReleasedCluster(t, *firstSeed)
	stopLoad := u.startLoad()
	defer stopLoad()
	u.waitForCompletions()
	u.upgradeAll()
	u.runCommand("snapshot", "create", u.Directory.Join("fleet"))
	u.applyPolicy("")
	u.haltAndResume()
	u.waitForCompletions()
	stopLoad()
	u.checkLedger()
	u.checkHosts()
}

// Servers of an earlier release must not rewrite a host when they read this release's record of an unsorted value.
func TestNoHostIsReloadedWhileServersDifferInARollingUpgrade(t *testing.T) {
	if *releasedExecutable == "" || !hasReleasedLedgerVersion2() {
		t.Skip("needs -released; scripts/check-upgrade passes it")
	}
	const routes = `"routes": [{"path": "/", "backend": "web"}]`
	u := startReleasedCluster(t, 0)
	u.writeFile("fleet/fleet.yaml", "{defaults: {"+routes+"}}")
	testsupport.RequireNoError(t, u.runReleased("snapshot", "create", u.Directory.Join("fleet")))
	servers, relays := u.ListProcesses(pki.RoleServer), u.ListProcesses(pki.RoleRelay)
	servers[0].Stop()
	servers[0].Argv[0] = clustertest.BuildExecutable(t)
	testsupport.RequireNoError(t, servers[0].Start())
	for _, server := range servers[:2] {
		for _, relay := range relays {
			relay.Stop()
			relay.Argv[slices.Index(relay.Argv, "--servers")+1] = server.Address
			testsupport.RequireNoError(t, relay.Start())
		}
		for host := range u.agents {
			u.writeHostConfig(host, "{"+routes+"}")
		}
		u.waitForAgents()
		time.Sleep(2 * rollout.PermitLifetime)
	}
	for host := range u.agents {
		testsupport.AssertEqual(t, "reloads of "+host, len(u.readReloads(host)), 0)
	}
}

func TestConfigOmitsNoValueWhileServersDifferInARollingUpgrade(t *testing.T) {
	if *releasedExecutable == "" {
		t.Skip("needs -released; scripts/check-upgrade passes it")
	}
	u := startReleasedCluster(t, 0)
	u.Client.FailoverTimeout = testTimeout
	u.rehearseAndStart(t.Context(), "web")
	u.waitForStatus(testsupport.RequireValue(u.Client.ListRollouts(t.Context())).Rollouts[0].ID, api.RolloutComplete)
	servers := u.ListProcesses(pki.RoleServer)
	for _, server := range servers[:2] {
		u.upgradeServer(server)
	}
	servers[2].Stop()
	config, err := client.Call[json.RawMessage](t.Context(), u.Client, http.MethodGet, "/v1/config", nil)
	if !strings.Contains(string(config), `"`+upgradeKey+`":{"value":"v1"`) && !api.HasCode(err, api.CodeConflict) {
		t.Errorf("config %.300s, error %v; expected the pushed value or a refusal", config, err)
	}
}

func (u *rollingUpgrade) upgradeServer(server *localcluster.Process) {
	server.Stop()
	server.Argv[0] = clustertest.BuildExecutable(u)
	testsupport.RequireNoError(u, server.Start())
	u.waitUntil("the server is ready", func() bool {
		_, err := client.CallServer[any](u.Context(), u.Client, server.Address, http.MethodGet, "/readyz", nil)
		return err == nil
	})
}

func startReleasedCluster(t *testing.T, seed uint64) *rollingUpgrade {
	t.Parallel()
	directory := deployment.Directory(t.TempDir())
	u := &rollingUpgrade{
		testCluster: &testCluster{T: t, Cluster: &localcluster.Cluster{}, agents: map[string]*localcluster.Process{}},
		random:      rand.New(rand.NewPCG(seed, 0)), hosts: map[string][]string{}, resumeTimes: map[string]time.Time{},
	}
	// The cluster replaces addresses that are in use.
	var addresses []string
	for range 3 {
		addresses = append(addresses, transporttest.Listen(t).Addr().String())
	}
	testsupport.RequireNoError(t, u.runReleased("init", "--out", string(directory), "--servers", strings.Join(addresses, ",")))
	u.Cluster = clustertest.Start(t, localcluster.Options{
		Executable: *releasedExecutable, DataDirectory: string(directory), WorkerCount: 2, RelayCount: 2,
	})
	fleetDirectory := directory.Join("fleet")
	releasedPolicy := "{max_service_percent: 100, scenarios: [{name: steady-state}]}"
	if hasReleasedLedgerVersion2() {
		releasedPolicy = policy + "}"
	}
	testsupport.RequireNoError(t, errors.Join(
		u.runReleased("fleet", "generate", "--hosts", "20", "--services", "3", "--out", fleetDirectory),
		u.runReleased("snapshot", "create", fleetDirectory),
		u.runReleased("policy", "apply", u.writeFile("policy.yaml", releasedPolicy)),
	))
	for _, member := range testsupport.RequireValue(agent.ReadStandInHosts(fleetDirectory, 0, 1)) {
		if member.Service != "" {
			u.hosts[member.Service] = append(u.hosts[member.Service], member.Name)
			u.startAgent(member.Name, member.Service)
		}
	}
	u.waitForAgents()
	return u
}

func (u *rollingUpgrade) runReleased(arguments ...string) error {
	command := exec.CommandContext(u.Context(), *releasedExecutable, arguments...)
	command.Env = append(os.Environ(), client.ConfigVariable+"="+u.ClientConfigPath)
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("released twin %q: %w: %s", arguments, err, output)
	}
	return nil
}

// startLoad starts clients that ignore refusals and timeouts, and record what is acknowledged.
func (u *rollingUpgrade) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(u.Context())
	var clients sync.WaitGroup
	repeat := func(operation func(context.Context)) {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
				operation(attempt)
				cancel()
			}
		})
	}
	repeat(func(ctx context.Context) {
		request := api.TokenRequest{Name: fmt.Sprint("token-", u.sequence.Add(1)), Role: api.RoleViewer}
		if _, err := client.Call[api.Token](ctx, u.Client, http.MethodPost, "/v1/tokens", request); err == nil {
			u.tokens.Store(request.Name, true)
		}
	})
	for service := range u.hosts {
		repeat(func(ctx context.Context) { u.rehearseAndStart(ctx, service) })
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// rehearseAndStart leaves it to the gate to refuse the start while the service's previous rollout is under way.
func (u *rollingUpgrade) rehearseAndStart(ctx context.Context, service string) {
	text := fmt.Sprintf("{services: [%s], set: {%s: v%d}, rollout: [{budget: 1, bake: 300ms}]}", service, upgradeKey, u.sequence.Add(1))
	result, err := u.Client.SubmitRehearsal(ctx, api.RehearsalRequest{ChangeFile: &api.SourceFile{Text: text}})
	if err == nil {
		result, err = u.Client.WaitForRehearsal(ctx, result.ID, nil)
	}
	if err == nil {
		u.checkRehearsal(result)
		_, _ = u.Client.StartRollout(ctx, api.RolloutRequest{Rehearsal: result.ID})
	}
}

func (u *rollingUpgrade) checkRehearsal(result api.Rehearsal) {
	var outcome string
	for _, saved := range result.Verdicts {
		outcome += fmt.Sprint(saved.Result, " ", saved.TraceDigest)
	}
	if result.Status == api.StatusPass && !strings.HasPrefix(outcome, "pass ") {
		u.Errorf("rehearsal %s passed with the verdicts %q", result.ID, outcome)
	}
	previous, _ := u.verdicts.LoadOrStore(result.ID, outcome)
	testsupport.AssertEqual(u, "verdicts of rehearsal "+result.ID, outcome, previous.(string))
}

// upgradeProcesses restarts processes with the new release, fails any one process, and then halts the fleet.
func (u *rollingUpgrade) upgradeProcesses(processes ...*localcluster.Process) {
	for _, process := range processes {
		testsupport.RequireNoError(u, process.CheckRunning())
		[]func(){process.Kill, process.Stop}[u.random.IntN(2)]()
		process.Argv[0] = clustertest.BuildExecutable(u)
		testsupport.RequireNoError(u, process.Start())
	}
	candidates := u.ListProcesses([]pki.Role{pki.RoleServer, pki.RoleServer, pki.RoleWorker, pki.RoleRelay, pki.RoleAgent}[u.random.IntN(5)])
	target := candidates[u.random.IntN(len(candidates))]
	u.sleepUpTo(2 * time.Second)
	testsupport.RequireNoError(u, target.CheckRunning())
	target.Signal(syscall.SIGSTOP)
	u.sleepUpTo(4 * time.Second)
	if u.random.IntN(2) == 0 {
		target.Kill()
		testsupport.RequireNoError(u, target.Start())
	}
	target.Signal(syscall.SIGCONT)
	u.sleepUpTo(3 * time.Second)
	u.haltAndResume()
}

func (u *rollingUpgrade) sleepUpTo(maximum time.Duration) {
	time.Sleep(time.Duration(u.random.Int64N(int64(maximum))))
}

func (u *rollingUpgrade) haltAndResume() {
	id, startTime := fmt.Sprint("halt-", u.sequence.Add(1)), time.Now()
	if u.random.IntN(2) == 0 {
		testsupport.RequireNoError(u, u.runReleased("halt", "--all", "--id", id))
	} else {
		u.runCommand("halt", "--all", "--id", id)
	}
	for host, process := range u.agents {
		u.waitUntil(host+" has recorded "+id, func() bool {
			events := testsupport.RequireValue(agent.ReadEvents(process.DataDirectory))
			index := slices.IndexFunc(events, func(event api.AgentEvent) bool { return event.Halt == id })
			if index >= 0 {
				u.slowestHalt = max(u.slowestHalt, events[index].Time.Sub(startTime))
			}
			return index >= 0
		})
	}
	u.sleepUpTo(time.Second)
	u.resumeTimes[id] = time.Now()
	for _, address := range u.Client.ListServers() {
		ctx, cancel := context.WithTimeout(u.Context(), attemptTimeout)
		// An upgraded server refuses a resume until all servers are upgraded.
		request := api.ResumeRequest{Halts: slices.Collect(maps.Keys(u.resumeTimes))}
		_, _ = client.CallServer[api.HaltList](ctx, u.Client, address, http.MethodPost, "/v1/rollouts/resume", request)
		cancel()
	}
}

func (u *rollingUpgrade) listRollouts() []api.RolloutSummary {
	return testsupport.RequireValue(u.Client.ListRollouts(u.Context())).Rollouts
}

// waitForCompletions returns once each service has completed a rollout that starts from now on.
func (u *rollingUpgrade) waitForCompletions() {
	startTime := time.Now()
	for service := range u.hosts {
		u.waitUntil("a rollout to "+service+" is complete", func() bool {
			return slices.ContainsFunc(u.listRollouts(), func(r api.RolloutSummary) bool {
				isNew := r.StartedAt.After(startTime) && r.Status == api.RolloutComplete
				return isNew && slices.Contains(u.hosts[service], u.getRollout(r.ID).Stages[0].Hosts[0])
			})
		})
	}
}

func (u *rollingUpgrade) checkLedger() {
	u.waitUntil("all rollouts have ended and all hosts have their config", func() bool {
		isOpen := slices.ContainsFunc(u.listRollouts(), func(r api.RolloutSummary) bool { return !r.Status.IsFinal() })
		return !isOpen && u.getStatus().BehindCount == 0
	})
	rehearsals := testsupport.RequireValue(u.Client.ListRehearsals(u.Context(), "", 10_000)).Rehearsals
	for _, listed := range rehearsals {
		u.checkRehearsal(testsupport.RequireValue(u.Client.WaitForRehearsal(u.Context(), listed.ID, nil)))
		u.verdicts.Delete(listed.ID)
	}
	tokens := testsupport.RequireValue(client.Call[api.TokenList](u.Context(), u.Client, http.MethodGet, "/v1/tokens", nil)).Tokens
	for _, token := range tokens {
		u.tokens.Delete(token.Name)
	}
	lost := slices.AppendSeq(slices.Collect(maps.Keys(maps.Collect(u.verdicts.Range))), maps.Keys(maps.Collect(u.tokens.Range)))
	if status := u.getStatus(); len(lost)+len(status.Alarms)+status.DriftCount > 0 {
		u.Errorf("lost rehearsals and tokens: %v; alarms: %+v; drift: %+v", lost, status.Alarms, status.Drift)
	}
	testsupport.RequireNoError(u, u.WaitUntilReady(u.Context()))
	u.Logf("%d rehearsals, %d tokens, %d rollouts, %d halts (slowest: %v)",
		len(rehearsals), len(tokens), len(u.listRollouts()), len(u.resumeTimes), u.slowestHalt)
}

// checkHosts requires an earlier stage for each value that a host has loaded, and no apply under a halt.
func (u *rollingUpgrade) checkHosts() {
	if u.slowestHalt > haltDeadline {
		u.Errorf("a halt took %v to reach a host", u.slowestHalt)
	}
	listedAt, finalValues := map[[2]string]int64{}, map[string]string{}
	for _, listed := range slices.Backward(u.listRollouts()) {
		pushed := u.getRollout(listed.ID)
		value := strconv.Quote(string(*pushed.Edits[0].New))
		for _, stage := range slices.Backward(pushed.Stages) {
			testsupport.AssertEqual(u, "hosts of a stage", len(stage.Hosts), 1)
			listedAt[[2]string{stage.Hosts[0], value}] = stage.StartedAt.UnixNano()
		}
		if pushed.Status == api.RolloutComplete {
			finalValues[pushed.Edits[0].Service] = value
		}
	}
	for service, hosts := range u.hosts {
		for _, host := range hosts {
			testsupport.AssertEqual(u, "final value of "+host, u.readValue(host, upgradeKey), finalValues[service])
			for _, loaded := range u.readReloads(host) {
				value := string(loaded.Config[upgradeKey])
				if startedAt := listedAt[[2]string{host, value}]; value != "" && (startedAt == 0 || startedAt > loaded.UnixNano) {
					u.Errorf("host %s loaded %s without a stage", host, value)
				}
			}
			u.checkHaltsObeyed(host)
		}
	}
}

func (u *rollingUpgrade) checkHaltsObeyed(host string) {
	var halted api.AgentEvent
	for _, event := range testsupport.RequireValue(agent.ReadEvents(u.agents[host].DataDirectory)) {
		if event.Event == api.EventHalted {
			halted = event
		}
		if event.Event == api.EventApplied && event.Time.After(halted.Time) && event.Time.Before(u.resumeTimes[halted.Halt]) {
			u.Errorf("%+v disobeys %s", event, halted.Halt)
		}
	}
}
