package recordstore

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

func encodeFirstDecision() (ledger.Decision, error) {
	mirror := records.NewMirror(0)
	return mirror.EncodeDecision(mirror.State.BeginDecision(time.Now()), ledger.BuiltInScenarios{})
}

func startMigratedLedger(t *testing.T) *ledger.Ledger {
	replica := ledgertest.Start(t, 1).Servers[0].Ledger
	testsupport.RequireNoError(t, replica.CommitDecision(ledgertest.NewContext(t), "", testsupport.RequireValue(encodeFirstDecision())))
	return replica
}

func addAttachment(_ *ledger.View, _ *records.Mirror, decision *plan.Decision) error {
	decision.Attachments = []plan.Attachment{{Kind: "test", Name: "record", Value: decision.Progress.Number}}
	return nil
}

func TestSlowDecisionDoesNotConflictWithThoseOfItsServer(t *testing.T) {
	store := New(startMigratedLedger(t), ledger.BuiltInScenarios{}, 0)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ledgertest.NewContext(t))
	defer cancel()
	running.Go(func() {
		for ctx.Err() == nil {
			_ = store.CommitDecision(ctx, "", time.Minute, addAttachment)
		}
	})
	const decisionCount = 10
	attemptCount := 0
	for range decisionCount {
		testsupport.RequireNoError(t, store.CommitDecision(ctx, "", time.Minute, func(view *ledger.View, mirror *records.Mirror, decision *plan.Decision) error {
			attemptCount++
			time.Sleep(20 * time.Millisecond)
			return addAttachment(view, mirror, decision)
		}))
	}
	testsupport.AssertEqual(t, "attempts", attemptCount, decisionCount)
}

func TestRepeatedConflictsWithAnotherServerAreReported(t *testing.T) {
	replica, ctx := startMigratedLedger(t), ledgertest.NewContext(t)
	store, other := New(replica, ledger.BuiltInScenarios{}, 0), New(replica, ledger.BuiltInScenarios{}, 0)
	err := store.CommitDecision(ctx, "", time.Minute, func(view *ledger.View, mirror *records.Mirror, decision *plan.Decision) error {
		testsupport.RequireNoError(t, other.CommitDecision(ctx, "", time.Minute, addAttachment))
		return addAttachment(view, mirror, decision)
	})
	testsupport.RequireError(t, err, ErrContended)
}

func TestADecisionOnAReplacedRecordingIsMadeAgain(t *testing.T) {
	server, ctx := ledgertest.Start(t, 1).Servers[0], ledgertest.NewContext(t)
	server.AddSnapshot(t, "latest", "chunk")
	testsupport.RequireNoError(t, server.Ledger.CommitDecision(ctx, "", testsupport.RequireValue(encodeFirstDecision())))
	store, unloadedIDs := New(server.Ledger, ledger.BuiltInScenarios{}, 0), []string{"replaced", "latest"}
	store.LoadRecording = func(context.Context) (id string, err error) {
		id, unloadedIDs = unloadedIDs[0], unloadedIDs[1:]
		return id, nil
	}
	testsupport.RequireNoError(t, store.CommitDecision(ctx, "request", time.Minute, addAttachment))
	testsupport.AssertEqual(t, "count of recordings that were not loaded", len(unloadedIDs), 0)
}

func TestTheRetryOfAnEmptyDecisionDecidesNothing(t *testing.T) {
	store, callCount := New(startMigratedLedger(t), ledger.BuiltInScenarios{}, 0), 0
	for range 2 {
		testsupport.RequireNoError(t, store.CommitDecision(ledgertest.NewContext(t), "request", time.Minute, func(*ledger.View, *records.Mirror, *plan.Decision) error {
			callCount++
			return nil
		}))
	}
	testsupport.AssertEqual(t, "calls of the decider", callCount, 1)
}

func TestNewServerWaitsUntilUnrecordedHostsHaveConnectedOrLeft(t *testing.T) {
	store := New(startMigratedLedger(t), ledger.BuiltInScenarios{}, 0)
	store.SetRecording(plan.Recording{ID: "recording", Hosts: map[string]bool{"recorded": true}})
	testsupport.RequireNoError(t, store.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		for name, service := range map[string]string{"recorded": "api", "terminated": "web"} {
			mirror.State.SetHost(name, &plan.Host{Identity: plan.Identity{Name: name, Service: service}})
		}
		return nil
	}))
	store.SetPresences(map[string]HostPresence{"recorded": {"api", plan.PresenceReconnecting}, "terminated": {"web", plan.PresenceReconnecting}})
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	testsupport.RequireNoError(t, store.WaitForPresences(canceled, time.Hour, "api"))
	testsupport.RequireError(t, store.WaitForPresences(canceled, time.Hour, "web"), context.Canceled)
	testsupport.RequireNoError(t, store.WaitForPresences(canceled, 0, "web"))
	store.SetPresences(map[string]HostPresence{"terminated": {}})
	testsupport.RequireNoError(t, store.WaitForPresences(canceled, time.Hour, "web"))
}
