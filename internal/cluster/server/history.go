package server

import (
	"cmp"
	"math"
	"net/http"
	"strconv"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (s *Server) getHistory(r *http.Request) (api.History, error) {
	history := api.History{Events: []api.HistoryEvent{}}
	limit, limitError := parseQuery(r, "limit", strconv.Atoi, defaultListLimit, maxListLimit)
	before, beforeError := parseQuery(r, "before", strconv.Atoi, math.MaxInt, math.MaxInt)
	if err := cmp.Or(limitError, beforeError); err != nil {
		return history, err
	}
	rolloutID := r.URL.Query().Get("rollout")
	err := s.ledger.ReadWithTimeout(r.Context(), func(view *ledger.View) error {
		if _, err := records.ReadRollout(view, rolloutID); err != nil && rolloutID != "" {
			return err
		}
		for event := range view.ScanHistory(rolloutID) {
			// Migrated events can share a sequence number, at which `before` cannot divide pages.
			if count := len(history.Events); count >= limit && (count == 0 || history.Events[count-1].Sequence != event.Sequence) {
				break
			}
			if event.Sequence < uint64(before) {
				history.Events = append(history.Events, document.ConvertEvent(event))
			}
		}
		return nil
	})
	return history, err
}
