package promimport

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
)

// Values of Options.Preset.
const (
	PresetNodeExporter = "node-exporter"
	PresetKubernetes   = "kubernetes"
)

// mergeReplicas aggregates the series that differ only in a label with which replicas of Prometheus usually mark theirs,
// or in the port or container through which one target was discovered.
const mergeReplicas = "max without (prometheus_replica, replica, __replica__, receive_replica, container, endpoint)"

// sumSeries returns a query for the sum of expression by the labels group. It counts a target once if several replicas
// of Prometheus or several jobs scrape it. Those jobs may use different ports.
func sumSeries(group, expression string) string {
	byTarget := fmt.Sprintf("sum by (job, instance, %s, %s) (%s (%s))", clusterLabels, group, mergeReplicas, expression)
	byJob := fmt.Sprintf(`sum by (job, address, %s, %s) (label_replace(%s, "address", "$1", "instance", "(.*?)(:[0-9]+)?"))`, clusterLabels, group, byTarget)
	return fmt.Sprintf("sum by (%s) (max without (job) (%s))", group, byJob)
}

// applyPreset sets the options that the preset implies.
func (o *Options) applyPreset() error {
	if o.Preset != PresetKubernetes && (o.ManifestPath != "" || o.QualifiesNames) {
		return spec.Errorf("", 0, "--manifests and --qualify-names require --preset %s", PresetKubernetes)
	}
	switch o.Preset {
	case "":
	case PresetNodeExporter:
		o.MemoryQuery = cmp.Or(o.MemoryQuery, `1 - min_over_time(node_memory_MemAvailable_bytes{$selector}[5m]) / node_memory_MemTotal_bytes{$selector}`)
	case PresetKubernetes:
		defaults := NewDefaultOptions()
		if o.CPUQuery != defaults.CPUQuery || o.UpQuery != defaults.UpQuery || o.MemoryQuery != "" || o.KeepHosts ||
			o.HostLabel != defaults.HostLabel || !slices.Equal(o.ServiceLabels, defaults.ServiceLabels) {
			return spec.Errorf("", 0, "--preset %s finds hosts by itself; omit --cpu-query, --up-query, --memory-query, "+
				"--host-label, --service-label and --keep-hosts", o.Preset)
		}
		o.HostLabel, o.ServiceLabels = "pod", append([]string{"workload", "deployment", "statefulset", "daemonset"}, o.ServiceLabels...)
		o.ZoneLabels = append(slices.Clone(o.ZoneLabels), "label_topology_kubernetes_io_zone")
		o.RegionLabels = append(slices.Clone(o.RegionLabels), "label_topology_kubernetes_io_region")
		o.RackLabels = append(slices.Clone(o.RackLabels), "node")
	default:
		return spec.Errorf("", 0, "--preset %q is not one of %s, %s", o.Preset, PresetNodeExporter, PresetKubernetes)
	}
	return nil
}

// requestMetrics describes how one system reports the requests between services. Each series is a metric's name
// with its opening brace and any matchers, to which the selector and the closing brace are appended.
type requestMetrics struct {
	callerLabel, calleeLabel string
	// callGroup and serviceGroup list the labels that identify a call and its callee.
	callGroup, serviceGroup string
	requests                string
	// otherRequests report the calls for which requests has no series, in the order of preference.
	otherRequests []string
	// calleeReports holds the series of the reporters that see all requests of a call, in the order of preference.
	calleeReports  []calleeReport
	secondsPerUnit float64
	// callsFormat converts the rates of calls to a query for Options.CallsQuery.
	callsFormat string
}

// calleeReport holds the series of one reporter. A request counts as failed if any of failures has it.
type calleeReport struct {
	requests, durations string
	failures            []string
}

func newIstioReport(reporter string) calleeReport {
	matcher := fmt.Sprintf("{reporter=%q,", reporter)
	requests := "istio_requests_total" + matcher
	// The gRPC codes are those that map to HTTP 5xx.
	failures := []string{requests + `response_code=~"0|5..",`, requests + `grpc_response_status=~"2|4|12|13|14|15",`}
	return calleeReport{requests, "istio_request_duration_milliseconds_bucket" + matcher, failures}
}

