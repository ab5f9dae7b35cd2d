// Package simtest generates random models and drives Time Warp partitions through a seeded,
// simulated network, so that tests can hold any engine to the sequential one.
package simtest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/kobaltline/twin/internal/sim"
)

// NewRandom returns a deterministic random source for seed.
func NewRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, sim.Mix64(seed))) }

func chooseOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// Perturbation alters the behavior of one LP during [Start, End).
type Perturbation struct {
	LP         sim.LPID
	Start, End sim.Time
}

// modelShape holds the random parameters that all LPs of a model share.
type modelShape struct {
	seed                sim.Seed
	lpCount, topicCount int
	lookahead, maxDelay sim.Time
	// tick is the grid to which most delays are rounded up, which makes timestamps equal.
	tick sim.Time
	// visibleMask selects the bits of an LP's memory that affect its outputs. With few bits a
	// straggler often changes nothing, so lazy cancellation finds matches.
	visibleMask uint64
	// resetPeriod is the period after which an LP clears its memory, so perturbed runs can converge.
	resetPeriod sim.Time
	paddingSize int
	// One step in failureOdds fails and one in callOdds makes calls. Zero means never.
	failureOdds, callOdds uint64
	maxSends              uint64
}

func (s *modelShape) isAlwaysOnTick() bool { return s.seed%4 == 0 }

// NewRandomModel returns a small model that uses the whole LP contract: timers, sends, publications,
// equal keys, records, calls, failures and the event budget. Its LPs are sensitive to inbox order.
func NewRandomModel(seed uint64, perturbations ...Perturbation) sim.Model {
	random := NewRandom(seed)
	shape := &modelShape{
		seed: sim.NewSeed(seed, 0), lpCount: 1 + random.IntN(24), topicCount: 1 + random.IntN(8),
		lookahead: chooseOne[sim.Time](random, 1, 1, 2, 5), maxDelay: chooseOne[sim.Time](random, 1, 3, 10, 40),
		tick:        chooseOne[sim.Time](random, 1, 1, 4, 10),
		visibleMask: chooseOne[uint64](random, 0, 1, 1, 3, 1<<64-1),
		resetPeriod: chooseOne(random, 1, 7, 30, sim.Never), paddingSize: chooseOne(random, 0, 40, 400),
		failureOdds: chooseOne[uint64](random, 0, 0, 0, 300), callOdds: chooseOne[uint64](random, 0, 0, 4),
		maxSends: chooseOne[uint64](random, 1, 1, 2, 4),
	}
	subscribers := make([][]sim.LPID, shape.topicCount)
	for topic := range subscribers {
		for _, id := range random.Perm(shape.lpCount)[:random.IntN(min(shape.lpCount, chooseOne(random, 2, 24))+1)] {
			subscribers[topic] = append(subscribers[topic], sim.LPID(id))
		}
	}
	byLP := make([][]Perturbation, shape.lpCount)
	for _, perturbation := range perturbations {
		byLP[perturbation.LP] = append(byLP[perturbation.LP], perturbation)
	}
	model := sim.Model{
		LPCount: shape.lpCount, Subscribers: subscribers, Lookahead: shape.lookahead,
		EndTime:     sim.Time(20 + random.IntN(200)),
		SpanLength:  chooseOne[sim.Time](random, 0, 5, 10, 16),
		EventBudget: chooseOne[int64](random, 0, 0, 0, 60),
		Caller:      &HashCaller{},
		NewLP: func(id sim.LPID) sim.LP {
			wakeTime := sim.Time(shape.seed.DrawBelow(uint64(id), 0, 0, 4)) * shape.tick
			return &randomLP{shape: shape, perturbations: byLP[id], wakeTime: wakeTime}
		},
		AppendParameters: func(buffer []byte, id sim.LPID) []byte { return fmt.Append(buffer, byLP[id]) },
	}
	if shape.isAlwaysOnTick() {
		model.ReceiveTimeBound = func(sendTime sim.Time) sim.Time { return (sendTime/shape.tick + 1) * shape.tick }
	}
	return model
}

// randomLP hashes its inputs into memory and derives its actions from memory and the time.
type randomLP struct {
	shape              *modelShape
	perturbations      []Perturbation
	memory             uint64
	wakeTime, lastTime sim.Time
}

// drawSequence is a splitmix64 stream.
type drawSequence sim.Seed

func (d *drawSequence) drawBelow(limit uint64) uint64 {
	*d = drawSequence(sim.Seed(*d).Derive(0))
	return uint64(*d) % limit
}

func (lp *randomLP) absorb(value uint64) { lp.memory = uint64(sim.Seed(lp.memory).Derive(value)) }

