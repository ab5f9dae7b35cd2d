package server

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/cluster/rollouts"
	"github.com/kobaltline/twin/internal/push/recordstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// interventionCommand is an operator's command on a rollout. It is idempotent by call.RequestID.
type interventionCommand func(ctx context.Context, call rollouts.Call, intervention ledger.Intervention) error

// newCall identifies a request that may be conditional.
func newCall(r *http.Request) rollouts.Call {
	return rollouts.Call{RequestID: getRequestID(r), ExpectedState: r.URL.Query().Get(api.ExpectedStateParameter)}
}

func (l *leaderState) startRollout(r *http.Request) (api.Rollout, error) {
	request, err := decodeBody[api.RolloutRequest](r)
	if err != nil {
		return api.Rollout{}, err
	}
	call := newCall(r)
	call.RolloutID = getKeyDigest(r)[:rehearsalrecord.IDLength]
	return l.admissions.StartRollout(r.Context(), call, request)
}

// requireRolloutOwner refuses unless the caller owns every service of the rollout in the request's path.
func (s *Server) requireRolloutOwner(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.rollouts.CheckRolloutOwner(access.GetCaller(r.Context()), r.PathValue("id")); err != nil {
			writeError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Server) getRollout(r *http.Request) (api.Rollout, error) {
	query := r.URL.Query()
	return s.rollouts.DescribeRollout(r.Context(), r.PathValue("id"), rollouts.DocumentOptions{IncludesHosts: query.Get("hosts") == "true", OmitsEdits: query.Get("edits") == "false"})
}

func (s *Server) getRolloutOwnership(r *http.Request) (api.RolloutOwnership, error) {
	return s.rollouts.DescribeOwnership(access.GetCaller(r.Context()), r.PathValue("id"))
}

func (s *Server) listRollouts(r *http.Request) (api.RolloutList, error) {
	list := api.RolloutList{Rollouts: []api.RolloutSummary{}}
	limit, err := parseQuery(r, "limit", strconv.Atoi, defaultListLimit, maxListLimit)
	if err != nil {
		return list, err
	}
	changes, err := s.rollouts.ListChanges(r.Context(), r.URL.Query().Get("service"), limit)
	for _, change := range changes {
		list.Rollouts = append(list.Rollouts, change.RolloutSummary)
	}
	return list, err
}

// serveDecision is serveJSON for an idempotent handler that calls CommitDecision. After recordstore.ErrContended the leader answers.
func serveDecision[Response any](s *Server, handle func(*http.Request) (Response, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response, err := handle(r)
		if !errors.Is(err, recordstore.ErrContended) {
			writeResult(w, response, err)
			return
		}
		serveOnLeader(s, func(_ *leaderState, r *http.Request) (Response, error) { return handle(r) }).ServeHTTP(w, r)
	})
}

// serveIntervention applies command to the rollout in the path, and answers with its document.
func (s *Server) serveIntervention(command interventionCommand) http.Handler {
	return serveDecision(s, func(r *http.Request) (api.Rollout, error) {
		if err := s.applyIntervention(r, command); err != nil {
			return api.Rollout{}, err
		}
		return s.getRollout(r)
	})
}

// decodeIntervention takes an empty body for one that names no halts.
func decodeIntervention(r *http.Request) (ledger.Intervention, error) {
	var request api.ResumeRequest
	data, err := readBody(r, maxJSONBytes)
	if err == nil && len(data) > 0 {
		err = decodeStrictJSON(data, &request)
	}
	return ledger.Intervention{Rollout: r.PathValue("id"), Operator: getCaller(r).Name, Halts: request.Halts}, err
}

func (s *Server) applyIntervention(r *http.Request, command interventionCommand) error {
	intervention, err := decodeIntervention(r)
	if err == nil {
		err = command(r.Context(), newCall(r), intervention)
	}
	if err == nil {
		s.logger.Info("rollout command applied", "route", r.Pattern, "rollout", intervention.Rollout, "halts", intervention.Halts, "caller", intervention.Operator)
	}
	return err
}
