package worker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/workerlink"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

// The restart loop leaves no idle interval, over which the GVT of a paced run would jump.
const testScenarios = `
scenarios:
  - name: busy
    faults:
      - {kind: host_loss, zone_ranks: [1], at: 2h, duration: 30m}
      - {kind: restart_loop, services: changed, fraction: 0.25, factor: 2, at: 0s, duration: 6h}
`

// testInput is a small rehearsal with a fault that makes the LPs interact.
type testInput struct {
	snapshot *snapshot.Snapshot
	change   spec.Change
	scenario spec.Scenario
}

func newTestInput(t *testing.T) testInput {
	t.Helper()
	source, sourceErr := generator.GenerateSnapshot(t.Context(), generator.Options{
		HostCount: 400, ServiceCount: 30, CallCount: 120, Seed: 1, End: time.Unix(1_700_000_000, 0),
	})
	change, changeErr := spec.ParseChange("change.yaml", []byte("{name: test, services: [catalog], multiply: {cpu_cost: 1.02}}"))
	scenarios, scenarioErr := spec.ParseScenarios("scenarios.yaml", []byte(testScenarios))
	if err := errors.Join(sourceErr, changeErr, scenarioErr); err != nil {
		t.Fatal(err)
	}
	return testInput{snapshot: source, change: change, scenario: scenarios[0]}
}

// checkVerdict compares an encoded verdict with that of full sequential runs.
func (input testInput) checkVerdict(t *testing.T, actual []byte) {
	t.Helper()
	fleet, err := rehearsal.NewFleet(input.snapshot)
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := rehearsal.ReferenceExecutor.Evaluate(t.Context(), fleet, &input.change, &input.scenario)
	if expected, _ := json.Marshal(outcome.Verdict); err != nil || string(actual) != string(expected) {
		t.Errorf("verdict is %.300s\nexpected   %.300s (error %v)", actual, expected, err)
	}
}

// fakeLeader is a scripted server for one worker. It serves the chunks of input and
// answers heartbeats, and has no scheduler or ledger.
type fakeLeader struct {
	t           *testing.T
	input       testInput
	credentials map[pki.Role]string
	address     string

	responses  chan *twinv1.SessionResponse
	results    chan *twinv1.TaskResult
	heartbeat  atomic.Pointer[twinv1.Heartbeat]
	redirectTo atomic.Pointer[string]
	isSilent   atomic.Bool
	fetchCount atomic.Int64
}

func startLeader(t *testing.T) *fakeLeader {
	t.Helper()
	return (&fakeLeader{t: t, input: newTestInput(t), credentials: transporttest.IssueCredentials(t)}).startSibling()
}

