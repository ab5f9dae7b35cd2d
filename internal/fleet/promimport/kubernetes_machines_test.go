package promimport

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

func describeMachines(fleet *snapshot.Snapshot) string {
	var parts []string
	for _, machine := range fleet.Machines {
		parts = append(parts, fmt.Sprintf("%s has %v", machine.Name, machine.Capacity))
	}
	for _, service := range fleet.Services {
		settings, machine := fleet.Config.Imported[service.Name], "none"
		if index, isRecorded := service.Slots[0].FindMachine(); isRecorded {
			machine = fleet.Machines[index].Name
		}
		parts = append(parts, fmt.Sprintf("%s %v on %s, budget %s%s", service.Name, service.Request, machine, cmp.Or(settings["disruption_budget"], "none"), settings[spec.SparesPerPodKey]))
		if count := settings[spec.MinAvailableKey]; count != "" {
			parts = append(parts, "keeps "+string(count))
		}
	}
	return strings.Join(parts, "; ")
}

func TestNodesBecomeMachines(t *testing.T) {
	// The pods of web and db request one core each of the node's eight.
	withSeries := func(series map[string]float64, pods ...testPod) func(clusterScrape) {
		return func(s clusterScrape) {
			s.addNode("n1", map[string]float64{"cpu": 8})
			for _, added := range append(pods, newSteadyPod("web-0", "StatefulSet/web", "n1", 1), newSteadyPod("db-0", "StatefulSet/db", "n1", 1)) {
				s.addPod(added)
			}
			for name, value := range series {
				s.addSeries(name, value)
			}
		}
	}
	const request, budget = "kube_pod_container_resource_requests,node=n1,container=app,resource=", "kube_poddisruptionbudget_status_"
	const services = "db 1 on n1, budget none; web 1 on n1, budget none"
	checkSituations(t, map[string]importCase{
		"cpu":    {withSeries(nil), "", "n1 has 8; " + services},
		"job":    {withSeries(map[string]float64{"kube_pod_info,pod=job,node=n1": 1, request + "cpu,pod=job": 2.5}), "", "n1 has 5.5; " + services},
		"cordon": {withSeries(map[string]float64{"kube_node_spec_unschedulable,node=n1": 1}), "", "n1 has 2; " + services},
		"daemon": {withSeries(nil, newSteadyPod("agent-0", "DaemonSet/agent", "n1", 1)), "", "n1 has 7.001; agent 0.001 on n1, budget none; " + services},
		"idle":   {withSeries(map[string]float64{"kube_node_labels,node=n2,label_topology_kubernetes_io_zone=a": 1, "kube_node_status_allocatable,node=n2,resource=cpu": 8}), "", "n1 has 8; n2 has 8; " + services},
		"memory": {withSeries(map[string]float64{"kube_node_status_allocatable,node=n1,resource=memory": 16e9, request + "memory,pod=db-0": 12e9}), "", "n1 has 9; db 6 on n1, budget none; web 1 on n1, budget none"},
		"budgets": {withSeries(map[string]float64{
			budget + "expected_pods,poddisruptionbudget=web": 3, budget + "desired_healthy,poddisruptionbudget=web": 2,
			budget + "expected_pods,poddisruptionbudget=db": 1, budget + "desired_healthy,poddisruptionbudget=db": 1,
			budget + "expected_pods,poddisruptionbudget=other": 1, budget + "desired_healthy,poddisruptionbudget=other": 1,
		}), "", "n1 has 8; db 1 on n1, budget 0; keeps 1; web 1 on n1, budget 0.333333"},
		"selector": {withSeries(map[string]float64{budget + "expected_pods,poddisruptionbudget=a": 1, budget + "desired_healthy,poddisruptionbudget=a": 1}),
			"{apiVersion: apps/v1, kind: StatefulSet, metadata: {name: web}, spec: {template: {metadata: {labels: {a: b}}, spec: {containers: [{name: app}]}}}}\n---\n" +
				"{apiVersion: policy/v1, kind: PodDisruptionBudget, metadata: {name: a}, spec: {minAvailable: 1, selector: {matchLabels: {a: b}}}}", "n1 has 8; " + services + "; keeps 1"},
		"deleted": {func(s clusterScrape) {
			if withSeries(nil)(s); s.minute < 300 {
				s.addSeries(budget+"expected_pods,poddisruptionbudget=web", 1)
				s.addSeries(budget+"desired_healthy,poddisruptionbudget=web", 1)
			}
		}, "", "n1 has 8; " + services},
		"unready": {func(s clusterScrape) {
			withSeries(nil, newSteadyPod("web-1", "StatefulSet/web", "n1", 1))(s)
			for series := range s.values {
				if strings.Contains(series, "condition=") && strings.Contains(series, "web-1") && strings.Contains(series, s.namespace) {
					s.values[series] = 0
				}
			}
		}, "", "n1 has 7; " + services},
		"virtual": {withSeries(map[string]float64{
			"kube_node_status_allocatable,node=n1,resource=pods": 110, "kube_node_labels,node=v,label_topology_kubernetes_io_zone=a": 1, "kube_node_spec_taint,node=v,key=a,effect=NoSchedule": 1,
			"kube_node_status_allocatable,node=v,resource=cpu": 10000, "kube_node_status_allocatable,node=v,resource=pods": 100,
		}), formatStatefulSet("web", "") + formatStatefulSet("db", ""), "n1 has 8; " + services},
	}, describeMachines, func(o *Options) { o.ImportsMachines = true })
}
