package process

import (
	"slices"

	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers"
)

// A polling controller at a fixed point would decide the same at every poll until its input changes, so the
// model may skip those polls. For an autoscaler, the neighboring signals that are fixed points too are found by
// asking the controller. The wake conditions thus depend on the controller only, not on the table's contents.
const (
	// A search stays within an aligned block of this many steps, so all signals of a range find the same range.
	signalBlockSteps = 128
	// minSearchedStep is the finest resolution at which a search costs fewer decisions than it saves.
	minSearchedStep = controller.One / 200
	// Larger services are few, their signal is steady, and their decisions cost the most. They sleep only
	// while the rounded signal stays the same.
	maxSearchedHostCount = 24
	// firstProbeCount is the number of signals on each side in a search's first round. Each round doubles it.
	firstProbeCount = 4
)

// signalSearch extends a range of signals at which one autoscaler input is a fixed point.
type signalSearch struct {
	input controller.AutoscalerInput
	step  controller.Millionths
	// bounds holds the lowest and the highest known fixed point, and limits how far each may still move.
	bounds, limits [2]controller.Millionths
	result         *transition
}

// signalProbe is one input that may move a bound of a search.
type signalProbe struct {
	search *signalSearch
	side   int
	signal controller.Millionths
}

// deriveWakes completes each of transitions that lacks its wake conditions.
func (b *backend) deriveWakes(session *Session, requests [][]byte, transitions []transition) error {
	var searches []*signalSearch
	var parser controllers.Validator
	for index, request := range requests {
		if !transitions[index].lacksWake() {
			continue
		}
		input, err := parser.ParseInput(b.role, request)
		if err != nil {
			return err
		}
		decision := controller.Decision{State: parser.GetState(b.role), Wake: controller.Wake{At: controllers.NextPoll}}
		switch input := input.(type) {
		case *controller.AutoscalerInput:
			// No wake condition covers the further metrics.
			if input.Observation.Metrics == nil {
				searches = append(searches, b.newSearch(*input, &transitions[index]))
				continue
			}
		case *controller.RepairInput:
			// The age of a failure changes at every poll.
			if len(input.Observation.Failing) == 0 {
				decision.Wake = controller.Wake{OnChange: true}
			}
		}
		transitions[index] = newTransition(transitionSleeping, &decision)
		b.transitions.Set(request, transitions[index])
	}
	if err := b.extendRanges(session, searches); err != nil {
		return err
	}
	for _, search := range searches {
		b.storeRange(search)
	}
	return nil
}

func (b *backend) newSearch(input controller.AutoscalerInput, result *transition) *signalSearch {
	signal, step := input.Observation.CPU, controllers.GetSignalStep(&input.Observation, &b.declaration.Resolution)
	search := &signalSearch{input: input, step: step, bounds: [2]int64{signal, signal}, result: result}
	search.limits = search.bounds
	if step >= minSearchedStep && input.Observation.Total() <= maxSearchedHostCount {
		blockStart := signal - signal%(signalBlockSteps*step)
		search.limits = [2]int64{blockStart, blockStart + (signalBlockSteps-1)*step}
	}
	return search
}

// extendRanges moves the bounds of all searches together, with one batch per round.
func (b *backend) extendRanges(session *Session, searches []*signalSearch) error {
	for probeCount := firstProbeCount; ; probeCount *= 2 {
		var probes []signalProbe
		for _, search := range searches {
			probes = search.appendProbes(probes, probeCount)
		}
		if len(probes) == 0 {
			return nil
		}
		requests := make([][]byte, len(probes))
		var buffer []byte
		for index, probe := range probes {
			buffer = probe.search.encodeRequest(buffer, probe.signal)
			requests[index] = slices.Clone(buffer)
		}
		transitions, err := b.getTransitions(session, requests)
		if err != nil {
			return err
		}
		for index, probe := range probes {
			probe.recordResult(transitions[index].isFixedPoint())
		}
	}
}

// appendProbes appends up to count probes for each side, the nearest first.
func (s *signalSearch) appendProbes(probes []signalProbe, count int) []signalProbe {
	for side, step := range [2]int64{-s.step, s.step} {
		signal := s.bounds[side]
		for index := 0; index < count && signal != s.limits[side]; index++ {
			signal += step
			probes = append(probes, signalProbe{s, side, signal})
		}
	}
	return probes
}

func (p signalProbe) recordResult(isFixedPoint bool) {
	bound, limit := &p.search.bounds[p.side], &p.search.limits[p.side]
	if isFixedPoint && *bound != *limit {
		*bound = p.signal
	} else {
		*limit = *bound
	}
}

// encodeRequest overwrites buffer with the search's input at signal.
func (s *signalSearch) encodeRequest(buffer []byte, signal controller.Millionths) []byte {
	s.input.Observation.CPU = signal
	return wire.Autoscaler.AppendInput(buffer[:0], &s.input)
}

func (b *backend) storeRange(search *signalSearch) {
	wake := controller.Wake{OnChange: true, Below: search.bounds[0], AtLeast: search.bounds[1] + search.step}
	*search.result = newTransition(transitionSleeping, &controller.Decision{State: search.input.State, Wake: wake})
	var request []byte
	for signal := wake.Below; signal < wake.AtLeast; signal += search.step {
		request = search.encodeRequest(request, signal)
		b.transitions.Set(request, *search.result)
	}
}