// newServiceGraphReport takes the unit that an exporter may be configured to add to the histogram's name.
func newServiceGraphReport(unit string) calleeReport {
	const prefix = "traces_service_graph_request_"
	return calleeReport{prefix + "total{", prefix + "server" + unit + "_bucket{", []string{prefix + "failed_total{"}}
}

var knownRequestMetrics = []requestMetrics{
	{ // Istio
		callerLabel: "source_workload", calleeLabel: "destination_workload",
		callGroup: "source_workload, source_workload_namespace", serviceGroup: "destination_workload, destination_workload_namespace",
		requests:       `istio_requests_total{reporter="destination",`,
		otherRequests:  []string{`istio_requests_total{reporter="waypoint",`, `istio_requests_total{reporter="source",`},
		calleeReports:  []calleeReport{newIstioReport("destination"), newIstioReport("waypoint")},
		secondsPerUnit: 0.001, callsFormat: "%s",
	},
	{ // OpenTelemetry's service graph connector, and Tempo
		callerLabel: "client", calleeLabel: "server", callGroup: "client, connection_type", serviceGroup: "server",
		requests:       "traces_service_graph_request_total{",
		calleeReports:  []calleeReport{newServiceGraphReport("_seconds"), newServiceGraphReport("")},
		secondsPerUnit: 1, callsFormat: `label_replace(%s, "kind", "async", "connection_type", "messaging_system")`,
	},
}

// istioTCPMetrics has the connections of protocols that Istio does not parse. Their bytes stand for requests.
var istioTCPMetrics = requestMetrics{
	callerLabel: "source_workload", calleeLabel: "destination_workload",
	callGroup: knownRequestMetrics[0].callGroup, serviceGroup: knownRequestMetrics[0].serviceGroup, callsFormat: "%s",
	requests: `istio_tcp_received_bytes_total{reporter="destination",`, otherRequests: []string{`istio_tcp_received_bytes_total{reporter="source",`},
}

// detectRequestMetrics sets the queries for calls and service metrics that the user left empty, from the first known
// system that has the total of a service of the fleet, or else from one that names such a service.
func (r *recording) detectRequestMetrics(ctx context.Context) error {
	options := r.server.options
	var selected *requestMetrics
	hasCaller := false
	for attempt := range 2 * len(knownRequestMetrics) {
		// A system that still reports comes before one that has been replaced or is down.
		metrics, timeRange := &knownRequestMetrics[attempt%len(knownRequestMetrics)], []string{"[1h]", windowRange}[attempt/len(knownRequestMetrics)]
		group := metrics.callGroup + ", " + metrics.serviceGroup
		expression := metrics.joinReporters(group, "count by (reporter, "+group+") (last_over_time(%s$selector}"+timeRange+"))")
		calls, err := r.server.fetchInstant(ctx, instantQuery{"--preset", expression, options.Selector, metrics.calleeLabel}, nil)
		if err != nil {
			return err
		}
		newServiceTest := func(label string) func(*model.Sample) bool {
			return func(call *model.Sample) bool {
				_, found := r.fleet.FindService(r.server.getServiceName(call.Metric, label))
				return found || r.server.callSplitter != nil && r.server.callSplitter.isAmbiguous(call.Metric, label)
			}
		}
		hasCallee := newServiceTest(metrics.calleeLabel)
		if calls = slices.DeleteFunc(calls, func(call *model.Sample) bool { return !hasCallee(call) }); len(calls) > 0 {
			selected, hasCaller = metrics, slices.ContainsFunc(calls, newServiceTest(metrics.callerLabel))
		}
		if slices.ContainsFunc(calls, func(call *model.Sample) bool { return call.Metric["reporter"] != "source" }) {
			break
		}
	}
	if options.CallsQuery == "" && hasCaller {
		options.CallsQuery, r.presetCalls = r.server.registerCallsQuery(*selected, windowRange), selected
		options.CallerLabel, options.CalleeLabel, options.KindLabel = selected.callerLabel, selected.calleeLabel, "kind"
	}
	if options.ServiceQueries.Rate == "" && selected != nil {
		options.ServiceQueries, options.ServiceLabels = selected.buildServiceQueries(), append([]string{selected.calleeLabel}, options.ServiceLabels...)
		r.hasPresetServiceQueries = true
	}
	if options.ServiceQueries.Rate == "" {
		r.server.addWarning("no series of Istio or OpenTelemetry matches --selector and names a service, so latency is unknown; see --service-rate-query")
	}
	return nil
}

