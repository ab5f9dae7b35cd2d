// Package webhook notifies an HTTP receiver of the history's events, of finished rehearsals and of needed approvals.
package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
)

// Config holds the dependencies of a Sender.
type Config struct {
	Term     *replica.Term
	Ledger   *replica.Replica
	Logger   *slog.Logger
	Receiver Receiver
}

// Sender serves one term of the leader.
type Sender struct {
	term     *replica.Term
	ledger   *replica.Replica
	logger   *slog.Logger
	receiver Receiver
	queue    deliveryQueue
	// unsavedCursor is nil unless messages after the ledger's cursor have been delivered or deferred.
	unsavedCursor *ledger.NotificationCursor
}

// New starts no goroutine.
func New(config Config) *Sender {
	s := &Sender{term: config.Term, ledger: config.Ledger, logger: config.Logger, receiver: config.Receiver}
	s.queue = deliveryQueue{postMessage: s.postMessage, logger: s.logger}
	return s
}

// formatApprovalText returns the chat line of pending.
func formatApprovalText(pending *api.PendingApproval) string {
	teams := slices.Clone(pending.AwaitedTeams)
	if index := slices.Index(teams, spec.OperatorsTeam); index >= 0 {
		teams[index] = "an operator"
	}
	return "rehearsal " + pending.Rehearsal.ID + " by " + pending.Rehearsal.Submitter + " waits for the approval of " + strings.Join(teams, ", ")
}

const (
	webhookTimeout       = 10 * time.Second
	minWebhookRetryDelay = 250 * time.Millisecond
	maxWebhookRetryDelay = time.Minute
)

// webhookTransport pings HTTP/2 connections, because a request's timeout does not close one that has gone silent.
var webhookTransport = &http.Transport{
	Proxy: http.ProxyFromEnvironment, TLSHandshakeTimeout: webhookTimeout, IdleConnTimeout: time.Minute,
	HTTP2: &http.HTTP2Config{SendPingTimeout: webhookTimeout / 2, PingTimeout: webhookTimeout / 2},
}

// Receiver is the receiver of the cluster's notifications.
type Receiver struct {
	// URL is empty if there is none. It may hold a credential, so it is never logged.
	URL string
	// Secret, if it is not empty, signs each message.
	Secret string
}

// Run delivers each notification at least once, until the term ends. The ledger keeps the position.
func (s *Sender) Run() {
	if s.receiver.URL == "" {
		return
	}
	changed, unsubscribe := s.ledger.Subscribe(ledger.TableHistory, ledger.TableRehearsals)
	defer unsubscribe()
	for retryDelay := minWebhookRetryDelay; s.term.Err() == nil; {
		isIdle, err := s.deliverNextMessage()
		wake, retry := changed, (<-chan time.Time)(nil)
		if err == nil {
			if retryDelay = minWebhookRetryDelay; len(s.queue.deferred) > 0 {
				retry = time.After(maxWebhookRetryDelay)
			}
		} else if s.term.Err() == nil {
			s.logger.Warn("cannot deliver a webhook message", "error", err, "retry_delay", retryDelay.String())
			wake, retry, retryDelay = nil, time.After(retryDelay), min(2*retryDelay, maxWebhookRetryDelay)
		}
		if err == nil && !isIdle {
			continue
		}
		select {
		case <-s.term.Done():
		case <-wake:
		case <-retry:
		}
	}
}

// deliverNextMessage advances the queue by one entry of the ledger. The saved cursor stays before every deferred message.
func (s *Sender) deliverNextMessage() (isIdle bool, err error) {
	var cursor ledger.NotificationCursor
	var messages []*api.WebhookMessage
	err = s.ledger.ReadLocal(func(view *ledger.View) (err error) {
		saved, isSaved := view.GetNotificationCursor()
		previous := *cmp.Or(s.unsavedCursor, &saved)
		cursor = previous
		messages, err = s.takeNextMessages(view, &cursor)
		// The migration of an older ledger adds past events, which are no news.
		isIdle = isSaved && cursor == previous || !view.HasCurrentConfig()
		return err
	})
	if err == nil {
		err = s.queue.deliverMessages(messages)
	}
	if err != nil || isIdle && s.unsavedCursor == nil {
		return isIdle, err
	}
	if s.unsavedCursor = &cursor; len(s.queue.deferred) > 0 {
		return isIdle, nil
	}
	if err = s.ledger.CallWithTimeout(s.term, func(ctx context.Context) error { return s.ledger.SaveNotificationCursor(ctx, cursor) }); err == nil {
		s.unsavedCursor = nil
	}
	return false, err
}

