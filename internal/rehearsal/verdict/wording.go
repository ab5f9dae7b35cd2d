package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// Risks that several reasons share. Each says what could happen, to whom and how often.
const (
	riskOverload     = "at each peak of load or loss of hosts, the service and its callers may fail more requests than the runs show"
	riskCalleeLoad   = "at each peak of load, the service's callees may be overloaded and fail the requests of all their callers"
	riskTimeouts     = "whenever a callee is slow, the service's calls may time out, and its requests fail"
	riskOutOfMemory  = "at each peak of memory use, the service's processes may be killed, and its requests fail"
	riskRestartLoop  = "at each restart, repair may restart the service's hosts again before they are ready, and its requests fail"
	riskSlowRecovery = "after each failure of hosts, the service may fail requests for longer than the runs show"
	riskLateScaling  = "at each rise of load, the service may get hosts too late or not at all, and fail requests"
	riskUntested     = "from the first stage on, the key may harm the service and its callers in a way that no run has tested"
)

// Remedies that several reasons share.
const (
	remedyTelemetry      = "add that telemetry to the recording"
	remedyLaterRecording = "rehearse on a recording that begins after the service's last push"
	remedyFidelity       = "correct fleet.yaml until `twin snapshot check` shows no deviation, or rehearse on a later recording"
)

// formatReason returns the reason for an approval. cause says what twin does not know, risk what could happen to whom and how
// often, and remedy what would remove the need for the approval.
func formatReason(cause, risk, remedy string) string {
	return cause + ". Risk: " + risk + ". Remedy: " + remedy + "."
}

// getKeyRisk returns the risk of a wrong guess about the effect of a built-in key, or of a controller's own setting.
func getKeyRisk(key string) string {
	switch section, _, _ := strings.Cut(key, "."); section {
	case "memory_cost", "memory_limit":
		return riskOutOfMemory
	case "request_timeout":
		return riskTimeouts
	case "call_factor", "cold_call_factor", "max_retries", "retry_budget":
		return riskCalleeLoad
	case "startup_time", "repair", "health_check":
		return riskRestartLoop
	case "reload", "restart_overlaps", "restart_waits_for_ready", "restart_on_exit", "warmup_time", "warmup_cpu_cost", "platform":
		return riskSlowRecovery
	case "autoscaler", "node_autoscaler":
		return riskLateScaling
	}
	return riskOverload
}

// DescribeEstimate returns the estimate in one line, in the unit of its check. Every report and the console use it.
func DescribeEstimate(e *Estimate) string {
	return cmp.Or(e.Service, "fleet") + ": " + describeDifference(e)
}

func describeDifference(e *Estimate) string {
	quantity, scale, limit := "", spec.Ratio(1), spec.Ratio(1<<62)
	switch e.Check {
	case CheckFailedRequests, CheckErrorSpike, CheckRecovery:
		quantity, scale, limit = "percentage points", 100, spec.One
	case CheckRollout:
		quantity, scale, limit = "percentage points of unfinished pushes", 100, spec.One
	case CheckChurn:
		quantity = "restarts and reimages"
	case CheckOscillation:
		quantity = "reversals"
	case CheckCost:
		quantity = "host-hours"
	}
	// The last digit is at most a tenth of the margin.
	digitCount := 1
	for unit := spec.One; scale*e.Margin < unit && unit > 1; unit /= 10 {
		digitCount++
	}
	formatValue := func(value spec.Ratio) string {
		return strconv.FormatFloat((scale * min(max(value, -limit), limit)).Float64(), 'f', digitCount, 64)
	}
	formatScore := func(score spec.Ratio) string {
		if score < 0 {
			return "-" + formatValue(multiply(-score, e.Margin))
		}
		return "+" + formatValue(multiply(score, e.Margin))
	}
	mean, worst := formatScore(e.Mean), ""
	if e.Worst > multiply(maxScore, e.Margin) {
		mean, worst = "at least "+mean, " or more, worst pair +"+formatValue(e.Worst)
	}
	return fmt.Sprintf("%s %s %s (interval %s to %s%s, margin %s, %d pairs)",
		e.Check, mean, quantity, formatScore(e.Lower), formatScore(e.Upper), worst, formatValue(e.Margin), e.Pairs)
}

func (e *estimate) findWorstExcess() spec.Ratio {
	worst := slices.MaxFunc(e.measurements, func(a, b Measurement) int { return cmp.Compare(a.getExcess(), b.getExcess()) })
	return worst.getExcess()
}

// describeRisk says how often and by how much the trial's scenario harms subject.
func (t *trial) describeRisk(subject Subject) string {
	index := slices.IndexFunc(t.test.estimates, func(e estimate) bool { return e.Subject == subject })
	if index < 0 {
		return fmt.Sprintf("in an event like %s, the service may violate %s", t.source.Name, subject.Check)
	}
	source := &t.test.estimates[index]
	return fmt.Sprintf("in %d of %d simulated events like %s, the service is worse off by more than its margin; on average, %s",
		source.countViolations(), len(source.measurements), t.source.Name, describeDifference(t.describeEstimate(source)))
}
