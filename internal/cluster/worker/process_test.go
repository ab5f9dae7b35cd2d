package worker

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

// processTest follows one rehearsal on a cluster of real processes.
type processTest struct {
	t           *testing.T
	input       testInput
	cluster     *localcluster.Cluster
	rehearsalID string
}

// pacedOptions stretch the candidate run to about 15 s, over 4 workers.
var pacedOptions = api.RunOptions{Partitions: 4, NoReuse: true, Speed: 1500}

func startProcessTest(t *testing.T, workerArguments ...string) *processTest {
	t.Helper()
	t.Parallel()
	workerArguments = append(workerArguments, "--checkpoint-interval", "100ms", "--max-inline-cost", "0")
	p := &processTest{t: t, input: newTestInput(t), cluster: clustertest.Start(t, localcluster.Options{
		ServerCount: 1, WorkerCount: 5, ExtraArguments: map[pki.Role][]string{pki.RoleWorker: workerArguments},
	})}
	if _, err := p.cluster.Client.UploadSnapshot(t.Context(), p.input.snapshot); err != nil {
		t.Fatal(err)
	}
	// Otherwise findPeer would wait for the prewarm tasks while the paced run goes by.
	testsupport.WaitUntil(t, "the control runs are stored", func() bool {
		time.Sleep(50 * time.Millisecond)
		status, err := p.cluster.Client.GetStatus(t.Context())
		isLoaded := !slices.ContainsFunc(status.Workers, func(w api.Worker) bool { return len(w.Snapshots) == 0 })
		return err == nil && isLoaded && status.QueuedTasks+status.RunningTasks == 0
	})
	return p
}

func (p *processTest) submitRehearsal(options api.RunOptions) {
	p.t.Helper()
	request := api.RehearsalRequest{Change: &p.input.change, Scenarios: []spec.Scenario{p.input.scenario}, RunOptions: options}
	submitted, err := p.cluster.Client.SubmitRehearsal(p.t.Context(), request)
	if err != nil {
		p.t.Fatal(err)
	}
	p.rehearsalID = submitted.ID
}

func (p *processTest) findWorker(address string) *localcluster.Process {
	return p.cluster.Processes[slices.IndexFunc(p.cluster.Processes, func(process *localcluster.Process) bool { return process.Address == address })]
}

// waitForAdvance returns the task's worker once it is not previous and has advanced
// the candidate run by a tenth of its length.
func (p *processTest) waitForAdvance(previous *localcluster.Process) *localcluster.Process {
	p.t.Helper()
	var first api.PendingScenario
	testsupport.WaitUntil(p.t, "the candidate run advances", func() bool {
		time.Sleep(50 * time.Millisecond)
		current, err := p.cluster.Client.GetRehearsal(p.t.Context(), p.rehearsalID)
		if err != nil || len(current.Pending) == 0 {
			p.t.Fatalf("rehearsal has status %q and error %v, expected it to run", current.Status, err)
		}
		pending := current.Pending[0]
		if pending.RunsCompleted == 0 || pending.GVTFraction == 0 || pending.Worker == "" || p.findWorker(pending.Worker) == previous {
			return false
		}
		if pending.Worker != first.Worker {
			first = pending
		}
		return pending.GVTFraction > first.GVTFraction+0.1
	})
	return p.findWorker(first.Worker)
}

// findPeer returns a worker that hosts a partition of the run and has no task.
func (p *processTest) findPeer() (peer *localcluster.Process) {
	p.t.Helper()
	testsupport.WaitUntil(p.t, "the run is the cluster's only work", func() bool {
		status, _ := p.cluster.Client.GetStatus(p.t.Context())
		index := slices.IndexFunc(status.Workers, func(w api.Worker) bool {
			return w.RunningTasks == 0 && w.RunningPartitions > 0 && p.findWorker(w.Address).CheckRunning() == nil
		})
		if index >= 0 && status.RunningTasks == 1 {
			peer = p.findWorker(status.Workers[index].Address)
		}
		return peer != nil
	})
	return peer
}

// checkResumed checks that coordinator has resumed from checkpoints at least count times.
func (p *processTest) checkResumed(coordinator *localcluster.Process, count int) {
	p.t.Helper()
	log, err := os.ReadFile(coordinator.LogPath)
	if actual := strings.Count(string(log), "resuming from checkpoint"); err != nil || actual < count {
		p.t.Errorf("worker resumed from %d checkpoints, expected %d (error %v)", actual, count, err)
	}
}

