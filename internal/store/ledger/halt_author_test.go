package ledger_test

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAHaltKeepsItsAuthorIfARelaysReportCommitsFirst(t *testing.T) {
	f, ctx := newFixture(t)
	request := ledger.HaltRecord{ID: "freeze", CreatedBy: "ann"}
	report := schema.NewRecoveredHalt(request.GetHalt())
	var saved ledger.HaltRecord
	for _, halt := range []ledger.HaltRecord{report, request, report, {ID: "freeze", CreatedBy: "bob"}} {
		saved = testsupport.RequireValue(f.SaveHalt(ctx, halt))
	}
	f.cluster.Read(0, func(view *ledger.View) {
		testsupport.AssertEqual(t, "authors", []string{saved.CreatedBy, slices.Collect(view.ScanHistory(""))[0].Actor}, []string{"ann", "ann"})
	})
}
