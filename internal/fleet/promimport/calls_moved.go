package promimport

import (
	"context"
	"fmt"
	"slices"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const (
	windowRange = "[6h]"
	// The window has periodCount periods of periodMinutes.
	periodMinutes, periodCount = 15, 24
)

// fetchPeriodCalls returns a preset's calls in the period of the window that has the given index.
func (r *recording) fetchPeriodCalls(ctx context.Context, period int) ([]measuredCall, error) {
	timeRange := fmt.Sprintf("[%dm]", periodMinutes)
	if period < periodCount-1 {
		timeRange += fmt.Sprintf(" offset %dm", (periodCount-1-period)*periodMinutes)
	}
	return fetchCalls(ctx, r.server, r.fleet, r.server.registerCallsQuery(*r.presetCalls, timeRange))
}

// findCall returns the element of the sorted calls that has the ends and the kind of call, or else the zero value.
func findCall(calls []measuredCall, call measuredCall) measuredCall {
	if index, found := slices.BinarySearchFunc(calls, call, func(a, b measuredCall) int { return snapshot.CompareCalls(a.Call, b.Call) }); found {
		return calls[index]
	}
	return measuredCall{}
}

// raiseCallerFractions takes each fraction from the caller's own reports if those give a higher one, as they do if the
// callee had a proxy only for a part of the window, or only in some pods.
func (r *recording) raiseCallerFractions(ctx context.Context, calls []measuredCall) error {
	if len(r.presetCalls.otherRequests) == 0 {
		return nil
	}
	reportedCalls, err := fetchCalls(ctx, r.server, r.fleet, r.server.registerCallsQuery(r.presetCalls.preferCallers(), windowRange))
	for index, call := range calls {
		calls[index].CallerFraction = max(call.CallerFraction, findCall(reportedCalls, call).CallerFraction)
	}
	return err
}

// moveShares gives the share of each call that has ended to the calls that took over its requests, and sets its movedShare.
func (r *recording) moveShares(ctx context.Context, calls, recentCalls []measuredCall) error {
	grownIndexes := map[int][]int{} // by callee
	for index, call := range calls {
		if call.hasCalleeTotal && findCall(recentCalls, call).rate > call.rate {
			grownIndexes[call.Callee] = append(grownIndexes[call.Callee], index)
		}
	}
	var periods [][]measuredCall
	listRates := func(call measuredCall) (rates []float64) {
		for _, periodCalls := range periods {
			rates = append(rates, findCall(periodCalls, call).rate)
		}
		return append(rates, findCall(recentCalls, call).rate)
	}
	for index, ended := range calls {
		if ended.Share < onePercent || findCall(recentCalls, ended).rate > 0 || len(grownIndexes[ended.Callee]) == 0 {
			continue
		}
		for len(periods) < periodCount-1 {
			periodCalls, err := r.fetchPeriodCalls(ctx, len(periods))
			if err != nil {
				return err
			}
			periods = append(periods, periodCalls)
		}
		var grownRates [][]float64
		for _, grownIndex := range grownIndexes[ended.Callee] {
			grownRates = append(grownRates, listRates(calls[grownIndex]))
		}
		for rank, fraction := range computeMovedFractions(listRates(ended), grownRates) {
			if share := spec.Ratio(fraction * float64(ended.Share)); share >= onePercent {
				successor := &calls[grownIndexes[ended.Callee][rank]]
				successor.Share, successor.CallerFraction = successor.Share+share, max(successor.CallerFraction, findCall(recentCalls, *successor).CallerFraction)
				calls[index].Share, calls[index].movedShare = calls[index].Share-share, calls[index].movedShare+share
			}
		}
	}
	return nil
}

// computeMovedFractions returns the part of an ended call's requests that each other call of its callee took over.
// Rates are by period. A call has ended only if it had requests in every period before its last, unlike a periodic
// one. A successor's gain is the rise that it has kept in every later period, which excludes bursts and later load.
func computeMovedFractions(endedRates []float64, otherRates [][]float64) []float64 {
	fractions, end := make([]float64, len(otherRates)), slices.Index(endedRates, 0)
	if end <= 0 || slices.Max(endedRates[end:]) > 0 {
		return fractions
	}
	computeEarlierMean := func(rates []float64) (sum float64) {
		for _, rate := range rates[:end] {
			sum += rate
		}
		return sum / float64(end)
	}
	totalGain := 0.0
	for index, rates := range otherRates {
		fractions[index] = max(slices.Min(rates[end:])-computeEarlierMean(rates), 0)
		totalGain += fractions[index]
	}
	for index := range fractions {
		fractions[index] /= max(totalGain, computeEarlierMean(endedRates))
	}
	return fractions
}