// registerCallsQuery returns a preset's query for the mean rates of calls in timeRange, a range of PromQL with any offset.
func (s *server) registerCallsQuery(metrics requestMetrics, timeRange string) string {
	group := metrics.callGroup + ", " + metrics.serviceGroup
	query := fmt.Sprintf(metrics.callsFormat, metrics.joinReporters(group, sumSeries("reporter, "+group, "rate(%s$selector}"+timeRange+")")))
	s.splitLabels[query] = metrics.calleeLabel
	return query
}

// preferCallers returns the metrics with the reverse order of preference.
func (m *requestMetrics) preferCallers() requestMetrics {
	reversed, series := *m, append([]string{m.requests}, m.otherRequests...)
	slices.Reverse(series)
	reversed.requests, reversed.otherRequests = series[0], series[1:]
	return reversed
}

// joinReporters returns a query that takes the result of format for each value of the labels group from the first series of requests that has it.
func (m *requestMetrics) joinReporters(group, format string) string {
	expressions := []string{fmt.Sprintf(format, m.requests)}
	for _, series := range m.otherRequests {
		expressions = append(expressions, fmt.Sprintf(format, series))
	}
	return strings.Join(expressions, " or on ("+group+") ")
}

func (m *requestMetrics) buildServiceQueries() ServiceQueries {
	callGroup := m.callGroup + ", " + m.serviceGroup
	// sumRates takes each call from the first reporter that has it. bucketLabels ends with a comma.
	sumRates := func(bucketLabels string, getSeries func(calleeReport) []string) string {
		var expressions []string
		for _, report := range m.calleeReports {
			rates := "rate(" + strings.Join(getSeries(report), "$selector}[5m]) or rate(") + "$selector}[5m])"
			expressions = append(expressions, sumSeries(bucketLabels+callGroup, rates))
		}
		return fmt.Sprintf("sum by (%s%s) (%s)", bucketLabels, m.serviceGroup, strings.Join(slices.Compact(expressions), " or on ("+callGroup+") "))
	}
	// VictoriaMetrics has its own label for a bucket.
	buckets := sumRates("le, vmrange, ", func(r calleeReport) []string { return []string{r.durations} })
	// A native histogram has the name without _bucket. max drops those, and duplicates of replicas do not alter a quantile.
	var natives []string
	for _, report := range m.calleeReports {
		natives = append(natives, fmt.Sprintf("sum by (%s) (rate(%s$selector}[5m]))", callGroup, strings.Replace(report.durations, "_bucket{", "{", 1)))
	}
	native := fmt.Sprintf("sum by (%s) (%s)", m.serviceGroup, strings.Join(natives, " or "))
	buildQuantile := func(quantile float64) string {
		return fmt.Sprintf("%v * (histogram_quantile(%v, %s) >= 0 or histogram_quantile(%[2]v, %[4]s))", m.secondsPerUnit, quantile, buckets, native)
	}
	rate := sumRates("", func(r calleeReport) []string { return []string{r.requests} })
	// A counter of failures may be new, and rate then extrapolates it further than that of all requests.
	errorRate := "clamp_max(" + sumRates("", func(r calleeReport) []string { return r.failures }) + " / " + rate + ", 1)"
	return ServiceQueries{rate, buildQuantile(0.5), buildQuantile(0.99), errorRate}
}
