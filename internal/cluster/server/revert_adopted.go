package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// prepareRevert calls recoverAdoptedLayers for the request's rollout, and then next.
func (s *Server) prepareRevert(next http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.recoverAdoptedLayers(r.Context(), r.PathValue("id")); err != nil {
			writeError(w, err)
			return
		}
		next(w, r)
	})
}

// recoverAdoptedLayers prepares the revert of a rollout that completed before ledger version 3. The ledger then discarded
// the adopted values of single hosts, which the snapshots of the rollout's stages still pin. It refuses the revert if one of them is unknown.
func (s *Server) recoverAdoptedLayers(ctx context.Context, rolloutID string) error {
	var adoptions []ledger.PastAdoption
	var snapshotID string
	err := s.readLedger(ctx, func(view *ledger.View) error {
		r, _ := view.GetRollout(rolloutID)
		if r.Outcome != rollout.OutcomeComplete {
			return nil
		}
		if adoptions = view.ListDiscardedAdoptions(&r); len(adoptions) == 0 {
			return nil
		}
		for _, stage := range view.ListStages(r.ID) {
			if _, isStored := view.GetSnapshot(stage.Snapshot); isStored && !stage.IsCatchUp {
				snapshotID = stage.Snapshot
				break
			}
		}
		return nil
	})
	if err != nil || len(adoptions) == 0 {
		return err
	}
	var fleet *snapshot.Fleet
	if snapshotID != "" {
		if pinned, err := s.topologies.getTopology(ctx, snapshotID); err == nil {
			fleet = &pinned.Fleet
		} else if !errors.Is(err, blobstore.ErrLost) {
			return err
		}
	}
	return s.callLedger(ctx, func(ctx context.Context) error {
		var layers mix.AdoptedLayers
		err := s.ledger.ReadLocal(func(view *ledger.View) error {
			layers = mix.RecoverAdoptedLayers(view, rolloutID, fleet, adoptions)
			return nil
		})
		if err = cmp.Or(err, s.checkAdoptionGaps(layers.Gaps)); err != nil || len(layers.ByService) == 0 {
			return err
		}
		return s.ledger.RecoverAdoptedLayers(ctx, rolloutID, layers.ByService)
	})
}

// checkAdoptionGaps refuses a revert that may give a host the committed value instead of its adopted one, unless that host has left the fleet.
func (s *Server) checkAdoptionGaps(gaps []mix.AdoptionGap) error {
	recording, connected := s.getRecording(), s.hub.Presence.Connected()
	for _, gap := range gaps {
		hosts := "single hosts"
		if gap.Host != "" {
			hosts = "host " + gap.Host
		}
		if gap.Host == "" || recording.ID == "" || recording.HasMember(gap.Host) || connected.HasMember(gap.Host) {
			return api.Errorf(api.CodeGateRefused, "the rollout may have replaced an adopted value of key %s on %s of %s, which an earlier release did not record; "+
				"push the old value with a change, and then write and adopt the hosts' own values again", gap.Key, hosts, gap.Service)
		}
	}
	return nil
}
