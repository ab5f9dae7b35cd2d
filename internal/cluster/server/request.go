package server

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/kobaltline/twin/api"
)

const (
	maxJSONBytes    = 8 << 20
	maxJSONDepth    = 32
	bodyReadTimeout = 2 * time.Minute
)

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
