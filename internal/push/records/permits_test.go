package records

import (
	"fmt"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

// newCommitter returns a function that commits the decision which decide fills.
func newCommitter(t *testing.T, replica *ledger.Ledger, mirror *Mirror) func(decide func(*ledger.View, *plan.Decision)) {
	return func(decide func(*ledger.View, *plan.Decision)) {
		var command ledger.Decision
		ctx := ledgertest.NewContext(t)
		testsupport.RequireNoError(t, replica.Read(ctx, func(view *ledger.View) (err error) {
			testsupport.RequireNoError(t, mirror.Sync(view))
			decision := mirror.State.BeginDecision(time.Now())
			decide(view, decision)
			command, err = mirror.EncodeDecision(decision, ledger.BuiltInScenarios{})
			return err
		}))
		testsupport.RequireNoError(t, replica.CommitDecision(ctx, "", command))
	}
}

func TestOnlyTheLatestPermitsOfRemainingHostsAreKept(t *testing.T) {
	replica, ctx, mirror := ledgertest.Start(t, 1).Servers[0].Ledger, ledgertest.NewContext(t), NewMirror(0)
	commit := newCommitter(t, replica, mirror)
	commit(func(*ledger.View, *plan.Decision) {})
	permitCounts := map[string]int{"old": retainedPermitCount + 3, "old-removed": 2, "young": 1}
	for name, permitCount := range permitCounts {
		for index := range permitCount {
			testsupport.RequireNoError(t, replica.Read(ctx, mirror.Sync))
			changes := []revision.Change{{Path: "size", To: revision.Value(fmt.Sprint(index))}}
			host := plan.Host{Identity: plan.Identity{Name: name, Service: "web"}, Permitted: changes}
			if previous := mirror.State.GetHost(name); previous != nil {
				host.Version = previous.Version
			}
			report := testsupport.RequireValue(mirror.EncodeAnswer(&plan.Answer{Host: &host, Write: &plan.Write{Changes: changes}}))
			testsupport.RequireValue(replica.RecordReports(ctx, []ledger.Report{report}))
		}
	}
	commit(func(_ *ledger.View, decision *plan.Decision) { decision.RemoveHosts("old-removed") })
	commit(func(view *ledger.View, decision *plan.Decision) { decision.Attachments = ListExpiredPermits(view, 100) })
	testsupport.RequireNoError(t, replica.Read(ctx, func(view *ledger.View) error {
		for name, expected := range map[string]int{"old": retainedPermitCount, "old-removed": 0, "young": 1} {
			testsupport.AssertEqual(t, "permits of "+name, len(testsupport.RequireValue(ListPermits(view, name))), expected)
		}
		testsupport.AssertEqual(t, "oldest value", testsupport.RequireValue(ListPermits(view, "old"))[0].Changes[0].To, "3")
		return nil
	}))
}
