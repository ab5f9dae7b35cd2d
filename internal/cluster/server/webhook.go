package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/scheduler"
	"github.com/kobaltline/twin/internal/store/ledger"
)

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

// Webhook is the receiver of the cluster's notifications.
type Webhook struct {
	// URL is empty if there is none. It may hold a credential, so it is never logged.
	URL string
	// Secret, if it is not empty, signs each message.
	Secret string
}

// runWebhook delivers each notification at least once, until the term ends. The ledger keeps the position.
func (l *leaderState) runWebhook() {
	if l.config.Webhook.URL == "" {
		return
	}
	changed, unsubscribe := l.ledger.Subscribe(ledger.TableHistory, ledger.TableRehearsals)
	defer unsubscribe()
	for retryDelay := minWebhookRetryDelay; l.term.Err() == nil; {
		isIdle, err := l.deliverNextMessage()
		wake, retry := changed, (<-chan time.Time)(nil)
		if err == nil {
			retryDelay = minWebhookRetryDelay
		} else if l.term.Err() == nil {
			l.logger.Warn("cannot deliver a webhook message", "error", err, "retry_delay", retryDelay.String())
			wake, retry, retryDelay = nil, time.After(retryDelay), min(2*retryDelay, maxWebhookRetryDelay)
		}
		if err == nil && !isIdle {
			continue
		}
		select {
		case <-l.term.Done():
		case <-wake:
		case <-retry:
		}
	}
}

func (l *leaderState) deliverNextMessage() (isIdle bool, err error) {
	var cursor ledger.NotificationCursor
	var messages []*api.WebhookMessage
	err = l.ledger.ReadLocal(func(view *ledger.View) (err error) {
		saved, isSaved := view.GetNotificationCursor()
		cursor = saved
		messages, err = l.takeNextMessages(view, &cursor)
		// The migration of an older ledger adds past events, which are no news.
		isIdle = isSaved && cursor == saved || !view.HasCurrentConfig()
		return err
	})
	for index := 0; index < len(messages) && err == nil; index++ {
		err = l.postMessage(messages[index])
	}
	if err != nil || isIdle {
		return isIdle, err
	}
	return false, l.callLedger(l.term, func(ctx context.Context) error { return l.ledger.SaveNotificationCursor(ctx, cursor) })
}

// takeNextMessages prefers the history, so that a halt does not wait behind a burst of rehearsals.
// It skips the rehearsals of stages.
func (l *leaderState) takeNextMessages(view *ledger.View, cursor *ledger.NotificationCursor) ([]*api.WebhookMessage, error) {
	if stored, found := view.TakeNextEvent(cursor); found {
		event := convertEvent(stored)
		text := fmt.Sprintf("%s by %s", event.Action, event.Actor)
		if event.Rollout != "" {
			text = fmt.Sprintf("rollout %s: %s", event.Rollout, text)
		} else if event.Rehearsal != "" {
			text = fmt.Sprintf("rehearsal %s: %s", event.Rehearsal, text)
		}
		return []*api.WebhookMessage{{ID: view.FormatEventID(stored), Event: event.Action, Time: event.Time, Text: text, History: &event}}, nil
	}
	stored, found := view.TakeNextFinished(cursor)
	if !found || stored.Submitter == gateSubmitter {
		return nil, nil
	}
	record, err := decodeRehearsal(stored)
	if err != nil {
		return nil, err
	}
	policy, err := l.readPolicy(view)
	if err != nil {
		return nil, err
	}
	messages := []*api.WebhookMessage{{
		ID: "rehearsal-" + record.ID, Event: api.EventRehearsalFinished, Time: record.FinishedAt,
		Text:      fmt.Sprintf("rehearsal %s by %s: %s", record.ID, record.Submitter, record.Status),
		Rehearsal: new(record.buildSummary(view, scheduler.Progress{}, policy.required)),
	}}
	pending, err := findPendingApproval(view, record, policy)
	if pending != nil {
		messages = append(messages, &api.WebhookMessage{
			ID: "approval-" + record.ID, Event: api.EventApprovalNeeded, Time: record.FinishedAt, Text: formatApprovalText(pending), Approval: pending,
		})
	}
	return messages, err
}

// postMessage drops a message that the receiver rejects as such, because it would block all later ones.
func (l *leaderState) postMessage(message *api.WebhookMessage) error {
	ctx, cancel := context.WithTimeout(l.term, webhookTimeout)
	defer cancel()
	body, encodeError := json.Marshal(message)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.config.Webhook.URL, bytes.NewReader(body))
	if err = cmp.Or(encodeError, err); err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	if l.config.Webhook.Secret != "" {
		signature := hmac.New(sha256.New, []byte(l.config.Webhook.Secret))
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
		l.logger.Warn("the webhook's receiver rejected a message", "message", message.ID, "status", status)
	case status >= http.StatusMultipleChoices:
		return fmt.Errorf("the receiver answered message %s with status %d", message.ID, status)
	}
	return nil
}
