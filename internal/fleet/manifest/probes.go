package manifest

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"strconv"

	corev1 "k8s.io/api/core/v1"

	"github.com/kobaltline/twin/api/spec"
)

const startupTimeoutKey = "repair.startup_timeout"

// probe holds the times of a probe in seconds, with Kubernetes' defaults. It is zero for a missing probe.
type probe struct {
	exists                                                            bool
	initialDelay, period, timeout, failureThreshold, successThreshold float64
	handler                                                           corev1.ProbeHandler
}

func newProbe(source *corev1.Probe) probe {
	if source == nil {
		return probe{}
	}
	return probe{
		exists: true, handler: source.ProbeHandler, initialDelay: float64(source.InitialDelaySeconds),
		period: float64(cmp.Or(source.PeriodSeconds, 10)), timeout: float64(cmp.Or(source.TimeoutSeconds, 1)),
		failureThreshold: float64(cmp.Or(source.FailureThreshold, 3)), successThreshold: float64(cmp.Or(source.SuccessThreshold, 1)),
	}
}

func (p probe) getFailureSeconds() float64 { return p.period * p.failureThreshold }

func (p probe) getDeadline() float64 { return p.initialDelay + p.getFailureSeconds() }

// gatesReadiness reports whether a probe keeps the container from being ready while its process starts.
func (c container) gatesReadiness() bool { return c.readiness.exists || c.startup.exists }

// LacksReadinessProbe reports whether the manifests have the workload's pods, and the main container is ready as soon as it runs.
func (w *Workload) LacksReadinessProbe() bool {
	return w.hasPods && !w.findContainer("").gatesReadiness() && (w.isMainStated || !slices.ContainsFunc(w.containers, container.gatesReadiness))
}

// GetLatestReadySeconds returns the age from which a pod becomes ready only if it has passed repair's probes earlier. It may be infinite.
func (w *Workload) GetLatestReadySeconds() float64 { return w.latestReadySeconds }

// translateProbes translates the liveness and startup probes of a container.
func (w *Workload) translateProbes(source container) {
	const enabledKey, graceKey, periodKey, thresholdKey = "repair.enabled", "repair.startup_grace", "repair.probe_period", "repair.failure_threshold"
	liveness, startup := source.liveness, source.startup
	livenessPrefix, startupPrefix := source.prefix+"livenessProbe.", source.prefix+"startupProbe."
	translateDeadline := func(keys ...string) {
		w.translate(startupPrefix+"initialDelaySeconds", startup.initialDelay, keys...)
		w.translate(startupPrefix+"periodSeconds", startup.period, keys...)
		w.translate(startupPrefix+"failureThreshold", startup.failureThreshold, keys...)
	}
	w.Settings[enabledKey] = spec.EncodeValue(liveness.exists || startup.exists)
	switch {
	case liveness.exists:
		w.translateSetting(livenessPrefix+"periodSeconds", liveness.period, periodKey, enabledKey)
		w.translateSetting(livenessPrefix+"failureThreshold", liveness.failureThreshold, thresholdKey, enabledKey)
		w.translateSetting(livenessPrefix+"timeoutSeconds", liveness.timeout, "repair.probe_timeout", enabledKey)
		grace := liveness.initialDelay
		w.translate(livenessPrefix+"initialDelaySeconds", grace, graceKey, enabledKey)
		if startup.exists {
			// The kubelet restarts a container as soon as its startup probe gives up, whereas repair starts to count
			// failures only after the grace. For a deadline below the time of those failures, repair must count fewer.
			w.translate(livenessPrefix+"initialDelaySeconds", grace)
			if deadline := startup.getDeadline(); deadline >= liveness.getFailureSeconds() {
				translateDeadline(graceKey)
			} else {
				translateDeadline()
				w.translate(livenessPrefix+"periodSeconds", liveness.period)
				w.translate(livenessPrefix+"failureThreshold", liveness.failureThreshold)
				liveness.period = min(liveness.period, deadline)
				liveness.failureThreshold = math.Floor(deadline / liveness.period)
				w.setNumber(periodKey, liveness.period)
				w.setNumber(thresholdKey, liveness.failureThreshold)
			}
			grace = startup.getDeadline() - liveness.getFailureSeconds()
		}
		w.setNumber(graceKey, grace)
		w.latestReadySeconds = grace + liveness.getFailureSeconds() - liveness.period
	case startup.exists: // The kubelet restarts a container that starts too slowly, but none that is unhealthy later.
		translateDeadline(startupTimeoutKey, enabledKey)
		w.setNumber(startupTimeoutKey, startup.getDeadline())
		w.translateSetting(startupPrefix+"periodSeconds", startup.period, periodKey, startupTimeoutKey, enabledKey)
		w.latestReadySeconds = startup.getDeadline() - startup.period
	}
	// A readiness probe that repeats the test of the first probe does so at its own times.
	first, readiness := cmp.Or(startup, liveness), cmp.Or(source.readiness, startup)
	if reflect.DeepEqual(first.handler, readiness.handler) && readiness.initialDelay < w.latestReadySeconds {
		w.latestReadySeconds += first.period + readiness.period
	}
}

// tightensProbes reports whether the probes of a container fail sooner than before, or can for the first time.
func tightensProbes(before, after container) bool {
	listLimits := func(c container) []float64 { // 0 is no limit.
		return []float64{
			cmp.Or(c.startup, c.liveness).getDeadline(), cmp.Or(c.startup, c.liveness).timeout, c.liveness.getFailureSeconds(), c.liveness.timeout,
			c.readiness.failureThreshold, c.readiness.timeout,
		}
	}
	return !slices.EqualFunc(listLimits(before), listLimits(after), keepsLimit)
}

// keepsLimit reports whether newLimit is at least as lax as oldLimit. 0 is no limit.
func keepsLimit(oldLimit, newLimit float64) bool {
	return newLimit == 0 || oldLimit > 0 && newLimit >= oldLimit
}

// addReadinessDelay reports the readiness and startup probes that have become slower. Only the fleet knows whether that exceeds the envelope.
func (d *difference) addReadinessDelay(before, after *Workload) {
	const tickSeconds = 10 // The verdict accepts such a delay in any fleet.
	measure := func(c container) (initialDelay, meanWait float64) {
		getWait := func(p probe) float64 { return p.period * (p.successThreshold - 0.5) }
		return max(c.startup.initialDelay, c.readiness.initialDelay), max(getWait(c.startup), getWait(c.readiness))
	}
	var delay, addedDelay float64
	for _, current := range after.containers {
		oldDelay, oldWait := measure(before.findContainer(current.prefix))
		newDelay, newWait := measure(current)
		if newDelay+newWait > oldDelay+oldWait {
			delay = max(delay, newDelay+newWait)
		}
		addedDelay = max(addedDelay, newWait-oldWait)
	}
	for key, seconds := range map[string]float64{spec.ReadinessDelayKey: delay, spec.AddedReadinessDelayKey: addedDelay} {
		if seconds > tickSeconds {
			d.Set[key] = formatNumber(seconds)
		}
	}
}

func formatNumber(number float64) spec.Value {
	return spec.Value(strconv.FormatFloat(number, 'f', -1, 64))
}
