package server

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/push/supervisor"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// interventionCommand is the ledger's resume, abort or revert.
type interventionCommand = func(ctx context.Context, requestID string, intervention ledger.Intervention) error

// superviseRollouts proposes the stages of all rollouts until the term ends.
func (l *leaderState) superviseRollouts() {
	supervisor := supervisor.Supervisor{
		Hub: l.hub, Gate: l.stages, BuiltIn: getBuiltInReferences(), LoadRehearsal: l.loadRolloutRehearsal, OpenPusher: l.openPusher,
		ReadPolicy: func(view *ledger.View) (*spec.Policy, error) {
			policy, err := l.readPolicy(view)
			return &policy.Policy, err
		},
	}
	l.background.Go(l.stages.run)
	l.background.Go(l.stages.recheckRollouts)
	supervisor.Run(l.term)
}

func summarizeRollout(view *ledger.View, r *rollout.Rollout) api.RolloutSummary {
	summary := api.RolloutSummary{
		ID: r.ID, Status: api.RolloutRunning, Direction: api.GetDirection(r.IsReversing), Reason: r.Reason, WaitingFor: r.WaitingFor,
		Rehearsal: r.Rehearsal, Change: r.ChangeDigest, ChangeName: r.ChangeName, Snapshot: r.Snapshot,
		StartedBy: r.StartedBy, StartedAt: r.StartedAt, EndedAt: r.EndedAt, StageCount: r.CountStages(),
		TargetHostCount: max(r.TargetHostCount, r.UpdatedHostCount), UpdatedHostCount: r.UpdatedHostCount, UnhealthyHostCount: r.UnhealthyHostCount,
		Halts: []api.Halt{}, IsCatchingUp: r.IsCatchingUp,
	}
	for _, halt := range view.ListStoppingHalts(r) {
		summary.Status, summary.Halts = api.RolloutHalted, append(summary.Halts, convertHalt(halt))
	}
	if r.HasEnded() {
		summary.Status = api.RolloutStatus(r.Outcome)
	}
	addPhase(&summary, r)
	return summary
}

func (s *Server) describeRollout(ctx context.Context, id string, includeHosts bool) (api.Rollout, error) {
	document := api.Rollout{Stages: []api.RolloutStage{}}
	if !s.hub.IsRecordingLost.Load() {
		_ = s.requireRecording(ctx) // A rollback needs this document, so a failure only hides the values.
	}
	err := s.readLedger(ctx, func(view *ledger.View) error {
		r, err := view.FindRollout(id)
		if err != nil {
			return err
		}
		document.RolloutSummary = summarizeRollout(view, r)
		document.Approval, document.Edits = (*api.Approval)(r.Approval), s.describeRolloutEdits(view, r.Rehearsal, view.ListRolloutEdits(id)...)
		policy, err := s.readPolicy(view)
		if err != nil {
			return err
		}
		document.RolloutProgress = s.hub.DescribeProgress(view, r, &policy.Policy)
		document.NextStep = describeNextStep(&document, r)
		if document.Phase == api.Phase(document.Status) && r.HasEnded() && hasHostsToCatchUp(&document, r) {
			document.Phase = api.PhaseCatchUpWaiting
			if len(document.Halts) > 0 {
				document.Phase = api.PhaseCatchUpHalted
			}
		}
		for _, stage := range view.ListStages(id) {
			entry := api.RolloutStage{
				Index: stage.Index, Direction: api.GetDirection(stage.IsReverse), Budget: stage.Budget, HostCount: stage.HostCount,
				ConfirmedCount: stage.ConfirmedCount, BakeSeconds: stage.Bake.Standard().Seconds(), StartedAt: stage.StartedAt,
				Snapshot: stage.Snapshot, CatchUp: stage.IsCatchUp, ReleasedAt: stage.ReleasedAt,
			}
			if includeHosts {
				entry.Hosts = view.ListStageHosts(id, stage.Index)
			}
			document.Stages = append(document.Stages, entry)
		}
		return nil
	})
	return document, err
}

