package promimport

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// istioCallLabels identify a call. They omit the workloads' kinds.
const istioCallLabels = "source_workload, source_workload_namespace, destination_workload, destination_workload_namespace"

// callEnd is the caller or the callee of a call, depending on label.
type callEnd struct {
	label          string
	caller, callee objectID
}

func newCallEnd(labels model.Metric, label string) callEnd {
	return callEnd{label, getWorkloadName(labels, "source_workload"), getWorkloadName(labels, "destination_workload")}
}

// getWorkloadName returns the name in a label of a series, and its namespace if the series has one.
func getWorkloadName(labels model.Metric, label string) objectID {
	namespace := cmp.Or(labels[model.LabelName(label+"_namespace")], labels["namespace"])
	return objectID{Namespace: string(namespace), Name: string(labels[model.LabelName(label)])}
}

// callSplitter divides a call among the workloads that share the name of its caller or callee.
type callSplitter struct {
	*cluster
	// services is the result of indexServiceNames.
	services map[objectID]string
	// reportedRates holds, by service, the rates that the pods at one end of a call report. The service of an unknown pod is "".
	reportedRates map[callEnd]map[string]float64
	// hasOmittedCalls holds the names at the ends of the calls that could not be divided.
	hasOmittedCalls map[objectID]bool
}

// listServicesWithOmittedCalls returns every service for which a name of hasOmittedCalls may stand.
func (s *callSplitter) listServicesWithOmittedCalls() (services []string) {
	for id, source := range s.workloads {
		if s.hasOmittedCalls[id.objectID] || s.hasOmittedCalls[objectID{Name: id.Name}] || s.hasOmittedCalls[objectID{Namespace: id.Namespace, Name: source.service}] {
			services = append(services, source.service)
		}
	}
	return services
}

func (s *callSplitter) isAmbiguous(labels model.Metric, label string) bool {
	service, found := s.services[getWorkloadName(labels, label)]
	return found && service == ""
}

// splitCalls replaces ambiguous names with those of services. A call within the fleet for which that fails is a partial result.
func (s *callSplitter) splitCalls(ctx context.Context, calls model.Vector) (result model.Vector, err error) {
	callerLabel, calleeLabel := s.server.options.CallerLabel, s.server.options.CalleeLabel
	clear(s.reportedRates)
	if err := cmp.Or(s.fetchReportedRates(ctx, calls, callerLabel), s.fetchReportedRates(ctx, calls, calleeLabel)); err != nil {
		return nil, err
	}
	var unresolved []string
	for _, call := range calls {
		callers, callees := s.computeShares(call.Metric, callerLabel), s.computeShares(call.Metric, calleeLabel)
		// The totals of several callers and several callees do not show who calls whom.
		if min(len(callers), len(callees)) != 1 {
			caller, callee := getWorkloadName(call.Metric, callerLabel), getWorkloadName(call.Metric, calleeLabel)
			_, hasCaller := s.services[caller]
			if _, hasCallee := s.services[callee]; hasCaller && hasCallee && call.Value > 0 {
				s.hasOmittedCalls[caller], s.hasOmittedCalls[callee] = true, true
				unresolved = append(unresolved, path.Join(caller.Namespace, caller.Name)+" to "+path.Join(callee.Namespace, callee.Name))
			}
			result = append(result, call)
			continue
		}
		for caller, callerShare := range callers {
			for callee, calleeShare := range callees {
				labels := call.Metric.Clone()
				labels[model.LabelName(callerLabel)], labels[model.LabelName(calleeLabel)] = model.LabelValue(caller), model.LabelValue(callee)
				result = append(result, &model.Sample{Metric: labels, Value: call.Value * model.SampleValue(callerShare*calleeShare)})
			}
		}
	}
	if len(unresolved) == 0 {
		return result, nil
	}
	return result, s.server.checkWarnings("--calls-query", []string{
		"calls that name several workloads and are left out (use --selector, or give the services' names in --calls-query): " +
			telemetry.SummarizeNames(slices.Compact(slices.Sorted(slices.Values(unresolved)))),
	})
}

// computeShares returns the part of a call that belongs to each name for which label stands, or nil if that is unknown.
func (s *callSplitter) computeShares(labels model.Metric, label string) map[string]float64 {
	if !s.isAmbiguous(labels, label) {
		return map[string]float64{getWorkloadName(labels, label).Name: 1}
	}
	shares, total := maps.Clone(s.reportedRates[newCallEnd(labels, label)]), 0.0
	if shares[""] > 0 {
		return nil
	}
	for _, service := range slices.Sorted(maps.Keys(shares)) {
		total += shares[service]
	}
	for service := range shares {
		shares[service] /= total
	}
	return shares
}

// fetchReportedRates reads the series of the Istio proxies in the pods for which label is ambiguous.
func (s *callSplitter) fetchReportedRates(ctx context.Context, calls model.Vector, label string) error {
	var names model.LabelValues
	for _, call := range calls {
		if s.isAmbiguous(call.Metric, label) {
			names = append(names, call.Metric[model.LabelName(label)])
		}
	}
	reporter, isIstioLabel := strings.CutSuffix(label, "_workload")
	if len(names) == 0 || !isIstioLabel {
		return nil
	}
	expression := sumSeries("pod, pod_name, "+istioCallLabels, fmt.Sprintf("rate(istio_requests_total{reporter=%q,$selector}[6h])", reporter)) + " > 0"
	vector, err := s.server.fetchInstant(ctx, instantQuery{"--preset", expression, s.server.options.Selector, label}, slices.Compact(slices.Sorted(slices.Values(names))))
	sort.Sort(vector) // Floating-point sums depend on the order.
	for _, sample := range vector {
		podID := objectID{Namespace: getWorkloadName(sample.Metric, label).Namespace, Name: string(cmp.Or(sample.Metric["pod"], sample.Metric["pod_name"]))}
		end, service := newCallEnd(sample.Metric, label), ""
		if pods := s.pods[podID]; len(pods) > 0 {
			service = pods[0].workload.service
		}
		if s.reportedRates[end] == nil {
			s.reportedRates[end] = map[string]float64{}
		}
		s.reportedRates[end][service] += float64(sample.Value)
	}
	return err
}
