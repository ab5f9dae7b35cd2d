package promimport

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func formatClass(name, fields string) string {
	return "{apiVersion: scheduling.k8s.io/v1, kind: PriorityClass, metadata: {name: " + name + "}, " + fields + "}\n---\n"
}

func TestSparesRespectEveryLimitOfANode(t *testing.T) {
	// The pods of web and db request one core each of the node's eight.
	withSeries := func(series map[string]float64) func(clusterScrape) {
		return func(s clusterScrape) {
			s.addNode("n1", map[string]float64{"cpu": 8})
			s.addPod(newSteadyPod("web-0", "StatefulSet/web", "n1", 1))
			s.addPod(newSteadyPod("db-0", "StatefulSet/db", "n1", 1))
			for name, value := range series {
				s.addSeries(name, value)
			}
		}
	}
	const allocatable, request = "kube_node_status_allocatable,node=n1,resource=", "kube_pod_container_resource_requests,node=n1,container=app,resource="
	const zone = ",label_topology_kubernetes_io_zone=a"
	withFullZone := func(series map[string]float64) func(clusterScrape) {
		return func(s clusterScrape) {
			withSeries(series)(s)
			s.addPod(newSteadyPod("web-1", "StatefulSet/web", "full", 1))
			s.addSeries("kube_node_labels,node=full,label_topology_kubernetes_io_zone=b", 1)
			s.addSeries("kube_node_status_allocatable,node=full,resource=cpu", 1)
		}
	}
	withPlaceholder := func(s clusterScrape) {
		withSeries(nil)(s)
		s.addPod(testPod{"", "pause-0", "StatefulSet/pause", "n1", 0.0001, 1, -10, 999, -1})
	}
	placeholder := formatStatefulSet("pause", "priorityClassName: low") + formatClass("low", "value: -10")
	checkSituations(t, map[string]importCase{
		"cpu":       {withSeries(nil), "", "6 spares, limit none, 7 cores"},
		"memory":    {withSeries(map[string]float64{allocatable + "memory": 15e9, request + "memory,pod=web-0": 3e9, request + "memory,pod=db-0": 3e9}), "", "3 spares, limit none, 7 cores"},
		"pod-count": {withSeries(map[string]float64{allocatable + "pods": 5, "kube_pod_info,pod=job,node=n1": 1}), "", "2 spares, limit none, 7 cores"},
		"gpu":       {withSeries(map[string]float64{allocatable + "nvidia_com_gpu": 2, request + "nvidia_com_gpu,pod=web-0": 1}), "", "6 spares, limit 2, 7 cores"},
		"large-init-container": {withSeries(map[string]float64{"kube_pod_init_container_resource_requests,pod=web-0,container=unpack,resource=cpu": 3}),
			"", "2 spares, limit 2, 7 cores"},
		"overhead":  {withSeries(map[string]float64{"kube_pod_overhead_cpu_cores,pod=db-0": 2}), "", "2 spares, limit none, 5 cores"},
		"not-ready": {withSeries(map[string]float64{"kube_node_status_condition,node=n1,condition=Ready,status=true": 0}), "", "0 spares, limit none, unknown cores"},
		"empty-node": {withSeries(map[string]float64{"kube_node_labels,node=n2" + zone: 1, "kube_node_status_allocatable,node=n2,resource=cpu": 8}),
			"", "14 spares, limit none, 8 cores"},
		"other-pool": {withSeries(map[string]float64{"kube_node_labels,node=n2,label_pool=b" + zone: 1, "kube_node_status_allocatable,node=n2,resource=cpu": 8}),
			"", "6 spares, limit none, 7 cores"},
		"quota": {withSeries(map[string]float64{
			"kube_resourcequota,resourcequota=a,resource=limits.cpu,type=hard": 4, "kube_resourcequota,resourcequota=a,resource=limits.cpu,type=used": 2,
		}), "", "6 spares, limit 3, 7 cores"},
		"anti-affinity": {withSeries(nil), formatStatefulSet("web",
			"affinity: {podAntiAffinity: {requiredDuringSchedulingIgnoredDuringExecution: [{topologyKey: kubernetes.io/hostname}]}}"), "6 spares, limit 1, 7 cores"},
		"spread": {withFullZone(nil), formatStatefulSet("web", "topologySpreadConstraints: [{topologyKey: topology.kubernetes.io/zone, maxSkew: 2}]"),
			"6 spares, limit 4, 3.5 cores"},
		"node-selector": {withFullZone(map[string]float64{"kube_pod_nodeselectors,pod=web-1,nodeselector_topology_kubernetes_io_zone=b": 1,
			"kube_pod_nodeselectors,pod=web-0,nodeselector_topology_kubernetes_io_zone=b": 1}), "", "6 spares, limit 2, 1 cores"},
		"equal-priority": {withPlaceholder, "", "5 spares, limit none, 6 cores"},
		"placeholder":    {withPlaceholder, placeholder, "6 spares, limit none, 7 cores"},
		"no-preemption": {withPlaceholder, placeholder + formatStatefulSet("web", "priorityClassName: polite") + formatClass("polite", "value: 5, preemptionPolicy: Never"),
			"6 spares, limit 6, 6 cores"},
		"unknown-priority": {withSeries(map[string]float64{"kube_pod_info,pod=batch,node=n1,priority_class=unlisted": 1, request + "cpu,pod=batch": 6}),
			formatStatefulSet("web", "") + formatClass("usual", "value: 5, globalDefault: true"), "0 spares, limit none, 1 cores"},
		"preempted-service": {withSeries(map[string]float64{"kube_pod_overhead_cpu_cores,pod=db-0": 6}),
			formatStatefulSet("web", "priorityClassName: high") + formatClass("high", "value: 5"), "1 spares, limit 1, 8 cores"},
		"no-zone-labels": {func(s clusterScrape) {
			s.addPod(newSteadyPod("web-0", "StatefulSet/web", "n1", 1))
			s.addSeries(allocatable+"cpu", 8)
			s.addSeries("kube_node_status_allocatable,node=n2,resource=cpu", 2)
		}, formatStatefulSet("web", ""), "9 spares, limit none, 8 cores"},
		"any-pool": {withSeries(map[string]float64{"kube_node_labels,node=n2" + zone: 1, "kube_node_status_allocatable,node=n2,resource=cpu": 4}),
			formatStatefulSet("web", "") + formatStatefulSet("db", ""), "10 spares, limit none, 7 cores"},
		"selected-pool": {withSeries(map[string]float64{"kube_node_labels,node=n2" + zone: 1, "kube_node_status_allocatable,node=n2,resource=cpu": 4}),
			formatStatefulSet("web", "") + formatStatefulSet("db", "nodeSelector: {pool: a}"), "6 spares, limit none, 7 cores"},
		"priority-in-scheduler": {withSeries(map[string]float64{"kube_pod_info,pod=batch,node=n1": 1, "kube_pod_resource_request,pod=batch,resource=cpu,priority=-1": 6}),
			"", "6 spares, limit none, 7 cores"},
	}, func(fleet *snapshot.Snapshot) string {
		web := fleet.Config.Imported["web"]
		return fmt.Sprintf("%d spares, limit %s, %s cores", len(fleet.Spares), cmp.Or(web[spec.UnmodelledHostLimitKey], "none"), cmp.Or(web[spec.MaxCPURequestKey], "unknown"))
	})
}

