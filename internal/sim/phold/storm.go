package phold

import (
	"fmt"
	"math"

	"github.com/kobaltline/twin/internal/sim"
)

const kindRestartNotice sim.Kind = 1

const maxStormFactor = 1e6

// StormParameters defines PHOLD with a restart storm. From a tenth of the end time
// on, each of the first HotLPCount LPs sends Factor times its normal number of
// events. The additional ones are restart notices to random LPs. A notice changes
// everything that its receiver sends afterwards, so lazy cancellation cannot absorb
// the rollback that a late one causes.
type StormParameters struct {
	Parameters
	HotLPCount int     `json:"hot_lps"`
	Factor     float64 `json:"factor"`
}

// NewStormModel returns the model. With Factor 1 it is plain PHOLD.
func NewStormModel(parameters StormParameters) (sim.Model, error) {
	if !isInRange(parameters.Factor-1, maxStormFactor) {
		return sim.Model{}, fmt.Errorf("factor is %g, expected 1 to %g", parameters.Factor, maxStormFactor)
	}
	model, err := NewModel(parameters.Parameters)
	model.NewLP = func(id sim.LPID) sim.LP {
		return &stormProcess{process{parameters: &parameters.Parameters, randomState: uint64(id)}, &parameters}
	}
	return model, err
}

type stormProcess struct {
	process
	storm *StormParameters
}

func (p *stormProcess) Step(ctx *sim.Context, inbox []sim.Event) {
	for index := range inbox {
		if inbox[index].Kind == kindRestartNotice {
			p.drawUniform()
		} else {
			p.process.Step(ctx, inbox[index:index+1])
		}
	}
	switch p.wakeTime {
	case 0:
		p.process.Step(ctx, nil)
		if int(ctx.Self()) < p.storm.HotLPCount && p.storm.Factor > 1 {
			p.wakeTime = sim.Time(p.storm.EndTime/10*timeScale) + p.drawRestartInterval()
		}
	case ctx.Now():
		ctx.Send(sim.LPID(p.drawUniform()*float64(p.storm.LPCount)), p.drawDelay(), kindRestartNotice, sim.Payload{})
		p.wakeTime += p.drawRestartInterval()
	}
}

func (p *stormProcess) drawRestartInterval() sim.Time {
	meanInterval := (1 + p.storm.Lookahead) / (p.storm.Factor - 1)
	return max(1, sim.Time(min(-math.Log(1-p.drawUniform())*meanInterval, maxTime)*timeScale))
}
