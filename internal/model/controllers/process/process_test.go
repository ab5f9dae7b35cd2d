package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/workload"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/test/testsupport/controllertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestMain(m *testing.M) {
	controllertest.ServeIfChild()
	m.Run()
}

func newSnapshot(t testing.TB, executable []byte, codec string) *snapshot.Snapshot {
	t.Helper()
	return snapshottest.New(t, snapshottest.Fleet{
		Services:    []snapshottest.Service{{Name: "web", HostCount: 1, CPU: 0.5}},
		ConfigYAML:  fmt.Sprintf("controllers: {autoscaler: %s, repair: %[1]s, pusher: %[1]s, node_autoscaler: %[1]s}", "{executable: ./custom, codec: "+codec+"}"),
		Executables: map[spec.ControllerName][]byte{spec.Autoscaler: executable, spec.Repair: executable, spec.Pusher: executable, spec.NodeAutoscaler: executable},
	})
}

func openSession(ctx context.Context, t testing.TB, host *Host, fleet *snapshot.Snapshot) *Session {
	t.Helper()
	session, err := host.OpenSession(ctx, fleet)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		session.Close()
		if err := host.Close(); err != nil {
			t.Error(err)
		}
	})
	return session
}

func openBehaviorSession(ctx context.Context, t testing.TB, host *Host, behavior controllertest.Behavior) *Session {
	t.Helper()
	return openSession(ctx, t, host, newSnapshot(t, controllertest.GetExecutable(t, behavior), "protobuf"))
}

// generateCalls returns calls of all roles, and the linked controllers' replies.
func generateCalls(t testing.TB, seed uint64, instanceCount int) (calls []sim.Call, expected [][]byte) {
	t.Helper()
	linked, random := controllers.NewSet(), rand.New(rand.NewPCG(seed, 0))
	for index := range instanceCount {
		generator := workload.Generator{Random: random, Now: 3_600_000, Seed: uint32(index)}
		appendCall(t, &calls, &expected, wire.Autoscaler, &linked.Autoscaler, generator.NewAutoscalerInput())
		appendCall(t, &calls, &expected, wire.Repair, &linked.Repair, generator.NewRepairInput())
		appendCall(t, &calls, &expected, wire.Pusher, &linked.Pusher, generator.NewPusherInput())
	}
	return calls, expected
}

func appendCall[S, O any](t testing.TB, calls *[]sim.Call, expected *[][]byte,
	schema wire.Schema[S, O], linked *controllers.Invoker[S, O], input *controller.Input[S, O],
) {
	t.Helper()
	var decision controller.Decision
	if _, err := linked.Invoke(input, &decision); err != nil {
		t.Error(err)
	}
	*calls = append(*calls, sim.Call{Endpoint: sim.Endpoint(schema.Role), Request: schema.AppendInput(nil, input)})
	*expected = append(*expected, wire.AppendDecision(nil, &decision))
}

func TestProcessDecisionsEqualLinkedDecisions(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{"protobuf", "json"} {
		session := openSession(t.Context(), t, new(Host), newSnapshot(t, controllertest.GetExecutable(t, controllertest.Stock), codec))
		var partitions sync.WaitGroup
		for seed, instanceCount := range []int{1, 7, 300, 2*maxBatchRequests + 1} {
			partitions.Go(func() {
				calls, expected := generateCalls(t, uint64(seed), instanceCount)
				if err := errors.Join(session.CallBatch(calls), session.Verify()); err != nil {
					t.Errorf("%s: %v", codec, err)
				}
				for index, call := range calls {
					if !bytes.Equal(call.Reply, expected[index]) {
						t.Errorf("%s: reply %d is %s, expected %s", codec, index, formatReply(call.Reply), formatReply(expected[index]))
						return
					}
				}
			})
		}
		partitions.Wait()
		if session.CPUTime() <= 0 {
			t.Errorf("%s: CPUTime() = %v, expected a positive duration", codec, session.CPUTime())
		}
	}
}

func TestSessionNamesFaultyController(t *testing.T) {
	t.Parallel()
	for behavior, expected := range expectedFaults {
		if expected.kind == FaultDecision {
			continue
		}
		t.Run(string(behavior), func(t *testing.T) {
			t.Parallel()
			fleet := newSnapshot(t, controllertest.GetExecutable(t, behavior), "protobuf")
			session := openSession(t.Context(), t, &Host{Timeout: getTimeout(behavior)}, fleet)
			first, _ := generateCalls(t, 1, 50)
			second, _ := generateCalls(t, 2, 50)
			err := errors.Join(session.CallBatch(slices.Concat(first, second)), session.Verify())
			fault, _ := errors.AsType[*Fault](err)
			if fault == nil || fault.Kind != expected.kind || fault.Digest != fleet.ControllerDigests[spec.Autoscaler] ||
				!strings.Contains(err.Error(), `autoscaler controller "./custom"`) {
				t.Fatalf("error is %v, expected a %s fault of the pinned autoscaler", err, expected.kind)
			}
			if expected.kind == FaultNondeterministic && session.Verify() == nil {
				t.Error("the second Verify call succeeded after a mismatch")
			}
		})
	}
}

