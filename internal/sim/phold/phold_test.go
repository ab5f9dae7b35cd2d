package phold_test

import (
	"math"
	"testing"

	"github.com/kobaltline/twin/internal/sim"
	"github.com/kobaltline/twin/internal/sim/phold"
	"github.com/kobaltline/twin/internal/sim/sequential"
)

func TestInvalidParametersAreRejected(t *testing.T) {
	for _, parameters := range []phold.Parameters{
		{LPCount: 0}, {LPCount: 1, RemoteProbability: 1.5}, {LPCount: 1, Lookahead: -1}, {LPCount: 1, EndTime: math.NaN()},
	} {
		if _, err := phold.NewModel(parameters); err == nil {
			t.Errorf("NewModel accepted %+v", parameters)
		}
	}
}

func TestStormMultipliesTheEventsOfHotLPsAndReachesAllOthers(t *testing.T) {
	const lpCount, hotLPCount = 2000, 50
	countHotEvents := func(factor float64) (eventCount float64, receivers map[sim.Target]bool) {
		model, err := phold.NewStormModel(phold.StormParameters{
			Parameters: phold.Parameters{LPCount: lpCount, Lookahead: 0.01, EndTime: 50}, HotLPCount: hotLPCount, Factor: factor,
		})
		if err != nil {
			t.Fatal(err)
		}
		receivers = map[sim.Target]bool{}
		_, err = sequential.Run(t.Context(), model, sequential.Options{OnEvent: func(event sim.Event) error {
			if event.Sender < hotLPCount && event.SendTime >= model.EndTime/10 {
				eventCount++
				receivers[event.Target] = true
			}
			return nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		return eventCount, receivers
	}
	quietCount, _ := countHotEvents(1)
	stormCount, receivers := countHotEvents(100)
	if ratio := stormCount / quietCount; ratio < 90 || ratio > 110 || len(receivers) != lpCount {
		t.Errorf("hot LPs sent %.1f times their normal events to %d LPs, expected 100 times to %d", ratio, len(receivers), lpCount)
	}
}
