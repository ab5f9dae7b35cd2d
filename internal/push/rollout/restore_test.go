package rollout

import (
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

func TestHostConfirmsAgainWhenARestoredLedgerListsIt(t *testing.T) {
	update := &twinv1.ConfigUpdate{Rollout: "a"}
	h := NewHost(&twinv1.HostState{Layers: []*twinv1.ConfigLayer{{Update: update}}}, 0)
	apply := h.ReceiveReply(0, requestPermit(h, update))
	if request, _ := h.PollRequest(0); apply != nil || len(request.GetReports()) != 1 {
		t.Errorf("apply = %v, request = %v; expected no apply and one report", apply, request)
	}
}