func TestLargestRequestLetsAllPodsFit(t *testing.T) {
	withPods := func(kind string, podCount int) func(clusterScrape) {
		return func(s clusterScrape) {
			for index := range podCount {
				s.addNode(fmt.Sprint("n", index%2), map[string]float64{"cpu": float64(8 + 4*(index%2)), "memory": 900})
				s.addPod(newSteadyPod(fmt.Sprint("web-", index), kind+"/web", fmt.Sprint("n", index%2), 1))
			}
		}
	}
	checkSituations(t, map[string]importCase{
		"two": {withPods("StatefulSet", 2), "", "8 900"}, "five": {withPods("StatefulSet", 5), "", "4 300"}, "daemon": {withPods("DaemonSet", 2), "", "8 900"},
	}, func(fleet *snapshot.Snapshot) string {
		return fmt.Sprintf("%s %s", fleet.Config.Imported["web"][spec.MaxCPURequestKey], fleet.Config.Imported["web"][spec.MaxMemoryRequestKey])
	})
}

func TestSmallWorkloadHasSparesBesideALargeOne(t *testing.T) {
	// web has four pods of one core, so it may need four more. The pod of db requests 24 cores.
	withFreeCores := func(freeCores float64) func(clusterScrape) {
		return func(s clusterScrape) {
			s.addNode("n1", map[string]float64{"cpu": 28 + freeCores})
			for index := range 4 {
				s.addPod(newSteadyPod(fmt.Sprint("web-", index), "StatefulSet/web", "n1", 1))
			}
			s.addPod(newSteadyPod("db-0", "StatefulSet/db", "n1", 1))
			s.addSeries("kube_pod_overhead_cpu_cores,pod=db-0", 23)
		}
	}
	withOwnPool := func(s clusterScrape) {
		s.addNode("n1", map[string]float64{"cpu": 1})
		s.addPod(newSteadyPod("db-0", "StatefulSet/db", "n1", 1))
		s.addNode("n2", map[string]float64{"cpu": 8})
		s.addSeries("kube_node_spec_taint,node=n2,key=pool,effect=NoSchedule", 1)
		s.addPod(newSteadyPod("web-0", "StatefulSet/web", "n2", 1))
	}
	checkSituations(t, map[string]importCase{
		"full":         {withFreeCores(0), "", "web 0, db 0"},
		"no-mean-pod":  {withFreeCores(3), "", "web 3, db 0"},
		"one-mean-pod": {withFreeCores(6), "", "web 4, db 1"},
		"undivided":    {withFreeCores(23), "", "web 4, db 4"},
		"own-pool":     {withOwnPool, "", "web 1, db 0"},
	}, func(fleet *snapshot.Snapshot) string {
		countPods := func(service string) int { return len(fleet.Spares) / fleet.Config.GetSparesPerHost(service) }
		return fmt.Sprintf("web %d, db %d", countPods("web"), countPods("db"))
	})
}

