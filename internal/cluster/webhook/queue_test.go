package webhook

import (
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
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
				r := newScriptedReceiver(func(string) int {
					if time.Now().Before(end) {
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
