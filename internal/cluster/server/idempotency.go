package server

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// getKeyDigest returns a hexadecimal ID that is equal for one caller's requests with one idempotency key,
// and otherwise unique. It suits a handler that refuses a reused key with other content.
func getKeyDigest(r *http.Request) string {
	key := r.Header.Get(api.RequestIDHeader)
	if key == "" {
		key = rand.Text()
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", getCaller(r).Name, key))
	return hex.EncodeToString(digest[:16])
}

// getRequestID returns an ID that is equal for the retries of one caller's request: those with the same
// idempotency key, method, path and JSON value. It starts with 32 hexadecimal digits that depend on all of these.
func getRequestID(r *http.Request) string {
	body, _ := readBody(r, maxJSONBytes) // A handler that needs the body gets the error again.
	var value any = map[string]any{}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	if len(body) == 0 || decoder.Decode(&value) == nil {
		body, _ = json.Marshal(value) // A decoded value always encodes.
	}
	keyDigest := getKeyDigest(r)
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s %q %s", keyDigest, r.Method, r.URL.Path, body))
	return ledger.FormatRequestID(hex.EncodeToString(digest[:16]), keyDigest)
}

// maxStoredResponseBytes bounds the ledger's growth. The retry of a request with a larger response finds the outcomes of its commands instead.
const maxStoredResponseBytes = 32 << 10

// selfIdempotentHandler needs no stored key: its request names its one effect, or it has none in the ledger.
// The submission of a rehearsal binds its key in its only command, which keeps two commits out of its latency.
type selfIdempotentHandler struct{ http.Handler }

// unstoredResponseHandler answers a retry itself, from the outcomes of its commands. Its response has a secret, which the ledger must not hold,
// or is a decision of the gate, which holds only for the present state.
type unstoredResponseHandler struct{ http.Handler }

// usesIdempotencyKey is true for every route that can change the ledger, except for those that must work without a majority or a caller.
func (entry route) usesIdempotencyKey() bool {
	_, isSelfIdempotent := entry.handler.(selfIdempotentHandler)
	isRead := strings.HasPrefix(entry.pattern, "GET ") || strings.HasPrefix(entry.pattern, "/")
	return !isSelfIdempotent && !isRead && entry.access.tokenRole != "" && !entry.access.allowsStaleToken
}

// enforceIdempotency returns the handler of entry. It binds an idempotency key to the caller's first request on that route, and
// answers conflict to another path or body: acting would repeat a retry whose body was generated again, and returning the first
// outcome would skip another request. It stores the first success before it answers, and gives that to each retry.
// A retry without one reaches the handler, whose commands have getRequestID.
func (s *Server) enforceIdempotency(entry route) http.Handler {
	if !entry.usesIdempotencyKey() {
		return entry.handler
	}
	_, isUnstored := entry.handler.(unstoredResponseHandler)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(api.RequestIDHeader) == "" || isDryRun(r) {
			entry.handler.ServeHTTP(w, r)
			return
		}
		stored, err := s.bindKey(r)
		switch {
		case err != nil:
			writeError(w, err)
		case stored != nil:
			writeJSON(w, http.StatusOK, stored)
		case isUnstored || r.Header.Get(forwardedHeader) != "": // The forwarding server stores the response.
			entry.handler.ServeHTTP(w, r)
		default:
			s.serveAndStore(w, r, entry.handler)
		}
	})
}

func isDryRun(r *http.Request) bool {
	body, _ := readBody(r, maxJSONBytes) // bindKey gets the error again.
	var options struct {
		DryRun bool `json:"dry_run"`
	}
	_ = json.Unmarshal(body, &options) // The handler refuses an invalid body.
	return options.DryRun
}

// bindKey returns the stored response of r, or nil.
func (s *Server) bindKey(r *http.Request) (stored json.RawMessage, err error) {
	if _, err := readBody(r, maxJSONBytes); err != nil {
		return nil, err
	}
	requestID, bindingID := getRequestID(r), getKeyDigest(r)+" "+r.Pattern
	var firstIDs []string
	// The request's authentication has made a linearizable read.
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		if responses := view.FindTargets(formatResponseID(r)); len(responses) > 0 {
			stored = json.RawMessage(responses[0])
		}
		firstIDs = view.FindTargets(bindingID)
		return nil
	})
	if err != nil {
		return stored, err
	}
	if firstIDs == nil {
		err = s.ledger.CallWithTimeout(r.Context(), func(ctx context.Context) (err error) {
			firstIDs, err = s.ledger.SaveTargets(ctx, bindingID, []string{requestID})
			return err
		})
	}
	if err == nil && firstIDs[0] != requestID {
		err = newReusedKeyError(r)
	}
	return stored, err
}

// formatResponseID depends on the route too, because one key can serve several.
func formatResponseID(r *http.Request) string { return getRequestID(r)[:32] + " response" }

// bufferedResponse holds back a handler's status and body.
type bufferedResponse struct {
	header http.Header
	status int
	bytes.Buffer
}

func (b *bufferedResponse) Header() http.Header    { return b.header }
func (b *bufferedResponse) WriteHeader(status int) { b.status = status }

// serveAndStore answers unavailable if it cannot store a success, because a retry could then act on a later state.
func (s *Server) serveAndStore(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	response := &bufferedResponse{header: w.Header(), status: http.StatusOK}
	handler.ServeHTTP(response, r)
	w.Header().Del("Content-Length")
	if response.status == http.StatusOK && response.Len() <= maxStoredResponseBytes {
		if err := s.ledger.CallWithTimeout(r.Context(), func(ctx context.Context) error {
			_, err := s.ledger.SaveTargets(ctx, formatResponseID(r), []string{response.String()})
			return err
		}); err != nil {
			writeError(w, err)
			return
		}
	}
	w.WriteHeader(response.status)
	_, _ = response.WriteTo(w) // An error means that the client has gone.
}

func newReusedKeyError(r *http.Request) error {
	return api.Errorf(api.CodeConflict, "the %s was already used for %s with another path or body", api.RequestIDHeader, r.Pattern)
}