func TestInvalidDecisionBecomesErrorReply(t *testing.T) {
	t.Parallel()
	for _, behavior := range []controllertest.Behavior{controllertest.Panics, controllertest.InvalidAction} {
		session := openBehaviorSession(t.Context(), t, new(Host), behavior)
		calls, _ := generateCalls(t, 1, 1)
		if err := errors.Join(session.CallBatch(calls), session.Verify()); err != nil {
			t.Fatalf("%s: a possibly speculative decision aborted the run: %v", behavior, err)
		}
		err := controllers.NewSet(controller.RoleAutoscaler).Autoscaler.Finish(calls[0].Reply, new(controller.Decision))
		if err == nil || !strings.Contains(err.Error(), "could not decide") || !strings.Contains(err.Error(), expectedFaults[behavior].detail) {
			t.Errorf("%s: Finish returned %v", behavior, err)
		}
	}
}

func TestInvalidExecutableIsCrash(t *testing.T) {
	t.Parallel()
	calls, _ := generateCalls(t, 1, 1)
	err := openSession(t.Context(), t, new(Host), newSnapshot(t, []byte("not a program"), "json")).CallBatch(calls)
	if fault, _ := errors.AsType[*Fault](err); fault == nil || fault.Kind != FaultCrash {
		t.Errorf("error is %v, expected a crash", err)
	}
}

func TestOnlySIGKILLMarksACrashAsKilled(t *testing.T) {
	t.Parallel()
	calls, _ := generateCalls(t, 1, 1)
	for command, expected := range map[string]bool{"kill -KILL $$": true, "kill -TERM $$": false, "exit 9": false} {
		err := openSession(t.Context(), t, new(Host), newSnapshot(t, []byte("#!/bin/sh\n"+command+"\n"), "json")).CallBatch(calls)
		if fault, _ := errors.AsType[*Fault](err); fault == nil || fault.Kind != FaultCrash || fault.IsKilled != expected {
			t.Errorf("%s: fault is %#v, expected a crash with IsKilled %t", command, fault, expected)
		}
	}
}

func TestCancellationIsNotAFault(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	session := openBehaviorSession(ctx, t, &Host{Timeout: time.Hour}, controllertest.Hangs)
	time.AfterFunc(100*time.Millisecond, cancel)
	calls, _ := generateCalls(t, 1, 1)
	if err := session.CallBatch(calls); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
}

func TestHostSharesReplacesAndStopsProcesses(t *testing.T) {
	t.Parallel()
	host := &Host{Directory: t.TempDir()}
	runSession := func(seed uint64) *child {
		session := openBehaviorSession(t.Context(), t, host, controllertest.Stock)
		defer session.Close()
		calls, _ := generateCalls(t, seed, 10)
		if err := session.CallBatch(calls); err != nil {
			t.Fatal(err)
		}
		return session.backends[controller.RoleRepair].deciders.idle[0]
	}
	first := runSession(1)
	if runSession(2) != first {
		t.Error("the second session started another process")
	}
	first.stop()
	replacement := runSession(3)
	if err := host.Close(); err != nil {
		t.Fatal(err)
	}
	if entries, err := os.ReadDir(host.Directory); err != nil || len(entries) > 0 || !replacement.hasExited() {
		t.Errorf("after Close: directory entries %v, error %v, process exited %t", entries, err, replacement.hasExited())
	}
}

// BenchmarkSession reports the cost of one autoscaler decision, including its
// validation and verification. No input repeats.
func BenchmarkSession(b *testing.B) {
	for _, codec := range []string{"protobuf", "json"} {
		session := openSession(b.Context(), b, new(Host), newSnapshot(b, controllertest.GetExecutable(b, controllertest.Stock), codec))
		session.backends[controller.RoleAutoscaler].verifier.readyAt = time.Now()
		generator := workload.Generator{Random: rand.New(rand.NewPCG(1, 1))}
		for _, batchSize := range []int{1, 16, 256} {
			b.Run(fmt.Sprintf("%s/batch=%d", codec, batchSize), func(b *testing.B) {
				calls, initialCPU := make([]sim.Call, batchSize), session.CPUTime()
				for b.Loop() {
					for index := range calls {
						generator.Now++
						calls[index].Request = generator.NewRequest(controller.RoleAutoscaler)
					}
					if err := session.CallBatch(calls); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/decision")
				b.ReportMetric(float64(session.CPUTime()-initialCPU)/float64(b.N*batchSize), "child-cpu-ns/decision")
			})
		}
	}
}
