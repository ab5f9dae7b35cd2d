package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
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