// isEventNext merges the history and the finished rehearsals by time. A halt does not wait behind a burst of rehearsals.
func isEventNext(view *ledger.View, cursor ledger.NotificationCursor) bool {
	event, hasEvent := view.TakeNextEvent(&cursor)
	finishCount := cursor.FinishCount
	finished, _ := view.TakeNextFinished(&cursor)
	return cursor.FinishCount == finishCount || hasEvent && (event.Kind == ledger.EventHalted || event.Time.Before(finished.FinishedAt))
}

// takeNextMessages skips the rehearsals of stages.
func (s *Sender) takeNextMessages(view *ledger.View, cursor *ledger.NotificationCursor) ([]*api.WebhookMessage, error) {
	if isEventNext(view, *cursor) {
		stored, found := view.TakeNextEvent(cursor)
		if !found {
			return nil, nil
		}
		event := document.ConvertEvent(stored)
		text := fmt.Sprintf("%s by %s", event.Action, event.Actor)
		if event.Rollout != "" {
			text = fmt.Sprintf("rollout %s: %s", event.Rollout, text)
		} else if event.Rehearsal != "" {
			text = fmt.Sprintf("rehearsal %s: %s", event.Rehearsal, text)
		}
		return []*api.WebhookMessage{{ID: view.FormatEventID(stored), Event: event.Action, Time: event.Time, Text: text, History: &event}}, nil
	}
	stored, found := view.TakeNextFinished(cursor)
	if !found || stored.Submitter == schema.GateActor {
		return nil, nil
	}
	record, err := rehearsalrecord.Decode(stored)
	if err != nil {
		return nil, err
	}
	policy, err := s.ledger.ReadPolicy(view)
	if err != nil {
		return nil, err
	}
	messages := []*api.WebhookMessage{{
		ID: "rehearsal-" + record.ID, Event: api.EventRehearsalFinished, Time: record.FinishedAt,
		Text:      fmt.Sprintf("rehearsal %s by %s: %s", record.ID, record.Submitter, record.Status),
		Rehearsal: new(record.BuildSummary(view, scheduler.Progress{}, policy.Required)),
	}}
	pending, err := rehearsalrecord.FindPendingApproval(view, record, policy)
	if pending != nil {
		messages = append(messages, &api.WebhookMessage{
			ID: "approval-" + record.ID, Event: api.EventApprovalNeeded, Time: record.FinishedAt, Text: formatApprovalText(pending), Approval: pending,
		})
	}
	return messages, err
}

// postMessage drops a message that the receiver rejects as such, because it would block all later ones.
func (s *Sender) postMessage(message *api.WebhookMessage) error {
	ctx, cancel := context.WithTimeout(s.term, webhookTimeout)
	defer cancel()
	body, encodeError := json.Marshal(message)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.receiver.URL, bytes.NewReader(body))
	if err = cmp.Or(encodeError, err); err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	if s.receiver.Secret != "" {
		signature := hmac.New(sha256.New, []byte(s.receiver.Secret))
		signature.Write(body)
		request.Header.Set(api.WebhookSignatureHeader, fmt.Sprintf("sha256=%x", signature.Sum(nil)))
	}
	// Unlike a client, a transport follows no redirect, and its errors do not contain the URL.
	response, err := webhookTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch status := response.StatusCode; {
	case status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge || status == http.StatusUnprocessableEntity:
		s.logger.Warn("the webhook's receiver rejected a message", "message", message.ID, "status", status)
	case status >= http.StatusMultipleChoices:
		return statusError{message.ID, status}
	}
	return nil
}
