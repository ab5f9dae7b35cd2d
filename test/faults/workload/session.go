package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/faults/history"
)

const (
	// The timeout of an attempt starts short and grows, so that abandoned attempts race with their retries.
	firstAttemptTimeout = 700 * time.Millisecond
	maxAttemptTimeout   = 20 * time.Second
	maxRetryDelay       = 200 * time.Millisecond
)

var tokenSecretPattern = regexp.MustCompile(`"token":\s*"[^"]*"`)

// session is one sequential client. It does not use package client's retries, which hide attempts.
type session struct {
	*Workload
	name string
	// index counts the sessions of one client group.
	index  int
	token  string
	random *rand.Rand
	// serverIndex selects the server of the next attempt.
	serverIndex int
	// ownedIDs are the tokens or snapshots that the session has created and not yet removed.
	ownedIDs []string
	// interventions are the acknowledged resumes, reverts and aborts that repeatInterventions sends again.
	interventions []request
	// completedCount counts the session's completed rollouts.
	completedCount int
	// watchdog ends the final reads when one of them stalls. It is nil in other sessions.
	watchdog *time.Timer
}

// request is the part of an exchange that all attempts share. A body of type []byte is sent as it
// is and is not recorded; any other body is sent as JSON.
type request struct {
	method, path, id string
	body             any
}

func (s *session) newRequest(method, path string, body any) request {
	return request{method, path, s.newName(), body}
}

func (s *session) newName() string { return fmt.Sprintf("%s-%d", s.name, s.sequence.Add(1)) }

func (s *session) sleepUpTo(ctx context.Context, maximum time.Duration) {
	sleep(ctx, time.Duration(s.random.Int64N(int64(maximum))))
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// call sends a request to a random server, and repeats it under one request ID until a reply is
// definite. The error of a refusal wraps an *api.Error.
func call[Response any](ctx context.Context, s *session, method, path string, body any) (Response, error) {
	s.serverIndex = s.random.IntN(len(s.config.Servers))
	return callSameServer[Response](ctx, s, method, path, body)
}

// callSameServer is call with the first attempt on the server that answered last.
func callSameServer[Response any](ctx context.Context, s *session, method, path string, body any) (Response, error) {
	return decodeReply[Response](s.sendUntilDefinite(ctx, s.newRequest(method, path, body)))
}

func decodeReply[Response any](exchange *history.Exchange) (response Response, err error) {
	if exchange.IsSuccess() {
		err = json.Unmarshal(exchange.Response, &response)
		return response, err
	}
	var document api.ErrorDocument
	if json.Unmarshal(exchange.Response, &document) != nil || document.Error == nil {
		return response, fmt.Errorf("%v", exchange)
	}
	return response, fmt.Errorf("%v: %w", exchange, document.Error)
}

// sendUntilDefinite returns the last attempt, which is indefinite only if ctx has ended.
func (s *session) sendUntilDefinite(ctx context.Context, r request) *history.Exchange {
	for timeout := firstAttemptTimeout; ; {
		exchange := s.sendOnce(ctx, r, timeout)
		if exchange.IsDefinite() || ctx.Err() != nil {
			return exchange
		}
		if exchange.ReturnTime.Sub(exchange.CallTime) >= timeout {
			timeout = min(timeout*3/2, maxAttemptTimeout)
		}
		s.serverIndex = (s.serverIndex + 1) % len(s.config.Servers)
		s.sleepUpTo(ctx, maxRetryDelay)
	}
}

// recordExchange records the exchange that perform completes.
func (s *session) recordExchange(r request, perform func(exchange *history.Exchange, body []byte) (reply []byte, err error)) *history.Exchange {
	exchange := &history.Exchange{Client: s.name, Method: r.method, Path: r.path, RequestID: r.id}
	body, isRaw := r.body.([]byte)
	if !isRaw && r.body != nil {
		body, _ = json.Marshal(r.body) // The API's request types always encode.
		exchange.Request = body
	}
	exchange.CallTime = s.recorder.ReadClock()
	reply, err := perform(exchange, body)
	exchange.ReturnTime = s.recorder.ReadClock()
	if err != nil {
		exchange.Status, exchange.Error = 0, err.Error()
	}
	if json.Valid(reply) {
		exchange.Response = reply
	}
	if exchange.Matches("GET /v1/chunks/*") {
		exchange.ResponseDigest = snapshot.ComputeDigest(reply)
	}
	redacted := *exchange
	redacted.Response = tokenSecretPattern.ReplaceAll(exchange.Response, []byte(`"token":""`))
	s.recorder.Append(history.History{Exchanges: []*history.Exchange{&redacted}})
	return exchange
}

func (s *session) sendOnce(ctx context.Context, r request, timeout time.Duration) *history.Exchange {
	return s.recordExchange(r, func(exchange *history.Exchange, body []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		exchange.Server = s.config.Servers[s.serverIndex]
		httpRequest, err := http.NewRequestWithContext(ctx, r.method, "https://"+exchange.Server+r.path, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		httpRequest.Header.Set("Authorization", "Bearer "+s.token)
		httpRequest.Header.Set(api.RequestIDHeader, r.id)
		response, err := s.httpClient.Do(httpRequest)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		exchange.Status = response.StatusCode
		return io.ReadAll(response.Body)
	})
}

// runCommand runs a CLI command that is equivalent to r. Its status is 200 if it prints a document
// with an ID, and otherwise 0, because the command's own retries are not visible.
func (s *session) runCommand(ctx context.Context, r request, arguments ...string) *history.Exchange {
	return s.recordExchange(r, func(exchange *history.Exchange, _ []byte) ([]byte, error) {
		command := exec.CommandContext(ctx, s.options.Executable, append(arguments, "--json")...)
		command.Env = append(os.Environ(), client.ConfigVariable+"="+s.options.ClientConfigPath, client.TokenVariable+"="+s.token)
		output, err := command.Output()
		exchange.ExitCode = new(command.ProcessState.ExitCode())
		var document struct{ ID string }
		if json.Unmarshal(output, &document) != nil || document.ID == "" {
			return output, err
		}
		exchange.Status = http.StatusOK
		return output, nil
	})
}
