package promimport

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// serviceRate is a positive request rate whose labels name services of the fleet.
type serviceRate struct {
	services []int // one for each requested label
	labels   model.Metric
	rate     float64
}

// measuredCall is a call with its request rate. Without hasCalleeTotal, its share is only an upper bound.
type measuredCall struct {
	snapshot.Call
	rate           float64
	hasCalleeTotal bool
	// movedShare is the part of the mean share that moveShares gave to other callers.
	movedShare spec.Ratio
	// isTCP is true for traffic that no series of requests counts.
	isTCP bool
}

// onePercent is the resolution of missing_call_share.
const onePercent = spec.One / 100

// addCalls sets the fleet's calls, and the missing_call_share of the services whose calls they may understate. Mean
// shares lag behind traffic that is moving, but recent ones would erase a periodic caller.
func (r *recording) addCalls(ctx context.Context) error {
	var recentCalls, otherCalls []measuredCall
	calls, err := fetchCalls(ctx, r.server, r.fleet, r.server.options.CallsQuery)
	if err == nil && r.presetCalls != nil {
		if recentCalls, err = r.fetchPeriodCalls(ctx, periodCount-1); err == nil {
			err = cmp.Or(r.raiseCallerFractions(ctx, calls), r.moveShares(ctx, calls, recentCalls))
		}
		if err == nil {
			otherCalls, err = r.fetchCallsOfOtherSystems(ctx)
		}
	}
	isExternal := func(call measuredCall) bool { return call.Caller == externalService }
	calls, recentCalls = slices.DeleteFunc(calls, isExternal), slices.DeleteFunc(recentCalls, isExternal)
	missingShares := map[string]spec.Ratio{}
	addMissingShare := func(service int, share spec.Ratio) {
		caller := r.fleet.Services[service].Name
		missingShares[caller] = max(missingShares[caller], min(share, spec.One-1)/onePercent*onePercent) // 1 means an omitted call.
	}
	var unmeasuredCallees []string
	for _, call := range calls {
		addMissingShare(call.Caller, call.movedShare) // The traffic may move back.
		if !call.hasCalleeTotal {
			addMissingShare(call.Caller, call.Share)
			call.Share, unmeasuredCallees = 0, append(unmeasuredCallees, r.fleet.Services[call.Callee].Name)
		}
		r.fleet.Calls = append(r.fleet.Calls, call.Call)
	}
	r.server.warnAboutNames("services whose callers' shares are unknown, because only those report the calls", unmeasuredCallees)
	for _, call := range recentCalls {
		if mean := findCall(calls, call); mean.hasCalleeTotal {
			// A share also rises while another caller pauses, so only the growth of the call's own rate counts.
			call.Share = min(call.Share-mean.Share, spec.Ratio(float64(call.Share)*max(1-mean.rate/call.rate, 0)))
		}
		addMissingShare(call.Caller, call.Share)
	}
	for _, call := range slices.DeleteFunc(otherCalls, isExternal) {
		if imported := findCall(calls, call); imported.rate == 0 || call.isTCP {
			addMissingShare(call.Caller, call.Share-imported.Share)
		}
	}
	if r.server.callSplitter != nil {
		for _, service := range r.server.callSplitter.listServicesWithOmittedCalls() {
			missingShares[service] = spec.One
		}
	}
	for service, share := range missingShares {
		if _, isRecorded := r.fleet.FindService(service); isRecorded && share > 0 {
			r.settings.addSettings(service, spec.Settings{spec.MissingCallShareKey: spec.Value(share.String())})
		}
	}
	return err
}

// fetchCallsOfOtherSystems returns the calls in the known series other than r.presetCalls, whose rates cannot be added to its own.
func (r *recording) fetchCallsOfOtherSystems(ctx context.Context) (calls []measuredCall, err error) {
	for _, metrics := range append([]requestMetrics{istioTCPMetrics}, knownRequestMetrics...) {
		if metrics.requests != r.presetCalls.requests {
			query := r.server.registerCallsQuery(metrics, windowRange)
			found, err := fetchCallsWithLabels(ctx, r.server, r.fleet, query, nil, metrics.callerLabel, metrics.calleeLabel)
			if err != nil {
				return nil, err
			}
			for _, call := range found {
				call.isTCP = metrics.requests == istioTCPMetrics.requests
				calls = append(calls, call)
			}
		}
	}
	return calls, nil
}

// fetchCalls converts request rates between services to shares and caller fractions. The result includes the calls of externalService.
func fetchCalls(ctx context.Context, server *server, fleet *snapshot.Fleet, expression string) ([]measuredCall, error) {
	return fetchCallsWithLabels(ctx, server, fleet, expression, server.callSplitter, server.options.CallerLabel, server.options.CalleeLabel)
}