// waitForVerdict checks the saved verdict, and that no worker has reported another.
func (p *processTest) waitForVerdict() api.Verdict {
	p.t.Helper()
	finished, err := p.cluster.Client.WaitForRehearsal(p.t.Context(), p.rehearsalID, func(api.Rehearsal) {})
	if err != nil || len(finished.Verdicts) != 1 {
		p.t.Fatalf("rehearsal ended as %q with errors %v, %v", finished.Status, finished.Error, err)
	}
	encoded, _ := json.Marshal(finished.Verdicts[0].Verdict)
	p.input.checkVerdict(p.t, encoded)
	if status, err := p.cluster.Client.GetStatus(p.t.Context()); err != nil || len(status.Alarms) > 0 {
		p.t.Errorf("cluster has alarms %v (error %v)", status.Alarms, err)
	}
	return finished.Verdicts[0]
}

func TestRunResumesWhenPeersAreKilledAndPaused(t *testing.T) {
	p := startProcessTest(t)
	p.submitRehearsal(pacedOptions)
	p.waitForAdvance(nil)
	p.findPeer().Kill()
	p.waitForAdvance(nil)
	paused := p.findPeer()
	paused.Signal(syscall.SIGSTOP)
	coordinator := p.waitForAdvance(nil)
	paused.Signal(syscall.SIGCONT)

	if stats := p.waitForVerdict().Stats; stats.Attempts < 3 {
		t.Errorf("run took %d attempts, expected at least 3", stats.Attempts)
	}
	p.checkResumed(coordinator, 2)
}

func TestRunResumesWhenCoordinatorAndSuccessorFail(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			p := startProcessTest(t)
			p.submitRehearsal(pacedOptions)
			first := p.waitForAdvance(nil)
			first.Signal(signal)
			second := p.waitForAdvance(first)
			second.Signal(signal)
			third := p.waitForAdvance(second)
			// Paused workers now continue with stale attempts of the same run.
			first.Signal(syscall.SIGCONT)
			second.Signal(syscall.SIGCONT)

			p.waitForVerdict()
			p.checkResumed(second, 1)
			p.checkResumed(third, 1)
		})
	}
}

func TestSIGTERMLetsTheRunningTaskFinish(t *testing.T) {
	// On a loaded machine, the run needs more than the default timeout.
	p := startProcessTest(t, "--drain-timeout", (2 * testsupport.Timeout).String())
	p.submitRehearsal(api.RunOptions{Partitions: 4, NoReuse: true, Speed: 4000})
	coordinator := p.waitForAdvance(nil)
	coordinator.Signal(syscall.SIGTERM)
	if stats := p.waitForVerdict().Stats; stats.Attempts != 1 || stats.Workers != 4 {
		t.Errorf("run took %d attempts on %d workers, expected 1 on 4", stats.Attempts, stats.Workers)
	}
	testsupport.WaitUntil(t, "the worker exits", func() bool { return coordinator.CheckRunning() != nil })
}

func TestDifferentialVerdictsSurviveLossOfStoredControls(t *testing.T) {
	p := startProcessTest(t)
	p.submitRehearsal(api.RunOptions{})
	p.waitForVerdict()

	scenarios := scenario.ListBuiltIn()
	submitted, err := p.cluster.Client.SubmitRehearsal(t.Context(), api.RehearsalRequest{Change: &p.input.change})
	if err != nil {
		t.Fatal(err)
	}
	for _, victim := range p.cluster.ListProcesses(pki.RoleWorker)[1:] {
		victim.Kill()
	}
	finished, waitErr := p.cluster.Client.WaitForRehearsal(t.Context(), submitted.ID, func(api.Rehearsal) {})
	if waitErr != nil || len(finished.Verdicts) != len(scenarios) {
		t.Fatalf("rehearsal has %d verdicts and errors %v, %v", len(finished.Verdicts), finished.Error, waitErr)
	}
	var reusedEventCount int64
	for _, saved := range finished.Verdicts {
		p.input.scenario = scenarios[slices.IndexFunc(scenarios, func(s spec.Scenario) bool { return s.Name == saved.Scenario })]
		encoded, _ := json.Marshal(saved.Verdict)
		p.input.checkVerdict(t, encoded)
		reusedEventCount += saved.Stats.EventsReused
	}
	if reusedEventCount == 0 {
		t.Error("no run reused a control log")
	}
}

func TestWorkerOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	original := clustertest.Start(t, localcluster.Options{ServerCount: 1, WorkerCount: 1}).ListProcesses(pki.RoleWorker)[0]
	original.Kill()
	command := exec.CommandContext(t.Context(), original.Argv[0], original.Argv[1:]...)
	log := testsupport.RequireValue(command.StderrPipe())
	testsupport.RequireNoError(t, command.Start())
	testsupport.RequireValue(log.Read(make([]byte, 1)))
	testsupport.RequireNoError(t, log.Close())
	testsupport.RequireNoError(t, command.Process.Signal(syscall.SIGTERM)) // The worker logs that it drains.
	testsupport.RequireNoError(t, command.Wait())
}
