package rehearsal

import (
	"cmp"
	"fmt"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/model/controllers"
	"github.com/kobaltline/twin/internal/model/controllers/process"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/sim"
)

// Fleet is a snapshot with the derived data that all of its runs share. It is safe for concurrent use.
type Fleet struct {
	Snapshot *snapshot.Snapshot
	Prepared *model.Prepared
	resolver *scenario.Resolver
	// parent is nil unless the fleet comes from Derive.
	parent *Fleet
}

// NewFleet prepares a snapshot for runs. Callers keep the result as long as they use the snapshot.
func NewFleet(source *snapshot.Snapshot) (*Fleet, error) {
	prepared, err := model.Prepare(source)
	if err != nil {
		return nil, err
	}
	return &Fleet{Snapshot: source, Prepared: prepared, resolver: scenario.NewResolver(&source.Fleet)}, nil
}

// BuildModel returns the model of a run. Every worker that hosts a partition of the run calls it.
func (f *Fleet) BuildModel(request RunRequest) (*sim.Model, error) {
	if request.SnapshotID != f.Snapshot.ID {
		return nil, fmt.Errorf("run request names snapshot %s: expected %s", request.SnapshotID, f.Snapshot.ID)
	}
	return model.New(f.Prepared, request.RunSpec, controllers.NewSet(process.ListRoles(f.Snapshot)...))
}

// ValidateInput returns a *spec.InputError if the change or a scenario names something that the fleet lacks.
func (f *Fleet) ValidateInput(change *spec.Change, scenarios []spec.Scenario) error {
	err := change.Validate(&f.Snapshot.Config, f.Snapshot.ServiceNames())
	for index := 0; index < len(scenarios) && err == nil; index++ {
		_, err = f.PlanCandidate(change, &scenarios[index])
	}
	return err
}

// PlanCandidate returns the candidate run of replicate 0, whose digest is the verdict's trace digest.
// With Change set to nil it is the control run.
func (f *Fleet) PlanCandidate(change *spec.Change, source *spec.Scenario) (RunRequest, error) {
	faults, err := f.resolver.ResolveFaults(source, change, f.Prepared)
	run := model.RunSpec{Change: change, Mode: cmp.Or(source.Mode, spec.ModeDeployed), Faults: faults}
	return RunRequest{SnapshotID: f.Snapshot.ID, RunSpec: run}, err
}
