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
