// Package phold is the PHOLD benchmark model: a fixed population of events moves
// among the LPs with exponentially distributed delays. It uses the same generator
// as the kernels that it is compared with, so all commit the same number of events.
package phold

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/kobaltline/twin/internal/sim"
)

const (
	// timeScale is the number of virtual time units in 1.0 of PHOLD time.
	timeScale  = 1e12
	maxTime    = 1e6
	maxLPCount = 1 << 24
)

// Parameters defines a PHOLD run.
type Parameters struct {
	LPCount int `json:"lps"`
	// RemoteProbability is the probability that an event goes to a random LP.
	RemoteProbability float64 `json:"remote"`
	// Lookahead is the minimum delay. The mean delay is Lookahead + 1.
	Lookahead float64 `json:"lookahead"`
	EndTime   float64 `json:"end"`
}

// NewModel returns the model. Each LP sends its first event from a timer at time
// 0, so engines count LPCount events more than PHOLD defines.
func NewModel(parameters Parameters) (sim.Model, error) {
	switch {
	case parameters.LPCount < 1 || parameters.LPCount > maxLPCount:
		return sim.Model{}, fmt.Errorf("lps is %d, expected 1 to %d", parameters.LPCount, maxLPCount)
	case !isInRange(parameters.RemoteProbability, 1):
		return sim.Model{}, fmt.Errorf("remote is %g, expected 0 to 1", parameters.RemoteProbability)
	case !isInRange(parameters.Lookahead, maxTime) || !isInRange(parameters.EndTime, maxTime):
		return sim.Model{}, fmt.Errorf("lookahead is %g and end is %g, expected 0 to %g",
			parameters.Lookahead, parameters.EndTime, maxTime)
	}
	return sim.Model{
		LPCount:   parameters.LPCount,
		EndTime:   sim.Time(parameters.EndTime * timeScale),
		Lookahead: sim.Time(parameters.Lookahead * timeScale),
		NewLP:     func(id sim.LPID) sim.LP { return &process{parameters: &parameters, randomState: uint64(id)} },
	}, nil
}

func isInRange(value, maximum float64) bool { return value >= 0 && value <= maximum }

type process struct {
	parameters  *Parameters
	randomState uint64
	wakeTime    sim.Time
}

func (p *process) Step(ctx *sim.Context, inbox []sim.Event) {
	if p.wakeTime == 0 {
		p.wakeTime = sim.Never
		ctx.Send(ctx.Self(), p.drawDelay(), 0, sim.Payload{})
	}
	for range inbox {
		destination := ctx.Self()
		if p.drawUniform() < p.parameters.RemoteProbability {
			destination = sim.LPID(p.drawUniform() * float64(p.parameters.LPCount))
		}
		ctx.Send(destination, p.drawDelay(), 0, sim.Payload{})
	}
}

// drawUniform returns the next splitmix64 output, scaled to [0, 1).
func (p *process) drawUniform() float64 {
	p.randomState += 0x9e3779b97f4a7c15
	value := p.randomState
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return float64(int64((value^value>>31)>>11)) * 0x1p-53
}

func (p *process) drawDelay() sim.Time {
	return max(1, sim.Time((p.parameters.Lookahead-math.Log(1-p.drawUniform()))*timeScale))
}

func (p *process) WakeTime() sim.Time { return p.wakeTime }

const stateBytes = 16

func (p *process) AppendState(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, p.randomState)
	return binary.LittleEndian.AppendUint64(buffer, uint64(p.wakeTime))
}

func (p *process) RestoreState(state []byte) error {
	if len(state) != stateBytes {
		return fmt.Errorf("PHOLD state has %d bytes, expected %d", len(state), stateBytes)
	}
	p.randomState = binary.LittleEndian.Uint64(state)
	p.wakeTime = sim.Time(binary.LittleEndian.Uint64(state[8:]))
	return nil
}