// startSibling starts another server of the same cluster.
func (l *fakeLeader) startSibling() *fakeLeader {
	listener := transporttest.Listen(l.t)
	sibling := &fakeLeader{
		t: l.t, input: l.input, credentials: l.credentials, address: listener.Addr().String(),
		responses: make(chan *twinv1.SessionResponse, 100), results: make(chan *twinv1.TaskResult, 100),
	}
	handler := http.NewServeMux()
	handler.HandleFunc(workerlink.ChunkPath, sibling.serveChunks)
	handler.HandleFunc(workerlink.SessionPath, sibling.serveSession)
	config := transporttest.LoadIdentity(l.t, l.credentials[pki.RoleServer]).ServerTLS(pki.RoleWorker)
	server := &http.Server{Handler: handler, TLSConfig: config, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	l.t.Cleanup(func() { _ = server.Close() })
	return sibling
}

func (l *fakeLeader) serveSession(w http.ResponseWriter, r *http.Request) {
	conn, err := link.AcceptHTTP(w, r, workerlink.LeaderSessionConfig)
	if err != nil {
		return
	}
	defer conn.Close()
	address := l.redirectTo.Load()
	for {
		request := &twinv1.SessionRequest{}
		switch err := conn.ReceiveMessage(request); {
		case err != nil:
			return
		case address != nil:
			conn.SendMessage(&twinv1.SessionResponse{Message: &twinv1.SessionResponse_Redirect{Redirect: &twinv1.Redirect{LeaderAddress: *address}}})
			continue
		case l.isSilent.Load():
			continue
		case request.GetResult() != nil:
			l.results <- request.GetResult()
		case request.GetHeartbeat() != nil:
			l.heartbeat.Store(request.GetHeartbeat())
			l.responses <- &twinv1.SessionResponse{Message: &twinv1.SessionResponse_HeartbeatAck{HeartbeatAck: &twinv1.HeartbeatAck{}}}
		}
		for len(l.responses) > 0 {
			conn.SendMessage(<-l.responses)
		}
	}
}

func (l *fakeLeader) serveChunks(w http.ResponseWriter, r *http.Request) {
	if conn, err := link.AcceptHTTP(w, r, workerlink.ChunkConfig); err == nil {
		link.ServeCalls(l.t.Context(), conn, func(ctx context.Context, digest []byte) ([]byte, error) {
			l.fetchCount.Add(1)
			return l.input.snapshot.FetchChunk(ctx, string(digest))
		})
	}
}

func (l *fakeLeader) startWorker(editConfig ...func(*Config)) *Worker {
	listener := transporttest.Listen(l.t)
	config := Config{
		DataDirectory: l.t.TempDir(), Listener: listener, Address: listener.Addr().String(), Servers: []string{l.address},
		Identity: transporttest.LoadIdentity(l.t, l.credentials[pki.RoleWorker]), Logger: slog.New(slog.DiscardHandler),
		Cores: 1, MemoryLimitBytes: DefaultMemoryBytesPerCore, ChunkCacheBytes: DefaultChunkCacheBytes, CheckpointInterval: DefaultCheckpointInterval,
		SetRuntimeLimit: func(int64) int64 { return 0 },
		MaxInlineCost:   time.Hour, // This leader executes no requested run.
	}
	for _, edit := range editConfig {
		edit(&config)
	}
	worker, err := Start(config)
	if err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(func() { _ = worker.Close() })
	return worker
}

// assignTask completes assignment with the test input, and sends it.
func (l *fakeLeader) assignTask(id string, assignment *twinv1.Assignment) {
	assignment.Task = &twinv1.TaskIdentity{Id: id, Kind: twinv1.TaskKind_TASK_KIND_EVALUATE, SnapshotId: cmp.Or(assignment.GetTask().GetSnapshotId(), l.input.snapshot.ID)}
	assignment.ScenarioJson, _ = json.Marshal(l.input.scenario)
	if assignment.ChangeJson == nil {
		assignment.ChangeJson, _ = json.Marshal(l.input.change)
	}
	l.responses <- &twinv1.SessionResponse{Message: &twinv1.SessionResponse_Assignment{Assignment: assignment}}
}

func (l *fakeLeader) acknowledgeResult(id string) {
	l.responses <- &twinv1.SessionResponse{Message: &twinv1.SessionResponse_ResultAck{ResultAck: &twinv1.ResultAck{TaskId: id}}}
}

const noFailure = twinv1.FailureKind_FAILURE_KIND_UNSPECIFIED

// waitForResult skips the results of other tasks, which the worker repeats.
func (l *fakeLeader) waitForResult(id string, expectedFailure twinv1.FailureKind) *twinv1.TaskResult {
	l.t.Helper()
	return l.waitForResultWithin(time.Minute, id, expectedFailure)
}

func (l *fakeLeader) waitForResultWithin(duration time.Duration, id string, expectedFailure twinv1.FailureKind) *twinv1.TaskResult {
	l.t.Helper()
	for timeout := time.After(duration); ; {
		select {
		case <-timeout:
			l.t.Fatalf("task %s has no result", id)
		case result := <-l.results:
			if result.GetTask().GetId() != id {
				continue
			}
			if result.GetFailure().GetKind() != expectedFailure {
				l.t.Fatalf("task %s has failure %v, expected %v", id, result.GetFailure(), expectedFailure)
			}
			return result
		}
	}
}

func (l *fakeLeader) waitForProgress() {
	l.t.Helper()
	testsupport.WaitUntil(l.t, "a heartbeat reports GVT progress", func() bool {
		tasks := l.heartbeat.Load().GetTasks()
		return len(tasks) > 0 && tasks[0].GetGvt() > 0 && tasks[0].GetGvt() < tasks[0].GetEndTime()
	})
}
