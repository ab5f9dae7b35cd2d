package rehearsal

import (
	"fmt"

	"github.com/kobaltline/twin/internal/controllers"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/snapshot"
)

// Fleet is a snapshot with the derived data that all of its runs share. It is safe for concurrent use.
type Fleet struct {
	Snapshot *snapshot.Snapshot
	Prepared *model.Prepared
}

// NewFleet prepares a snapshot for runs. Callers keep the result as long as they use the snapshot.
func NewFleet(source *snapshot.Snapshot) (*Fleet, error) {
	prepared, err := model.Prepare(source)
	if err != nil {
		return nil, err
	}
	return &Fleet{Snapshot: source, Prepared: prepared}, nil
}

// BuildModel returns the model of a run. Every worker that hosts a partition of the run calls it.
func (f *Fleet) BuildModel(request RunRequest) (*sim.Model, error) {
	if request.SnapshotID != f.Snapshot.ID {
		return nil, fmt.Errorf("run request names snapshot %s: expected %s", request.SnapshotID, f.Snapshot.ID)
	}
	return model.New(f.Prepared, request.RunSpec, controllers.NewSet())
}
