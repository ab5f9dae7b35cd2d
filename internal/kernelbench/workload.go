package kernelbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/kobaltline/twin/internal/cpumeter"
	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/phold"
)

// Workload describes a model that every node can build. One field is set.
type Workload struct {
	PHOLD *phold.Parameters `json:"phold,omitempty"`
}

type modelLoader struct{}

func (l *modelLoader) loadModel(ctx context.Context, description []byte, _ *cpumeter.Account) (sim.Model, func(), error) {
	var workload Workload
	if err := json.Unmarshal(description, &workload); err != nil {
		return sim.Model{}, nil, fmt.Errorf("decode workload: %w", err)
	}
	model, err := l.buildModel(ctx, workload)
	return model, nil, err
}

func (l *modelLoader) buildModel(_ context.Context, workload Workload) (sim.Model, error) {
	if workload.PHOLD != nil {
		return phold.NewModel(*workload.PHOLD)
	}
	return sim.Model{}, errors.New("workload names no model")
}
