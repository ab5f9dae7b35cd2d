package kernelbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/cluster/distributed"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/phold"
)

// Workload describes a model that every node can build. It has either PHOLD, Storm,
// or Request and Fleet.
type Workload struct {
	PHOLD   *phold.Parameters      `json:"phold,omitempty"`
	Storm   *phold.StormParameters `json:"storm,omitempty"`
	Request *engine.Request        `json:"request,omitempty"`
	// Fleet is not sent to other nodes: they fetch its chunks from the coordinator.
	Fleet *rehearsal.Fleet `json:"-"`
}

// BuildModel returns the workload's model.
func (w Workload) BuildModel() (sim.Model, error) {
	switch {
	case w.PHOLD != nil:
		return phold.NewModel(*w.PHOLD)
	case w.Storm != nil:
		return phold.NewStormModel(*w.Storm)
	case w.Request == nil:
		return sim.Model{}, errors.New("workload names no model")
	case len(w.Fleet.Snapshot.ControllerDigests) > 0:
		return sim.Model{}, errors.New("the fleet has controller executables, but this benchmark runs only the linked controllers")
	}
	model, err := w.Fleet.BuildModel(*w.Request)
	if err != nil {
		return sim.Model{}, err
	}
	return *model, nil
}

// modelDescription is a Workload as the coordinator sends it.
type modelDescription struct {
	Workload
	Coordinator string `json:"coordinator"`
	// EndTime replaces the model's, so that a warm-up run ends at once.
	EndTime sim.Time `json:"end_time"`
}

// modelLoader builds the models of one node, and keeps the latest fleet.
type modelLoader struct {
	node  *distributed.Node
	fleet atomic.Pointer[rehearsal.Fleet]
}

func (l *modelLoader) loadModel(ctx context.Context, encoded []byte, _ *cpumeter.Account) (model sim.Model, _ func(), err error) {
	var description modelDescription
	if err := json.Unmarshal(encoded, &description); err != nil {
		return model, nil, fmt.Errorf("decode workload: %w", err)
	}
	if description.Request != nil {
		if description.Fleet, err = l.getFleet(ctx, description.Request.SnapshotID, description.Coordinator); err != nil {
			return model, nil, err
		}
	}
	model, err = description.BuildModel()
	model.EndTime = description.EndTime
	return model, nil, err
}

func (l *modelLoader) getFleet(ctx context.Context, snapshotID, coordinator string) (*rehearsal.Fleet, error) {
	if fleet := l.fleet.Load(); fleet != nil && fleet.Snapshot.ID == snapshotID {
		return fleet, nil
	}
	source, err := snapshot.Open(ctx, snapshotID, func(ctx context.Context, digest string) ([]byte, error) {
		return l.node.FetchChunk(ctx, coordinator, digest)
	})
	if err != nil {
		return nil, err
	}
	fleet, err := rehearsal.NewFleet(source)
	l.fleet.Store(fleet)
	return fleet, err
}

func (l *modelLoader) serveChunk(ctx context.Context, digest string) ([]byte, error) {
	if fleet := l.fleet.Load(); fleet != nil {
		return fleet.Snapshot.FetchChunk(ctx, digest)
	}
	return nil, errors.New("node has no snapshot")
}
