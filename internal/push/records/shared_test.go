package records

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

func TestLargeFieldIsStoredOnceAndOnlyWhileARecordHasIt(t *testing.T) {
	replica, ctx, mirror := ledgertest.Start(t, 1).Servers[0].Ledger, ledgertest.NewContext(t), NewMirror(0)
	first := testsupport.RequireValue(mirror.EncodeDecision(mirror.State.BeginDecision(time.Now()), ledger.BuiltInScenarios{}))
	testsupport.RequireNoError(t, replica.CommitDecision(ctx, "", first))
	testsupport.WaitUntil(t, "the ledger has version 5", func() bool { return replica.Read(ctx, mirror.Sync) == nil && mirror.hasVersion5 })
	// The return to "a" needs a value that the ledger has had, and deleted.
	for _, letter := range []string{"a", "b", "a"} {
		observed := revision.Values{{Path: "certificate", Value: revision.Value(fmt.Sprintf("%q", strings.Repeat(letter, 1000)))}}
		var reports []ledger.Report
		for index := range 3 {
			host := plan.Host{Identity: plan.Identity{Name: fmt.Sprint("host-", index), Service: "web"}, Observed: observed}
			if previous := mirror.State.GetHost(host.Name); previous != nil {
				host.Version = previous.Version
			}
			reports = append(reports, testsupport.RequireValue(mirror.EncodeAnswer(&plan.Answer{Host: &host})))
		}
		testsupport.AssertEqual(t, "refused reports", testsupport.RequireValue(replica.RecordReports(ctx, reports)), nil)
		sharedValues.Purge()
		testsupport.RequireNoError(t, replica.Read(ctx, func(view *ledger.View) error {
			testsupport.AssertEqual(t, "shared values", len(slices.Collect(view.ScanPushRecords(kindSharedValue, ""))), 1)
			return mirror.Sync(view)
		}))
		testsupport.AssertEqual(t, "observed values", mirror.State.GetHost("host-2").Observed, observed)
	}
}

func TestSlicesThatDifferOutsideTheirSampleAreEncodedApart(t *testing.T) {
	var e encoder
	first := revision.Paths{"a", "b", "c", "d", "e"}
	second := slices.Clone(first)
	second[1] = "bb"
	for _, paths := range []revision.Paths{first, second, slices.Clone(first)} {
		testsupport.AssertEqual(t, "encoding", string(shareSlice(&e, paths)), string(testsupport.RequireValue(json.Marshal(paths))))
	}
}
