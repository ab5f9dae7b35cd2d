package promimport

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/api/spec"
)

const (
	// maxMeasuredDelaySeconds excludes the pods whose timestamps may describe a restart or a later loss of readiness.
	maxMeasuredDelaySeconds = 30 * 60
	// toleratedDelaySeconds is by how much a workload's pods may start later than platform.provision_time says.
	toleratedDelaySeconds = 30
)

// listStartQueries returns the queries for the times of the pods' lives.
func (c *cluster) listStartQueries() []inventoryQuery {
	// newQuery reads the first value in the window, and the highest of a pod's containers.
	newQuery := func(metric string, update func(*pod, float64)) inventoryQuery {
		expression := fmt.Sprintf("max by (namespace, pod, uid) (min by (namespace, pod, uid, container) (min_over_time(%s{$selector}[6h])))", metric)
		return inventoryQuery{"pod", expression, c.bindPods(func(p *pod, _ model.Metric, value float64) { update(p, value) })}
	}
	return []inventoryQuery{
		newQuery("kube_pod_deletion_timestamp", func(p *pod, _ float64) { p.isDeleted = true }),
		newQuery("kube_pod_created", func(p *pod, seconds float64) { p.createdAt = seconds }),
		newQuery("kube_pod_container_state_started", func(p *pod, seconds float64) { p.startedAt = seconds }),
		newQuery("kube_pod_status_ready_time", func(p *pod, seconds float64) { p.readyAt = seconds }),
		newQuery("kube_pod_container_status_restarts_total", func(p *pod, count float64) { p.restartCount = &count }),
	}
}

// measureProvisioning returns the time for scheduling, image pulls and init containers, or -1.
func (p *pod) measureProvisioning() float64 {
	seconds := p.startedAt - p.createdAt
	mayHaveRestarted := p.restartCount == nil && seconds > maxMeasuredDelaySeconds
	hasRestarted := p.restartCount != nil && *p.restartCount > 0
	if p.createdAt == 0 || mayHaveRestarted || hasRestarted {
		return -1
	}
	return seconds
}

// measureStartup returns the time until the containers and any readiness gates are ready, or -1.
func (p *pod) measureStartup() float64 {
	seconds := p.readyAt - p.startedAt
	if p.startedAt == 0 || seconds > maxMeasuredDelaySeconds && !p.isStartRecorded {
		return -1
	}
	return seconds
}

// noteRecordedStart takes the time of readiness from the samples, if the exporter omits it and the pod started in the window.
func (c *cluster) noteRecordedStart(p *pod) {
	first := slices.Index(p.isReady, 1)
	if p.isStartRecorded = first > 0 && p.startedAt >= float64(c.server.window.SampleTime(0).Unix()); p.isStartRecorded && p.readyAt == 0 {
		p.readyAt = float64(c.server.window.SampleTime(first).Unix())
	}
}

// listDelays returns the sorted measurements of the current version's pods, or else of all.
func (w *workload) listDelays(measure func(*pod) float64) (delays []float64) {
	for _, pods := range [][]*pod{w.listCurrentVersionPods(), w.pods} {
		for _, member := range pods {
			if seconds := measure(member); seconds >= 0 {
				delays = append(delays, seconds)
			}
		}
		if len(delays) > 0 {
			break
		}
	}
	slices.Sort(delays)
	return delays
}

func getMedian(sorted []float64) float64 { return sorted[(len(sorted)-1)/2] }

// measureProvisionTime returns the median of the workloads' medians, unless none has one.
func (c *cluster) measureProvisionTime() (seconds float64, found bool) {
	var medians []float64
	for _, source := range c.workloads {
		if delays := source.listDelays((*pod).measureProvisioning); len(delays) > 0 {
			medians = append(medians, getMedian(delays))
		}
	}
	if len(medians) == 0 {
		return 0, false
	}
	slices.Sort(medians)
	return getMedian(medians), true
}

// addStartSettings imports startup_time, and reports a start that is longer than the simulated one, or unknown.
func (r *recording) addStartSettings(w *workload, settings spec.Settings, provisionSeconds float64) error {
	provisionDelays, startupDelays := w.listDelays((*pod).measureProvisioning), w.listDelays((*pod).measureStartup)
	if len(provisionDelays) == 0 || len(startupDelays) == 0 {
		r.addUnmodelled(w.service, spec.UnmodelledStartKey, "no pod shows how long its whole start took")
	} else if provisionDelays[len(provisionDelays)*9/10] > provisionSeconds+toleratedDelaySeconds { // Only the first pod on a node pulls an image.
		r.addUnmodelled(w.service, spec.UnmodelledStartKey, fmt.Sprintf("scheduling, image pulls or init containers take over %v longer than platform.provision_time",
			toleratedDelaySeconds*time.Second))
	}
	if len(startupDelays) == 0 {
		return nil
	}
	seconds, deadline := getMedian(startupDelays), math.Inf(1)
	if w.manifest != nil {
		deadline = w.manifest.GetLatestReadySeconds()
	}
	if seconds >= deadline && seconds > 0 {
		settings[spec.LiveBeforeReadyKey] = "true"
	}
	return setMeasurement(settings, "startup_time", seconds)
}

// listCurrentVersionPods returns the current pods, and the ended ones that are not older than all current pods of their
// ReplicaSet. Older ones may have been deleted to load another image or config.
func (w *workload) listCurrentVersionPods() []*pod {
	isCurrent, firstCreatedAt := map[*pod]bool{}, map[model.LabelValue]float64{}
	for _, current := range w.currentPods {
		isCurrent[current] = true
		if first, found := firstCreatedAt[current.replicaSet]; current.replicaSet != "" && (!found || current.createdAt < first) {
			firstCreatedAt[current.replicaSet] = current.createdAt
		}
	}
	return slices.DeleteFunc(slices.Clone(w.pods), func(p *pod) bool {
		first, found := firstCreatedAt[p.replicaSet]
		return !isCurrent[p] && (!found || p.createdAt < first)
	})
}
