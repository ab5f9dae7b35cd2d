package webhook

import (
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

// scriptedReceiver answers with getStatus, and lists the IDs that it has accepted.
type scriptedReceiver struct {
	deliveryQueue
	getStatus func(id string) int
	accepted  []string
}

func newScriptedReceiver(getStatus func(id string) int) *scriptedReceiver {
	r := &scriptedReceiver{getStatus: getStatus}
	r.logger, r.postMessage = slog.New(slog.DiscardHandler), func(message *api.WebhookMessage) error {
		if status := r.getStatus(message.ID); status != http.StatusOK {
			return statusError{message.ID, status}
		}
		r.accepted = append(r.accepted, message.ID)
		return nil
	}
	return r
}

// sendFor calls deliverMessages as Sender.Run does, for duration.
func (r *scriptedReceiver) sendFor(duration time.Duration, ids ...string) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(maxWebhookRetryDelay) {
		for len(ids) > 0 && r.deliverMessages([]*api.WebhookMessage{{ID: ids[0], Time: start}}) == nil {
			ids = ids[1:]
		}
		if len(ids) == 0 {
			_ = r.deliverMessages(nil)
		}
	}
}

func TestMessageThatKeepsFailingBlocksNoLaterOneAndIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isFailing := map[string]bool{"repaired": true, "poison": true}
		r := newScriptedReceiver(func(id string) int {
			if isFailing[id] {
				return http.StatusInternalServerError
			}
			return http.StatusOK
		})
		r.sendFor(5*time.Minute, "repaired", "poison", "halt")
		testsupport.AssertEqual(t, "accepted", r.accepted, []string{"halt"})
		isFailing["repaired"] = false
		r.sendFor(2 * maxDeferredAge)
		testsupport.AssertEqual(t, "deferred while nothing else is accepted", len(r.deferred), 1)
		r.sendFor(5*time.Minute, "last")
		testsupport.AssertEqual(t, "accepted", r.accepted, []string{"halt", "repaired", "last"})
		testsupport.AssertEqual(t, "deferred", len(r.deferred), 0)
	})
}

func TestOutageOfAnyLengthKeepsEveryMessageInOrder(t *testing.T) {
	for _, status := range []int{http.StatusInternalServerError, http.StatusServiceUnavailable} {
		for _, outage := range []time.Duration{5 * time.Minute, 2 * maxDeferredAge} {
			synctest.Test(t, func(t *testing.T) {
				end := time.Now().Add(outage)
				r := newScriptedReceiver(func(id string) int {
					if time.Now().Before(end) {
						if status == http.StatusServiceUnavailable && id != "a" {
							t.Fatalf("message %s has overtaken the first one while the receiver is down", id)
						}
						return status
					}
					return http.StatusOK
				})
				r.sendFor(outage+5*time.Minute, "a", "b", "c", "d", "e")
				testsupport.AssertEqual(t, "accepted", r.accepted, []string{"a", "b", "c", "d", "e"})
			})
		}
	}
}

func TestNextLeaderRepeatsADeferredMessage(t *testing.T) {
	ctx, store := ledgertest.NewContext(t), &replica.Replica{Ledger: ledgertest.Start(t, 1).Servers[0].Ledger}
	// runTerm returns the IDs that the receiver has accepted. It fails the first failedCount messages, which are deferred at once.
	runTerm := func(failedCount int) []string {
		var failed []string
		r := newScriptedReceiver(func(id string) int {
			if len(failed) < failedCount {
				failed = append(failed, id)
			}
			if slices.Contains(failed, id) {
				return http.StatusInternalServerError
			}
			return http.StatusOK
		})
		sender := New(Config{Term: &replica.Term{Context: ctx}, Ledger: store})
		sender.queue = r.deliveryQueue
		for isIdle := false; !isIdle; {
			sender.queue.failingSince = time.Now().Add(-deferralDelay)
			isIdle = testsupport.RequireValue(sender.deliverNextMessage())
		}
		return r.accepted
	}
	runTerm(0) // It saves the first cursor.
	for _, name := range []string{"deferred", "later"} {
		_, _, err := store.CreateToken(ctx, "", name, ledger.RoleViewer, 0, ledger.TokenOrigin{CreatedBy: "operator"})
		testsupport.RequireNoError(t, err)
	}
	testsupport.AssertEqual(t, "accepted message counts by term", []int{len(runTerm(1)), len(runTerm(0)), len(runTerm(0))}, []int{1, 2, 0})
}
