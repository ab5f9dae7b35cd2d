package client

import (
	"context"
	"net/http"

	"github.com/kobaltline/twin/api"
)

// followSearch starts a search, and polls it until it ends. describe returns a document's path and status.
func followSearch[Document any](
	ctx context.Context, c *Client, startPath string, request any, describe func(Document) (string, api.SearchStatus), onProgress func(Document),
) (Document, error) {
	document, err := Call[Document](ctx, c, http.MethodPost, startPath, request)
	if err != nil {
		return document, err
	}
	for failureCount := 0; ; {
		path, status := describe(document)
		if status != api.SearchRunning {
			return document, nil
		}
		onProgress(document)
		next, err := Call[Document](ctx, c, http.MethodGet, path+"?wait=2s", nil)
		switch {
		case err == nil:
			document, failureCount = next, 0
		case ctx.Err() == nil && failureCount < maxWaitFailures && api.HasCode(err, api.CodeUnavailable):
			failureCount++
		default:
			return document, err
		}
	}
}

// RunScan scans the committed config, and returns once the scan has ended.
func (c *Client) RunScan(ctx context.Context, request api.ScanRequest, onProgress func(api.Scan)) (api.Scan, error) {
	describe := func(scan api.Scan) (string, api.SearchStatus) {
		return "/v1/scans/" + EscapeSegment(scan.ID), scan.Status
	}
	return followSearch(ctx, c, "/v1/scans", request, describe, onProgress)
}

// FindSuggestions searches for alternatives to the change of a rehearsal, and returns once the search has ended.
func (c *Client) FindSuggestions(ctx context.Context, id string, request api.SuggestRequest, onProgress func(api.Suggestions)) (api.Suggestions, error) {
	path := formatRehearsalPath(id) + "/suggestions"
	describe := func(document api.Suggestions) (string, api.SearchStatus) { return path, document.Status }
	return followSearch(ctx, c, path, request, describe, onProgress)
}
