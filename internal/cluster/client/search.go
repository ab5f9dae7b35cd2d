package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/kobaltline/twin/api"
)

// followSearch starts a search, and polls it until it ends. A search lives in the leader's memory, so it is started
// again after a change of leader. describe returns a document's path and status.
func followSearch[Document any](
	ctx context.Context, c *Client, startPath string, request any, describe func(Document) (string, api.SearchStatus), onProgress func(Document),
) (Document, error) {
	document, err := Call[Document](ctx, c, http.MethodPost, startPath, request)
	for restartCount := 0; err == nil; {
		path, status := describe(document)
		if status != api.SearchRunning {
			break
		}
		onProgress(document)
		document, err = Call[Document](ctx, c, http.MethodGet, path+"?wait=2s", nil)
		if api.HasCode(err, api.CodeNotFound) && restartCount < maxWaitFailures {
			restartCount++
			document, err = Call[Document](ctx, c, http.MethodPost, startPath, request)
		} else if api.HasCode(err, api.CodeNotFound) {
			err = api.Errorf(api.CodeUnavailable, "the leader changed %d times during the search", restartCount+1)
		}
	}
	return document, err
}

// RunScan scans the committed config, and returns once the scan has ended.
func (c *Client) RunScan(ctx context.Context, request api.ScanRequest, onProgress func(api.Scan)) (api.Scan, error) {
	describe := func(scan api.Scan) (string, api.SearchStatus) {
		return "/v1/scans/" + url.PathEscape(scan.ID), scan.Status
	}
	return followSearch(ctx, c, "/v1/scans", request, describe, onProgress)
}

// FindSuggestions searches for alternatives to the change of a rehearsal, and returns once the search has ended.
func (c *Client) FindSuggestions(ctx context.Context, id string, request api.SuggestRequest, onProgress func(api.Suggestions)) (api.Suggestions, error) {
	path := formatRehearsalPath(id) + "/suggestions"
	describe := func(document api.Suggestions) (string, api.SearchStatus) { return path, document.Status }
	return followSearch(ctx, c, path, request, describe, onProgress)
}