func (lp *randomLP) Step(ctx *sim.Context, inbox []sim.Event) {
	shape, now := lp.shape, ctx.Now()
	if now/shape.resetPeriod != lp.lastTime/shape.resetPeriod {
		lp.memory = 0
	}
	lp.lastTime = now
	lp.absorb(uint64(now)<<8 | uint64(ctx.Self()))
	for index := range inbox {
		event := &inbox[index]
		lp.absorb(uint64(event.SendTime)<<40 ^ uint64(event.Sender)<<32 ^ uint64(event.Kind)<<24 ^ uint64(event.Index))
		lp.absorb(uint64(event.Payload[0] + event.Payload[3] + int64(event.Target)))
	}
	if shape.callOdds > 0 && lp.memory%shape.callOdds == 0 {
		for endpoint := range 1 + lp.memory>>8%2 {
			ctx.Call(sim.Endpoint(endpoint), binary.LittleEndian.AppendUint64(nil, lp.memory))
		}
		return
	}
	lp.emitOutputs(ctx)
}

func (lp *randomLP) Resume(ctx *sim.Context, replies [][]byte) {
	for _, reply := range replies {
		lp.absorb(binary.LittleEndian.Uint64(reply))
	}
	if lp.memory%4 == 0 {
		ctx.Call(0, replies[0])
		return
	}
	lp.emitOutputs(ctx)
}

func (lp *randomLP) emitOutputs(ctx *sim.Context) {
	shape, now := lp.shape, ctx.Now()
	visible := lp.memory & shape.visibleMask
	for _, perturbation := range lp.perturbations {
		if perturbation.Start <= now && now < perturbation.End {
			visible += 17
		}
	}
	draws := drawSequence(shape.seed.Draw(uint64(ctx.Self()), visible, now))
	for range draws.drawBelow(shape.maxSends + 1) {
		lp.sendEvent(ctx, &draws)
	}
	if lp.wakeTime == now || draws.drawBelow(4) == 0 {
		if lp.wakeTime = now + lp.drawDelay(now, &draws); draws.drawBelow(16) == 0 {
			lp.wakeTime = sim.Never
		}
	}
	switch draws.drawBelow(4) {
	case 0:
		ctx.Trace(1, int64(lp.memory), int64(now))
	case 1:
		ctx.Output(2, int64(lp.memory))
	}
	if shape.failureOdds > 0 && lp.memory>>16%shape.failureOdds == 0 {
		if lp.memory&1 == 0 {
			panic("random panic")
		}
		ctx.Fail("random failure")
	}
}

func (lp *randomLP) drawDelay(now sim.Time, draws *drawSequence) sim.Time {
	shape := lp.shape
	delay := shape.lookahead + sim.Time(draws.drawBelow(uint64(shape.maxDelay)))
	if draws.drawBelow(8) != 0 || shape.isAlwaysOnTick() {
		delay += (shape.tick - (now+delay)%shape.tick) % shape.tick
	}
	return delay
}

// sendEvent sends one event, or two that differ only in index and payload. The payload sometimes
// depends on hidden memory, so that a rollback replaces an event by one with the same key.
func (lp *randomLP) sendEvent(ctx *sim.Context, draws *drawSequence) {
	delay, kind := lp.drawDelay(ctx.Now(), draws), sim.Kind(draws.drawBelow(3))
	payload := sim.Payload{int64(draws.drawBelow(1000)) - 500}
	if draws.drawBelow(8) == 0 {
		payload[3] = int64(lp.memory)
	}
	publish, target := draws.drawBelow(4) == 0, int(draws.drawBelow(1<<30))
	for range 1 + draws.drawBelow(8)/7 {
		if publish {
			ctx.Publish(sim.TopicID(target%lp.shape.topicCount), delay, kind, payload)
		} else {
			ctx.Send(sim.LPID(target%lp.shape.lpCount), delay, kind, payload)
		}
		payload[0]++
	}
}

func (lp *randomLP) WakeTime() sim.Time { return lp.wakeTime }

const randomStateSize = 24

func (lp *randomLP) AppendState(buffer []byte) []byte {
	for _, word := range [...]uint64{lp.memory, uint64(lp.wakeTime), uint64(lp.lastTime)} {
		buffer = binary.LittleEndian.AppendUint64(buffer, word)
	}
	return append(buffer, make([]byte, lp.shape.paddingSize)...)
}

func (lp *randomLP) RestoreState(state []byte) error {
	if expected := randomStateSize + lp.shape.paddingSize; len(state) != expected {
		return fmt.Errorf("state has %d bytes, expected %d", len(state), expected)
	}
	lp.memory = binary.LittleEndian.Uint64(state)
	lp.wakeTime, lp.lastTime = sim.Time(binary.LittleEndian.Uint64(state[8:])), sim.Time(binary.LittleEndian.Uint64(state[16:]))
	return nil
}
