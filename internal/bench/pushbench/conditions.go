package pushbench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

// reconnectingPercent of the agent processes restart together: 12,000 of 40,000 hosts.
const reconnectingPercent = 30

// condition brings the cluster into a state just before a halt, and returns what undoes it.
type condition func(*testbed, context.Context) (repair func() error, err error)

// ConditionNames lists the conditions of MeasureHalts.
var ConditionNames = []string{"quiet", "leader-killed", "no-majority", "relay-dead", "relay-paused", "site-lost", "reconnecting", "saturated"}

var conditions = map[string]condition{
	"quiet":         func(*testbed, context.Context) (func() error, error) { return nil, nil },
	"leader-killed": func(t *testbed, ctx context.Context) (func() error, error) { return t.killServers(ctx, 1) },
	"no-majority":   func(t *testbed, ctx context.Context) (func() error, error) { return t.killServers(ctx, 2) },
	"relay-dead":    (*testbed).killRelay,
	"relay-paused":  (*testbed).pauseRelay,
	"site-lost":     (*testbed).pauseSite,
	"reconnecting":  (*testbed).restartAgents,
	"saturated":     (*testbed).saturateWorkers,
}

// MeasureHalts runs options.TrialCount halts in each named condition, and quietCount in the quiet one.
func MeasureHalts(ctx context.Context, options Options, names []string, quietCount int) (results []HaltResult, err error) {
	for _, name := range names {
		if conditions[name] == nil {
			return nil, spec.Errorf("", 0, "condition %q must be one of %q", name, ConditionNames)
		}
	}
	err = runTestbed(ctx, options, func(t *testbed) (err error) {
		unrecordedCount := 0
		for _, name := range names {
			trialCount := t.TrialCount
			if name == "quiet" {
				trialCount = quietCount
			}
			t.Logf("%s: %d halts", name, trialCount)
			unrecordedCount += trialCount
			for range trialCount {
				if err := t.runHaltTrial(ctx, name); err != nil {
					return fmt.Errorf("condition %s: %w", name, err)
				}
			}
			if _, err := t.Client.CancelRehearsals(ctx, "operator"); err != nil {
				return err
			}
		}
		results, err = ReportHalts(t.listAgentDirectories(), t.Fleet.HostCount)
		for _, result := range results {
			unrecordedCount -= result.TrialCount
		}
		if err == nil && unrecordedCount > 0 {
			return fmt.Errorf("%d halts reached no host", unrecordedCount)
		}
		return err
	})
	return results, err
}

func (t *testbed) runHaltTrial(ctx context.Context, name string) error {
	repair, err := conditions[name](t, ctx)
	if err != nil {
		return err
	}
	sender := HaltSender{Client: t.Client, ConfigPath: t.ClientConfigPath, HostCount: t.Fleet.HostCount}
	if err := sender.RunTrial(ctx, name, repair); err != nil {
		return err
	}
	return t.WaitUntilReady(ctx)
}

// killProcesses returns the function that starts the processes again.
func killProcesses(processes ...*localcluster.Process) (restart func() error) {
	for _, process := range processes {
		process.Signal(syscall.SIGKILL)
	}
	return func() (err error) {
		for _, process := range processes {
			process.Kill()
		}
		for _, process := range processes {
			err = errors.Join(err, process.Start())
		}
		return err
	}
}

// listProcessesFrom returns the processes of a role, beginning with the one at address.
func (t *testbed) listProcessesFrom(role pki.Role, address string) []*localcluster.Process {
	processes := t.ListProcesses(role)
	index := max(0, slices.IndexFunc(processes, func(process *localcluster.Process) bool { return process.Address == address }))
	return slices.Concat(processes[index:], processes[:index])
}

// killServers kills the leader and count-1 followers.
func (t *testbed) killServers(ctx context.Context, count int) (func() error, error) {
	status, err := t.Client.GetStatus(ctx)
	return killProcesses(t.listProcessesFrom(pki.RoleServer, status.Leader)[:count]...), err
}

func (t *testbed) findBusiestRelay(ctx context.Context) (*localcluster.Process, error) {
	status, err := t.Client.GetStatus(ctx)
	busiest := slices.MaxFunc(append(status.Relays, api.Relay{}), func(a, b api.Relay) int { return a.HostCount - b.HostCount })
	return t.listProcessesFrom(pki.RoleRelay, busiest.Address)[0], err
}

func (t *testbed) killRelay(ctx context.Context) (func() error, error) {
	relay, err := t.findBusiestRelay(ctx)
	return killProcesses(relay), err
}

func (t *testbed) pauseRelay(ctx context.Context) (func() error, error) {
	relay, err := t.findBusiestRelay(ctx)
	return pauseProcesses(relay), err
}

// pauseSite silences the leader and a third of the relays, rounded up.
func (t *testbed) pauseSite(ctx context.Context) (func() error, error) {
	status, err := t.Client.GetStatus(ctx)
	relays := t.ListProcesses(pki.RoleRelay)
	return pauseProcesses(append(relays[:(len(relays)+2)/3], t.listProcessesFrom(pki.RoleServer, status.Leader)[0])...), err
}

// pauseProcesses returns the function that continues the processes.
func pauseProcesses(processes ...*localcluster.Process) (resume func() error) {
	for _, process := range processes {
		process.Signal(syscall.SIGSTOP)
	}
	return func() error {
		for _, process := range processes {
			process.Signal(syscall.SIGCONT)
		}
		return nil
	}
}

// restartAgents returns while the new processes are still loading their state.
func (t *testbed) restartAgents(context.Context) (func() error, error) {
	agents := t.ListProcesses(pki.RoleAgent)
	return nil, killProcesses(agents[:(len(agents)*reconnectingPercent+99)/100]...)()
}

// saturateWorkers returns once tasks have been waiting for a core for a second.
func (t *testbed) saturateWorkers(ctx context.Context) (func() error, error) {
	if _, err := t.Client.UploadSnapshot(ctx, t.fleet); err != nil {
		return nil, err
	}
	for range 4 {
		change := fmt.Sprintf("services: all\nmultiply: {cpu_cost: 0.99}\nset: {banner_text: t%d}", time.Now().UnixNano())
		if _, err := t.submitChange(ctx, change, api.RunOptions{NoReuse: true}); err != nil {
			return nil, err
		}
	}
	time.Sleep(time.Second)
	status, err := t.Client.GetStatus(ctx)
	if err == nil && status.QueuedTasks == 0 {
		err = spec.Errorf("", 0, "the fleet is too small to saturate the workers")
	}
	return nil, err
}
