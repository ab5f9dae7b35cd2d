package server

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"sync"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (s *Server) newDocumentReader(view *ledger.View, mirror *records.Mirror) *document.Reader {
	return &document.Reader{View: view, Mirror: mirror, Recording: s.getRecording(), Agents: s.hub.Presence.Agents(), Controllers: s.hub.Presence.GetControllers()}
}

// readDocuments makes a linearizable read of the live push within ledgerTimeout. read must not block.
func (s *Server) readDocuments(ctx context.Context, read func(*document.Reader) error) error {
	return s.callLedger(ctx, func(ctx context.Context) error {
		return s.push.Read(ctx, func(view *ledger.View, mirror *records.Mirror) error { return read(s.newDocumentReader(view, mirror)) })
	})
}

func (s *Server) describeRollout(ctx context.Context, id string, includeHosts bool) (described api.Rollout, err error) {
	if !s.hub.IsRecordingLost.Load() {
		_ = s.requireRecording(ctx) // A rollback needs this document, so a failure only hides the values.
	}
	var edits []records.ServiceEdits
	err = s.readLedger(ctx, func(view *ledger.View) (err error) {
		edits, err = records.ListEdits(view, id)
		return err
	})
	if err != nil {
		return described, err
	}
	err = s.push.ReadLocal(func(view *ledger.View, mirror *records.Mirror) error {
		record, err := records.ReadRollout(view, id)
		if err == nil {
			described, err = s.newDocumentReader(view, mirror).DescribeRollout(record, edits, includeHosts)
		}
		return err
	})
	if err != nil {
		return described, err
	}
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		described.Edits = s.describeRolloutEdits(view, described.Rehearsal, edits...)
		return nil
	})
	return described, err
}

func (s *Server) describeRolloutEdits(view *ledger.View, rehearsalID string, stored ...records.ServiceEdits) []api.KeyEdit {
	var edits mix.Edits
	recording := s.getRecording()
	_, hasRecording := view.GetLatestRecording()
	mayBeSecret := hasRecording && recording.ID == "" // Only fleet.yaml tells which keys are secret.
	for _, service := range stored {
		for _, edit := range service.Edits {
			edit.IsSecret = edit.IsSecret || mayBeSecret
			edits = append(edits, mix.KeyEdit{Service: service.Service, Edit: edit})
		}
	}
	fleet := &recording.Config
	getPrevious := sync.OnceValue(func() map[string]spec.Settings {
		return fleet.RemovePreviousSecrets(readChangeOrEmpty(view, rehearsalID)).Previous
	})
	described := edits.Describe(fleet)
	for index, edit := range described {
		if !mayBeSecret && edit.Old == nil && getPrevious()[edit.Service][edit.Key] != "" {
			described[index].Old = new(getPrevious()[edit.Service][edit.Key])
		}
	}
	return described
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
	changes, err := s.listChanges(r.Context(), r.URL.Query().Get("service"), limit)
	for _, change := range changes {
		list.Rollouts = append(list.Rollouts, change.RolloutSummary)
	}
	return list, err
}

// listChanges returns the newest rollouts, or those of service with their edits of it.
func (s *Server) listChanges(ctx context.Context, service string, limit int) ([]api.ServiceChange, error) {
	changes := []api.ServiceChange{}
	err := s.readLedger(ctx, func(view *ledger.View) error {
		for id := range records.ScanRolloutIDs(view) {
			if len(changes) >= limit {
				break
			}
			change := api.ServiceChange{RolloutSummary: api.RolloutSummary{ID: id}}
			if service != "" {
				edits, err := records.FindEdits(view, id, service)
				if err == nil && edits == nil {
					continue
				}
				record, readError := records.ReadRollout(view, id)
				if err = cmp.Or(err, readError); err != nil {
					return err
				}
				change.Edits = s.describeRolloutEdits(view, records.DecodeDetails(record).Rehearsal, *edits)
			}
			changes = append(changes, change)
		}
		return nil
	})
	if err != nil {
		return changes, err
	}
	return changes, s.push.ReadLocal(func(view *ledger.View, mirror *records.Mirror) error {
		reader := s.newDocumentReader(view, mirror)
		for index := range changes {
			record, err := records.ReadRollout(view, changes[index].ID)
			if err == nil {
				changes[index].RolloutSummary, err = reader.SummarizeRollout(record)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// addPushMetrics reports this server's view of the live push.
func (sink metricSink) addPushMetrics(s *Server) {
	sink.addGauge("twin_relays", "Relays connected to this server.", float64(len(s.hub.Presence.ListRelays())))
	sink.addGauge("twin_agents", "Hosts with a stream to one of those relays.", float64(s.hub.Presence.Connected().CountMembers()))
	sink.addGauge("twin_halts", "Halts that this server holds.", float64(len(s.hub.ListHalts())))
	// A recovering replica reports no rollout metrics.
	_ = s.push.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		open, activeHostCount, unhealthyHostCount, incidentCount := mirror.State.ListRollouts(), 0, 0, 0
		for _, r := range open {
			if r.Incident != nil {
				incidentCount++
			}
			unhealthyHostCount += mirror.State.CountHosts(r.ID).Unhealthy
		}
		for _, stage := range mirror.State.ListStages() {
			activeHostCount += len(stage.Writes)
		}
		sink.addGauge("twin_rollouts", "Rollouts under way.", float64(len(open)))
		sink.addGauge("twin_incident_rollouts", "Rollouts under way that started with an incident.", float64(incidentCount))
		sink.addGauge("twin_rollout_active_hosts", "Hosts in the current stages of all rollouts.", float64(activeHostCount))
		sink.addGauge("twin_rollout_unhealthy_hosts", "Hosts that turned unhealthy in a rollout under way.", float64(unhealthyHostCount))
		return nil
	})
}
