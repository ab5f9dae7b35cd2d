package server

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// readExpectedState returns "" if r is unconditional, or is the retry of a request that has acted.
func (s *Server) readExpectedState(r *http.Request) (expected string, err error) {
	if expected = r.URL.Query().Get(api.ExpectedStateParameter); expected == "" {
		return "", nil
	}
	err = s.readLedger(r.Context(), func(view *ledger.View) error {
		if _, err := records.ReadRollout(view, getKeyDigest(r)[:rehearsalIDLength]); err == nil || view.HasOperatorOutcome(getRequestID(r)) {
			expected = ""
		}
		return nil
	})
	return expected, err
}

// requireRolloutState refuses a conditional request if the rollout in its path has another state.
func (s *Server) requireRolloutState(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.checkRolloutState(r); err != nil {
			writeError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Server) checkRolloutState(r *http.Request) error {
	expected, err := s.readExpectedState(r)
	if expected == "" || err != nil {
		return err
	}
	return s.readDocuments(r.Context(), func(reader *document.Reader) error {
		current, err := records.ReadRollout(reader.View, r.PathValue("id"))
		if err != nil {
			return err
		}
		summary, err := reader.SummarizeRollout(current)
		if err == nil && summary.State != expected {
			return api.Errorf(api.CodeConflict, "nothing was done, because rollout %s has changed since it was shown; it is now: %s", summary.ID, summary.Phase)
		}
		return err
	})
}

// checkAdmissionState refuses a conditional request if the admission of a rehearsal has another state.
func (l *leaderState) checkAdmissionState(r *http.Request, rehearsalID string) error {
	expected, err := l.readExpectedState(r)
	if expected == "" || err != nil {
		return err
	}
	admission, err := l.describeAdmission(r.Context(), rehearsalID)
	if err != nil || admission.State == expected {
		return err
	}
	var facts []string
	for _, superseded := range admission.Superseded {
		facts = append(facts, fmt.Sprintf("This would now abort rollout %s, which is %s", superseded.ID, superseded.Phase))
	}
	if len(admission.Drift) > 0 {
		facts = append(facts, "An approval would now also cover the drift of "+strings.Join(slices.Sorted(maps.Keys(admission.Drift)), ", "))
	}
	facts = append([]string{"nothing was done, because the conditions of a start have changed since they were shown"}, facts...)
	return api.Errorf(api.CodeConflict, "%s", strings.Join(facts, ". "))
}

func (l *leaderState) approveIfUnchanged(r *http.Request) (api.Approval, error) {
	if err := l.checkAdmissionState(r, r.PathValue("id")); err != nil {
		return api.Approval{}, err
	}
	return l.approveRehearsal(r)
}