func TestWorkloadsOfOnePoolShareItsRoom(t *testing.T) {
	// web and db have four pods of one core each in the pool a, and so may need eight more cores. The pool b has room for 40.
	withFreeCores := func(freeCores float64) func(clusterScrape) {
		return func(s clusterScrape) {
			s.addNode("a", map[string]float64{"cpu": 8 + freeCores})
			s.addNode("b", map[string]float64{"cpu": 41})
			s.addPod(newSteadyPod("api-0", "StatefulSet/api", "b", 1))
			for index := range 4 {
				s.addPod(newSteadyPod(fmt.Sprint("web-", index), "StatefulSet/web", "a", 1))
				s.addPod(newSteadyPod(fmt.Sprint("db-", index), "StatefulSet/db", "a", 1))
			}
		}
	}
	selectors := formatStatefulSet("web", "nodeSelector: {pool: a}") + formatStatefulSet("db", "nodeSelector: {pool: a}")
	checkSituations(t, map[string]importCase{
		"scarce": {withFreeCores(4), selectors, "6"}, "ample": {withFreeCores(8), selectors, "12"}, "one-pool": {withFreeCores(4), "", ""},
	}, func(fleet *snapshot.Snapshot) string {
		return string(fleet.Config.Imported["web"][spec.UnmodelledHostLimitKey])
	})
}

func TestWorkloadsOfOverlappingPoolsShareTheirRoom(t *testing.T) {
	// web can use the node a, which has room for four pods. db can also use the full node b. Each may need four more pods.
	scrape := func(s clusterScrape) {
		for name, cores := range map[string]float64{"a": 11, "b": 1, "c": 41} {
			s.addNode(name, map[string]float64{"cpu": cores})
		}
		s.addPod(newSteadyPod("api-0", "StatefulSet/api", "c", 1))
		for index, node := range []string{"a", "a", "a", "b"} {
			s.addPod(newSteadyPod(fmt.Sprint("web-", index), "StatefulSet/web", "a", 1))
			s.addPod(newSteadyPod(fmt.Sprint("db-", index), "StatefulSet/db", node, 1))
		}
	}
	var limits string
	selectors := formatStatefulSet("web", "nodeSelector: {pool: a}") + formatStatefulSet("db", "nodeSelector: {disk: ssd}")
	checkSituations(t, map[string]importCase{"overlap": {scrape, selectors, ""}}, func(fleet *snapshot.Snapshot) string {
		limits = fmt.Sprintf("%s %s", fleet.Config.Imported["web"][spec.UnmodelledHostLimitKey], fleet.Config.Imported["db"][spec.UnmodelledHostLimitKey])
		return ""
	})
	knownbug.Expect(t, "overlapping-pools-count-room-twice", limits == "8 8", "each workload gets all four pods")
}

func TestImportMarksAWorkloadThatIsBoundToItsZones(t *testing.T) {
	withClaims := func(claims ...string) func(clusterScrape) {
		return func(s clusterScrape) {
			for index, zone := range []string{"a", "b"} {
				s.addSeries("kube_node_labels,node="+zone+",label_topology_kubernetes_io_zone="+zone, 1)
				s.addSeries("kube_node_status_allocatable,resource=cpu,node="+zone, 8)
				s.addPod(newSteadyPod(fmt.Sprint("web-", index), "StatefulSet/web", zone, 1))
			}
			for index, claim := range claims {
				s.addSeries(fmt.Sprintf("kube_pod_spec_volumes_persistentvolumeclaims_info,pod=web-%d,persistentvolumeclaim=%s", index, claim), 1)
			}
		}
	}
	checkSituations(t, map[string]importCase{
		"no-volume": {withClaims(), "", "false"}, "own-volumes": {withClaims("data-0", "data-1"), "", "true"}, "shared-volume": {withClaims("data", "data"), "", "false"},
		"selected-zone": {withClaims(), formatStatefulSet("web", "nodeSelector: {topology.kubernetes.io/zone: a}"), "true"},
	}, func(fleet *snapshot.Snapshot) string {
		return fmt.Sprint(strings.Contains(string(fleet.Config.Imported["web"][spec.UnmodelledStartKey]), "zone"))
	})
}
