package webhook

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
)

const (
	// A message that has failed for deferralDelay no longer blocks later ones, unless maxDeferredCount have been deferred.
	deferralDelay    = 2 * time.Minute
	maxDeferredCount = 100
	// A deferred message is dropped from maxDeferredAge on, if the receiver has accepted another since the previous attempt.
	maxDeferredAge = 24 * time.Hour
)

// statusError is the receiver's answer to a message that must be repeated.
type statusError struct {
	messageID string
	status    int
}

func (e statusError) Error() string {
	return fmt.Sprintf("the receiver answered message %s with status %d", e.messageID, e.status)
}

// mayConcernOneMessage is false for an error that shows a receiver which is down, overloaded or misconfigured. Those keep the order.
func mayConcernOneMessage(err error) bool {
	answer, hasAnswer := errors.AsType[statusError](err)
	general := []int{http.StatusUnauthorized, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}
	return hasAnswer && answer.status >= http.StatusBadRequest && !slices.Contains(general, answer.status)
}

// deliveryQueue posts messages in their order, except that it defers those which the receiver keeps failing.
type deliveryQueue struct {
	postMessage func(*api.WebhookMessage) error
	logger      *slog.Logger

	deferred []*api.WebhookMessage
	// retriedAt is the time of the last attempt of deferred. hasAccepted is true if a message has succeeded since.
	retriedAt   time.Time
	hasAccepted bool
	// failingSince is zero unless the next message has failed.
	failingSince time.Time
}

// deliverMessages returns nil once each of messages is delivered or deferred. After an error it must get them again.
func (q *deliveryQueue) deliverMessages(messages []*api.WebhookMessage) error {
	// After an outage, the older messages go first.
	if !q.hasAccepted && len(messages) > 0 || time.Since(q.retriedAt) >= maxWebhookRetryDelay {
		q.retryDeferred()
	}
	for _, message := range messages {
		if slices.ContainsFunc(q.deferred, func(other *api.WebhookMessage) bool { return other.ID == message.ID }) {
			continue
		}
		err := q.postMessage(message)
		if err == nil {
			q.hasAccepted = true
			continue
		}
		if q.failingSince.IsZero() || !mayConcernOneMessage(err) {
			q.failingSince = time.Now()
		}
		if time.Since(q.failingSince) < deferralDelay || len(q.deferred) == maxDeferredCount {
			return err
		}
		q.logger.Warn("later webhook messages no longer wait for one that keeps failing", "message", message.ID, "error", err)
		q.deferred, q.failingSince = append(q.deferred, message), time.Time{}
	}
	q.failingSince = time.Time{}
	return nil
}

// retryDeferred ends at an error of the receiver as a whole.
func (q *deliveryQueue) retryDeferred() {
	hadAccepted := q.hasAccepted
	q.retriedAt, q.hasAccepted = time.Now(), false
	for _, message := range slices.Clone(q.deferred) {
		err, index := q.postMessage(message), slices.Index(q.deferred, message)
		switch {
		case err == nil:
		case !mayConcernOneMessage(err):
			return
		case hadAccepted && time.Since(message.Time) >= maxDeferredAge:
			q.logger.Warn("dropped a webhook message that the receiver keeps failing", "message", message.ID, "error", err)
		default:
			continue
		}
		q.deferred = slices.Delete(q.deferred, index, index+1)
	}
}
