package server

import (
	"net/http"
	"reflect"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// createRecording is createSnapshot, except that an importer cannot choose what the workers execute.
func (s *Server) createRecording(r *http.Request) (api.Snapshot, error) {
	if getCaller(r).Role == ledger.RoleImporter {
		if err := s.checkSameControllers(r); err != nil {
			return api.Snapshot{}, err
		}
	}
	return s.createSnapshot(r)
}

func (s *Server) checkSameControllers(r *http.Request) error {
	request, err := decodeBody[api.SnapshotRequest](r)
	if err != nil {
		return err
	}
	uploaded, err := s.topologies.getTopology(r.Context(), request.ID)
	if err != nil {
		return err
	}
	var latest ledger.Snapshot
	err = s.readLedger(r.Context(), func(view *ledger.View) error {
		latest, _ = view.GetLatestRecording()
		return nil
	})
	previous := &snapshot.Snapshot{}
	if err == nil && len(latest.Controllers) > 0 {
		previous, err = s.topologies.getTopology(r.Context(), latest.ID)
	}
	if err != nil {
		return err
	}
	isSame := len(uploaded.ControllerDigests)+len(previous.ControllerDigests) == 0 ||
		reflect.DeepEqual(uploaded.ControllerDigests, previous.ControllerDigests) && reflect.DeepEqual(uploaded.Config.Controllers, previous.Config.Controllers)
	if !isSame || uploaded.Manifest.BaseID != "" {
		return api.Errorf(api.CodeForbidden, "an importer stores only recordings with the controllers of the latest one; an operator must store this snapshot")
	}
	return nil
}
