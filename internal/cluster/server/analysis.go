package server

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/controller"
)

func (l *leaderState) getPlayback(r *http.Request) (json.RawMessage, error) {
	service := strings.ToValidUTF8(r.URL.Query().Get("service"), "\uFFFD") // Protobuf strings must be valid UTF-8.
	if len(service) > maxServiceNameBytes {
		return nil, api.Errorf(api.CodeInvalidInput, "query parameter service exceeds %d bytes", maxServiceNameBytes)
	}
	return l.dispatcher.AnalyzeVerdict(r.Context(), r.PathValue("id"), r.URL.Query().Get("scenario"), &twinv1.Analysis{Service: service})
}

func (l *leaderState) getAblation(r *http.Request) (json.RawMessage, error) {
	names := slices.Compact(slices.Sorted(strings.SplitSeq(r.URL.Query().Get("frozen"), ",")))
	for _, name := range names {
		if _, err := controller.ParseRole(name); err != nil {
			return nil, api.Errorf(api.CodeInvalidInput, "query parameter frozen: %v", err)
		}
	}
	return l.dispatcher.AnalyzeVerdict(r.Context(), r.PathValue("id"), r.URL.Query().Get("scenario"), &twinv1.Analysis{FrozenControllers: names})
}

const maxServiceNameBytes = 1024
