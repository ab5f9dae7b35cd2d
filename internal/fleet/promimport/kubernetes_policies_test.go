package promimport

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

func TestResourcePoliciesOfANamespaceAreImported(t *testing.T) {
	withSeries := func(names ...string) func(clusterScrape) {
		return func(s clusterScrape) {
			s.addNode("n1", map[string]float64{"cpu": 8})
			s.addPod(newSteadyPod("web-0", "StatefulSet/web", "n1", 1))
			for index, name := range names {
				s.addSeries(name, float64(4-index))
			}
		}
	}
	withQuota := func(resource string) func(clusterScrape) {
		name := "kube_resourcequota,resourcequota=a,resource=" + resource
		return withSeries(name+",type=hard", name+",type=used")
	}
	checkSituations(t, map[string]importCase{
		"memory-quota": {withQuota("limits.memory"), "", `quota "true", defaults ""`},
		"cpu-quota":    {withQuota("requests.cpu"), "", `quota "true", defaults ""`},
		"secret-quota": {withQuota("secrets"), "", `quota "", defaults ""`},
		"limit-range":  {withSeries("kube_limitrange,resource=cpu,type=Container,constraint=default"), "", `quota "", defaults "true"`},
	}, func(fleet *snapshot.Snapshot) string {
		return fmt.Sprintf("quota %q, defaults %q", fleet.Config.Imported["web"][spec.QuotaKey], fleet.Config.Imported["web"][spec.DefaultedKey])
	})
}

func TestUpdateOfADaemonSetIsJudgedOnItsRecordedPods(t *testing.T) {
	withPods := func(podCount int) func(clusterScrape) {
		return func(s clusterScrape) {
			for index := range podCount {
				s.addNode(fmt.Sprint("n", index), map[string]float64{"cpu": 8})
				s.addPod(newSteadyPod(fmt.Sprint("web-", index), "DaemonSet/web", fmt.Sprint("n", index), 1))
			}
		}
	}
	const daemonSet = `{apiVersion: apps/v1, kind: DaemonSet, metadata: {name: web},
  spec: {updateStrategy: {rollingUpdate: {maxUnavailable: 2}}, template: {spec: {containers: [{name: app}]}}}}`
	checkSituations(t, map[string]importCase{"three": {withPods(3), daemonSet, "true"}, "eight": {withPods(8), daemonSet, ""}}, func(fleet *snapshot.Snapshot) string {
		return string(fleet.Config.Imported["web"][spec.BulkUpdateKey])
	})
}