func (s *Server) describeRolloutEdits(view *ledger.View, rehearsalID string, stored ...ledger.RolloutEdit) []api.KeyEdit {
	var edits mix.Edits
	recording := s.getRecording()
	_, hasRecording := view.GetLatestRecording()
	mayBeSecret := hasRecording && recording.ID == "" // Only fleet.yaml tells which keys are secret.
	for _, edit := range stored {
		for _, setting := range edit.Settings {
			setting.IsSecret = setting.IsSecret || mayBeSecret
			edits = append(edits, mix.KeyEdit{Service: edit.Service, Setting: setting})
		}
	}
	fleet := &recording.Config
	getPrevious := sync.OnceValue(func() map[string]spec.Settings { return readPreviousValues(view, fleet, rehearsalID) })
	described := edits.Describe(fleet)
	for index, edit := range described {
		if !mayBeSecret && edit.Old == nil && getPrevious()[edit.Service][edit.Key] != "" {
			described[index].Old = new(getPrevious()[edit.Service][edit.Key])
		}
	}
	return described
}

// readPreviousValues returns the Previous of a rehearsal's change, or nil if that does not decode.
func readPreviousValues(view *ledger.View, fleet *spec.FleetConfig, rehearsalID string) map[string]spec.Settings {
	return fleet.RemovePreviousSecrets(readChangeOrEmpty(view, rehearsalID)).Previous
}

func (s *Server) getRollout(r *http.Request) (api.Rollout, error) {
	return s.describeRollout(r.Context(), r.PathValue("id"), r.URL.Query().Get("hosts") == "true")
}

func (s *Server) listRollouts(r *http.Request) (api.RolloutList, error) {
	list := api.RolloutList{Rollouts: []api.RolloutSummary{}}
	limit, err := parseQuery(r, "limit", strconv.Atoi, defaultListLimit, maxListLimit)
	if err != nil {
		return list, err
	}
	err = s.readLedger(r.Context(), func(view *ledger.View) error {
		for _, listed := range view.ListRollouts(limit) {
			if service := r.URL.Query().Get("service"); service == "" || slices.Contains(listed.Services, service) {
				list.Rollouts = append(list.Rollouts, summarizeRollout(view, &listed))
			}
		}
		return nil
	})
	return list, err
}

// serveIntervention applies command to the rollout in the path, and answers with its document.
func (s *Server) serveIntervention(command interventionCommand) http.Handler {
	return serveJSON(func(r *http.Request) (api.Rollout, error) {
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
	if err != nil {
		return err
	}
	if err := s.callLedger(r.Context(), func(ctx context.Context) error { return command(ctx, getRequestID(r), intervention) }); err != nil {
		return err
	}
	s.logger.Info("rollout command applied", "route", r.Pattern, "rollout", intervention.Rollout, "halts", intervention.Halts, "caller", intervention.Operator)
	return nil
}

// addPushMetrics reports this server's view of the live push.
func (sink metricSink) addPushMetrics(s *Server) {
	sink.addGauge("twin_relays", "Relays connected to this server.", float64(len(s.hub.Presence.ListRelays())))
	sink.addGauge("twin_agents", "Hosts with a stream to one of those relays.", float64(s.hub.Presence.Connected().CountMembers()))
	sink.addGauge("twin_halts", "Halts that this server holds.", float64(len(s.hub.ListHalts())))
	// A recovering replica reports no rollout metrics.
	_ = s.ledger.ReadLocal(func(view *ledger.View) error {
		open, activeHostCount, unhealthyHostCount := view.ListOpenRollouts(), 0, 0
		for _, r := range open {
			unhealthyHostCount += r.UnhealthyHostCount
			for _, count := range r.Charged {
				activeHostCount += count
			}
		}
		sink.addGauge("twin_rollouts", "Rollouts under way.", float64(len(open)))
		sink.addGauge("twin_rollout_active_hosts", "Hosts in the current stages of all rollouts.", float64(activeHostCount))
		sink.addGauge("twin_rollout_unhealthy_hosts", "Hosts that turned unhealthy in a rollout under way.", float64(unhealthyHostCount))
		return nil
	})
}