func fetchCallsWithLabels(
	ctx context.Context, server *server, fleet *snapshot.Fleet, expression string, splitter *callSplitter, callerLabel, calleeLabel string,
) ([]measuredCall, error) {
	options := server.options
	edges, err := server.fetchRates(ctx, "--calls-query", expression, fleet, splitter, callerLabel, calleeLabel)
	if err != nil {
		return nil, err
	}
	ratesByEdge := map[snapshot.Call]float64{}
	inboundRates, totalRates := make([]float64, len(fleet.Services)), make([]float64, len(fleet.Services))
	_, isOfPreset := server.splitLabels[expression]
	hasTotal := make([]bool, len(fleet.Services))
	for _, edge := range edges {
		// The callers' series lack those without a proxy, and those that the selector excludes.
		hasTotal[edge.services[1]] = hasTotal[edge.services[1]] || !isOfPreset || edge.labels["reporter"] != "source"
		kind, err := snapshot.ParseCallKind(cmp.Or(string(edge.labels[model.LabelName(options.KindLabel)]), snapshot.CallHard.String()))
		if err != nil {
			return nil, spec.Errorf("", 0, "--calls-query: series %.300s: %v (see --kind-label)", edge.labels.String(), err)
		}
		ratesByEdge[snapshot.Call{Caller: edge.services[0], Callee: edge.services[1], Kind: kind}] += edge.rate
		inboundRates[edge.services[1]] += edge.rate
	}
	if options.RequestsQuery != "" {
		totals, err := server.fetchRates(ctx, "--requests-query", options.RequestsQuery, fleet, nil, options.CalleeLabel)
		if err != nil {
			return nil, err
		}
		for _, total := range totals {
			totalRates[total.services[0]] += total.rate
		}
	}
	var calls []measuredCall
	for _, call := range slices.SortedFunc(maps.Keys(ratesByEdge), snapshot.CompareCalls) {
		rate := ratesByEdge[call]
		// Truncation keeps a callee's shares from summing to more than 1.
		call.Share = spec.Ratio(rate / max(totalRates[call.Callee], inboundRates[call.Callee]) * float64(spec.One))
		if call.Caller != externalService {
			call.CallerFraction = snapshot.RoundToRatio(rate / max(rate, totalRates[call.Caller], inboundRates[call.Caller]))
		}
		calls = append(calls, measuredCall{Call: call, rate: rate, hasCalleeTotal: hasTotal[call.Callee]})
	}
	return calls, nil
}

// externalService is the index of a caller that is not a service of the fleet.
const externalService = -1

// fetchRates evaluates expression at the end of the window. The last of serviceLabels names the
// callee: a series whose callee is not a service of the fleet is dropped.
func (s *server) fetchRates(ctx context.Context, flag, expression string, fleet *snapshot.Fleet, splitter *callSplitter, serviceLabels ...string) ([]serviceRate, error) {
	vector, err := s.fetchInstant(ctx, instantQuery{flag, expression, s.options.Selector, s.splitLabels[expression]}, nil)
	if err == nil && splitter != nil {
		vector, err = splitter.splitCalls(ctx, vector)
	}
	if err != nil {
		return nil, err
	}
	sort.Sort(vector) // floating-point sums depend on order
	var rates []serviceRate
	var unknownNames []string
	for _, sample := range vector {
		converted := serviceRate{labels: sample.Metric, rate: float64(sample.Value)}
		for _, label := range serviceLabels {
			name := s.getServiceName(sample.Metric, label)
			index, found := fleet.FindService(name)
			if !found {
				index, unknownNames = externalService, append(unknownNames, cmp.Or(name, "no "+label+" label"))
			}
			converted.services = append(converted.services, index)
		}
		if converted.rate > 0 && !math.IsInf(converted.rate, 0) && converted.services[len(serviceLabels)-1] != externalService {
			rates = append(rates, converted)
		}
	}
	_, isOfPreset := s.splitLabels[expression] // A preset's query is right even if all calls are idle.
	if !isOfPreset && !slices.ContainsFunc(rates, func(rate serviceRate) bool { return rate.services[0] != externalService }) {
		return nil, spec.Errorf("", 0, "none of the %d series of %s has a positive rate and names services of the fleet in labels %q; "+
			"if they have other labels, pass --caller-label and --callee-label", len(vector), flag, serviceLabels)
	}
	if !isOfPreset || expression == s.options.CallsQuery { // The query for recent calls has no further names.
		s.warnAboutNames("names in "+flag+" that are not services of the fleet, treated as external", unknownNames)
	}
	return rates, nil
}
