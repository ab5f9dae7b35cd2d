package promimport

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

func TestUseIsRelativeToTheLimitWhereverItIsStated(t *testing.T) {
	const app, cpu = ",pod=web-0,container=app", "container_cpu_usage_seconds_total"
	// The pod uses half a core and at most 499 bytes. Without a limit, its CPU is 0.5.
	withPod := func(limitCores float64, add func(clusterScrape), omitted ...string) func(clusterScrape) {
		return func(s clusterScrape) {
			s.addPod(newSteadyPod("web-0", "StatefulSet/web", "n1", limitCores), omitted...)
			add(s)
		}
	}
	withLimitRange := func(ageSeconds int64) func(clusterScrape) {
		return withPod(0, func(s clusterScrape) {
			s.addSeries("kube_limitrange,limitrange=a,resource=cpu,type=Container,constraint=default", 2)
			s.addSeries("kube_limitrange_created,limitrange=a", float64(testStart.Unix()-ageSeconds))
		})
	}
	checkSituations(t, map[string]importCase{
		"each-cpu-scraped-twice": {withPod(2, func(s clusterScrape) {
			for index := range 8 {
				s.addCounter(fmt.Sprintf("%s%s,cpu=cpu%02d,job=job%d", cpu, app, index/2, index%2), 0.125)
			}
		}, cpu), "", "2500 4990 []"},
		"total-beside-each-cpu": {withPod(2, func(s clusterScrape) { s.addCounter(cpu+app+",cpu=cpu00", 0.5) }), "", "2500 4990 []"},
		"nested-cgroup":         {withPod(2, func(s clusterScrape) { s.addCounter(cpu+app+",id=/app/init", 0.4) }), "", "2500 4990 []"},
		"sandbox":               {withPod(2, func(s clusterScrape) { s.addCounter(cpu+",pod=web-0,id=/pod", 0.5) }, cpu), "", "2500 4990 []"},
		"each-mode": {withPod(2, func(s clusterScrape) {
			s.addCounter(cpu+app+",mode=user", 0.375)
			s.addCounter(cpu+app+",mode=system", 0.125)
		}, cpu), "", "2500 4990 []"},
		"total-beside-each-mode": {withPod(2, func(s clusterScrape) { s.addCounter(cpu+app+",mode=user", 0.375) }), "", "2500 4990 []"},
		"each-cpu-and-mode": {withPod(2, func(s clusterScrape) {
			for index := range 4 {
				s.addCounter(fmt.Sprintf("%s%s,cpu=cpu%02d,mode=mode%d", cpu, app, index/2, index%2), 0.125)
			}
		}, cpu), "", "2500 4990 []"},
		"unmeasured-container": {withPod(2, func(s clusterScrape) { s.addSeries("kube_pod_container_info,pod=web-0,container=proxy", 1) }), "", "5000 4990 [cpu]"},
		"pending-resize": {withPod(4, func(s clusterScrape) {
			s.addSeries("kube_pod_container_status_resource_limits,resource=cpu"+app, 2)
			s.addSeries("kube_pod_container_status_resource_limits,resource=memory"+app, 500)
		}), "", "2500 9980 []"},
		"own-limit-in-scheduler": {withPod(0, func(s clusterScrape) {
			s.addSeries("kube_pod_resource_limit,resource=cpu,pod=web-0", 2)
			s.addSeries("kube_pod_resource_limit,resource=memory,pod=web-0", 500)
		}), "", "2500 9980 []"},
		"own-limit-in-manifest": {withPod(0, func(clusterScrape) {}), formatStatefulSet("web", "resources: {limits: {cpu: 2, memory: 500}}"), "2500 9980 []"},
		"own-limit-in-cgroup": {withPod(0, func(s clusterScrape) {
			s.addSeries("container_spec_cpu_quota,pod=web-0", 200_000)
			s.addSeries("container_spec_cpu_period,pod=web-0", 100_000)
		}), "", "2500 4990 []"},
		"only-an-init-container-is-limited": {withPod(0, func(s clusterScrape) {
			s.addSeries("kube_pod_init_container_resource_limits,resource=cpu,pod=web-0,container=unpack", 0.1)
			s.addSeries("kube_pod_resource_limit,resource=cpu,pod=web-0", 0.1)
		}), "", "5000 4990 []"},
		"older-limit-range": {withLimitRange(86400), "", "2500 4990 []"},
		"newer-limit-range": {withLimitRange(0), "", "5000 4990 [new_hosts]"},
	}, func(fleet *snapshot.Snapshot) string {
		return fmt.Sprint(fleet.Services[0].CPURow(359)[0], fleet.Services[0].Slots[0].PeakMemory, listUnmodelled(fleet, "web"))
	})
}
