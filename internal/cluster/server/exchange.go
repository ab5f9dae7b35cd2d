package server

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	maxJSONBytes    = 8 << 20
	maxJSONDepth    = 32
	bodyReadTimeout = 2 * time.Minute
)

// errorCodes classifies the errors of the stores.
var errorCodes = []struct {
	cause error
	code  api.ErrorCode
}{
	{ledger.ErrInvalid, api.CodeInvalidInput},
	{ledger.ErrNotFound, api.CodeNotFound},
	{ledger.ErrConflict, api.CodeConflict},
	{ledger.ErrUpgradePending, api.CodeConflict},
	{ledger.ErrGateRefused, api.CodeGateRefused},
	{plan.ErrRefused, api.CodeGateRefused},
	{blobstore.ErrInvalidChunk, api.CodeInvalidInput},
	{blobstore.ErrDiskFull, api.CodeStorageFull},
	{blobstore.ErrUnreadable, api.CodeUnavailable},
	{blobstore.ErrNotFound, api.CodeNotFound},
}

// serveJSON adapts a function that returns a response document or an error.
func serveJSON[Response any](handle func(*http.Request) (Response, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response, err := handle(r)
		writeResult(w, response, err)
	})
}

func writeResult(w http.ResponseWriter, document any, err error) {
	if err != nil {
		writeError(w, err)
		return
	}
	writeJSON(w, http.StatusOK, document)
}

// jsonWriter is a document with its own encoder. encoding/json would parse a json.Marshaler's output again.
type jsonWriter interface{ WriteJSON(io.Writer) error }

func writeJSON(w http.ResponseWriter, status int, document any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	// An error means that the client has gone.
	if custom, hasEncoder := document.(jsonWriter); hasEncoder {
		_ = custom.WriteJSON(w)
	} else {
		_ = json.NewEncoder(w).Encode(document)
	}
}

func writeError(w http.ResponseWriter, err error) {
	converted := api.ConvertError(err)
	for _, entry := range errorCodes {
		if errors.Is(err, entry.cause) {
			converted.Code = entry.code
			break
		}
	}
	if converted.Code == api.CodeUnavailable {
		converted.RetryAfterSeconds = max(1, converted.RetryAfterSeconds)
	}
	if converted.RetryAfterSeconds > 0 {
		w.Header().Set("Retry-After", fmt.Sprint(math.Ceil(converted.RetryAfterSeconds)))
	}
	if converted.Code == api.CodeUnauthenticated {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, converted.Code.HTTPStatus(), api.ErrorDocument{Error: converted})
}

// bufferedBody replaces a request body that was read, so that it can be read again or forwarded.
type bufferedBody struct {
	io.ReadCloser
	data []byte
	err  error
}

func readBody(r *http.Request, maxBytes int64) ([]byte, error) {
	body, isBuffered := r.Body.(bufferedBody)
	if !isBuffered {
		body.data, body.err = readLimitedBody(r, maxBytes)
		body.ReadCloser = io.NopCloser(bytes.NewReader(body.data))
		r.Body = body
	}
	return body.data, body.err
}

func readLimitedBody(r *http.Request, maxBytes int64) ([]byte, error) {
	tooLarge := api.Errorf(api.CodeTooLarge, "the request body exceeds %d bytes", maxBytes)
	if r.ContentLength > maxBytes {
		return nil, tooLarge
	}
	data, err := io.ReadAll(io.LimitReader(r.Body, maxBytes+1))
	if int64(len(data)) > maxBytes {
		return nil, tooLarge
	}
	return data, err
}

// decodeBody decodes the JSON body of a request.
func decodeBody[Document any](r *http.Request) (document Document, err error) {
	data, err := readBody(r, maxJSONBytes)
	if err != nil {
		return document, err
	}
	err = decodeStrictJSON(data, &document)
	return document, err
}

// decodeStrictJSON rejects unknown fields, trailing data and deep nesting.
func decodeStrictJSON(data []byte, document any) error {
	if !json.Valid(data) {
		return api.Errorf(api.CodeInvalidInput, "the request body is not JSON: %v", json.Unmarshal(data, new(json.RawMessage)))
	}
	if exceedsMaxDepth(data) {
		return api.Errorf(api.CodeInvalidInput, "the request body nests deeper than %d levels", maxJSONDepth)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(document); err != nil {
		return api.Errorf(api.CodeInvalidInput, "invalid request body: %v", err)
	}
	return nil
}

func exceedsMaxDepth(validJSON []byte) bool {
	decoder := json.NewDecoder(bytes.NewReader(validJSON))
	decoder.UseNumber()
	for depth := 0; depth <= maxJSONDepth; {
		switch token, err := decoder.Token(); {
		case err != nil:
			return false
		case token == json.Delim('[') || token == json.Delim('{'):
			depth++
		case token == json.Delim(']') || token == json.Delim('}'):
			depth--
		}
	}
	return true
}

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

// refuseReusedKey answers conflict if the caller has sent the idempotency key to this route with another path or body.
// Acting would repeat a retry whose body was generated again, and returning the first outcome would skip another request.
func (s *Server) refuseReusedKey(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.bindKey(r); err != nil {
			writeError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Server) bindKey(r *http.Request) error {
	body, err := readBody(r, maxJSONBytes)
	var options struct {
		DryRun bool `json:"dry_run"`
	}
	_ = json.Unmarshal(body, &options) // The handler refuses an invalid body.
	if err != nil || options.DryRun || r.Header.Get(api.RequestIDHeader) == "" {
		return err
	}
	return s.ledger.CallWithTimeout(r.Context(), func(ctx context.Context) error {
		isOldKey := false
		err := s.ledger.Read(ctx, func(view *ledger.View) (err error) {
			isOldKey, err = checkVersion2Key(r, view)
			return err
		})
		if err != nil || isOldKey {
			return err
		}
		requestID := getRequestID(r)
		firstIDs, err := s.ledger.SaveTargets(ctx, getKeyDigest(r)+" "+r.Pattern, []string{requestID})
		if err == nil && firstIDs[0] != requestID {
			return newReusedKeyError(r)
		}
		return err
	})
}

func newReusedKeyError(r *http.Request) error {
	return api.Errorf(api.CodeConflict, "the %s was already used for %s with another path or body", api.RequestIDHeader, r.Pattern)
}

// callCommand passes the ID and the decoded body of r to command.
func callCommand[Request, Response any](r *http.Request, command func(context.Context, string, Request) (Response, error)) (response Response, err error) {
	request, err := decodeBody[Request](r)
	if err != nil {
		return response, err
	}
	return command(r.Context(), getRequestID(r), request)
}

// parseQuery returns the value of a query parameter, or fallback if it is absent.
func parseQuery[Value int | time.Duration](r *http.Request, name string, parse func(string) (Value, error), fallback, limit Value) (Value, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return fallback, nil
	}
	value, err := parse(text)
	if err != nil || value < 0 || value > limit {
		return 0, api.Errorf(api.CodeInvalidInput, "query parameter %s=%.80q must be between 0 and %v", name, text, limit)
	}
	return value, nil
}
