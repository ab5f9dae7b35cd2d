package records

import (
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

func TestExpiredStagesKeepOnlyTheirHosts(t *testing.T) {
	replica, ctx := ledgertest.Start(t, 1).Servers[0].Ledger, ledgertest.NewContext(t)
	commit, now := newCommitter(t, replica, NewMirror(0)), time.Now()
	commit(func(*ledger.View, *plan.Decision) {})
	newStage := func(id, owner string, age time.Duration, rolloutIDs ...string) *plan.Stage {
		stage := &plan.Stage{ID: id, Rollout: owner, StartedAt: now.Add(-age)}
		for _, rolloutID := range rolloutIDs {
			stage.Writes = append(stage.Writes, plan.Write{
				Scope: revision.Scope{Host: id + "-" + rolloutID}, Sources: []plan.Source{{Source: revision.Source{Rollout: rolloutID}}},
				Changes: []revision.Change{{Path: "size", To: revision.Value(strings.Repeat(id, 1000))}},
			})
		}
		return stage
	}
	const oldAge = 2 * closedStageRetention
	commit(func(_ *ledger.View, decision *plan.Decision) {
		decision.Attachments = []plan.Attachment{{Kind: kindRollout, Name: "open", Value: &plan.Rollout{Request: plan.Request{ID: "open"}, Status: plan.StatusForward}}}
		decision.ClosedStages = []*plan.Stage{
			newStage("1", "ended", oldAge, "ended"), newStage("2", "", oldAge, "ended", "other"), newStage("3", "ended", time.Hour, "ended"), newStage("4", "open", oldAge, "open"),
		}
	})
	var batches [][]plan.Attachment
	testsupport.RequireNoError(t, replica.Read(ctx, func(view *ledger.View) (err error) {
		batches, err = ListStageCompactions(view, now, 1, 100)
		return err
	}))
	testsupport.AssertEqual(t, "batches", len(batches), 2)
	for _, batch := range batches {
		commit(func(_ *ledger.View, decision *plan.Decision) { decision.Attachments = batch })
	}
	testsupport.RequireNoError(t, replica.Read(ctx, func(view *ledger.View) error {
		for rolloutID, expected := range map[string][]string{"ended": {"1-ended", "2-ended", "3-ended"}, "other": {"2-other"}, "open": {"4-open"}} {
			var hosts []string
			for index, summary := range testsupport.RequireValue(ListStageSummaries(view, rolloutID)) {
				hosts = append(hosts, testsupport.RequireValue(ListStageHosts(view, rolloutID, index, &summary))...)
			}
			testsupport.AssertEqual(t, "hosts of "+rolloutID, hosts, expected)
		}
		for _, kind := range []string{kindClosedStage, kindSharedValue} {
			count := 0
			for range view.ScanPushRecords(kind, "") {
				count++
			}
			testsupport.AssertEqual(t, "records of kind "+kind, count, 2)
		}
		return nil
	}))
}
