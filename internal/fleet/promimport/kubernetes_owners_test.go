package promimport

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// lifetime is that of one pod of a Deployment.
type lifetime struct {
	deployment             string
	firstMinute, endMinute int
}

// withLifetimes returns a cluster whose Deployments have an owner of ownerKind, unless that is empty.
func withLifetimes(ownerKind string, lifetimes ...lifetime) func(clusterScrape) {
	return func(s clusterScrape) {
		for index, current := range lifetimes {
			name := current.deployment
			s.addPod(testPod{"", fmt.Sprint("pod-", index), "ReplicaSet/" + name, "n1", 0.5, 1, current.firstMinute, current.endMinute, -1})
			s.addSeries("kube_replicaset_owner,owner_kind=Deployment,replicaset="+name+",owner_name="+name, 1)
			if ownerKind != "" {
				s.addSeries("kube_deployment_owner,owner_name=web,owner_kind="+ownerKind+",deployment="+name, 1)
			}
		}
	}
}

func TestColorHasItsOwnAutoscalerAndReportsTheOtherColorsLoad(t *testing.T) {
	withGreenUse := func(cores float64) func(clusterScrape) {
		return func(s clusterScrape) {
			s.addPod(newSteadyPod("web-blue-0", "StatefulSet/web-blue", "n1", 1))
			s.addPod(testPod{"", "web-green-0", "StatefulSet/web-green", "n1", cores, 1, -10, 999, -1})
		}
	}
	checkSituations(t, map[string]importCase{
		"idle-color":  {withGreenUse(0.01), "", "green [cpu], blue [], maximum "},
		"equal-loads": {withGreenUse(0.45), "", "green [], blue [], maximum "},
		"replaced-color": {func(s clusterScrape) {
			withLifetimes("", lifetime{"web-green", -10, 100}, lifetime{"web-blue", 95, 999})(s)
			for name, maximum := range map[string]float64{"web-blue": 7, "web-green": 3} {
				s.addSeries("kube_horizontalpodautoscaler_info,scaletargetref_kind=Deployment,scaletargetref_name="+name+",horizontalpodautoscaler="+name, 1)
				s.addSeries("kube_horizontalpodautoscaler_spec_max_replicas,horizontalpodautoscaler="+name, maximum)
			}
		}, "", "green [], blue [scale_up], maximum 7"},
	}, func(fleet *snapshot.Snapshot) string {
		return fmt.Sprintf("green %v, blue %v, maximum %s", listUnmodelled(fleet, "web-green"), listUnmodelled(fleet, "web-blue"),
			fleet.Config.Imported["web-blue"]["autoscaler.max_hosts"])
	})
}

func TestWorkloadKeepsOneIdentityAcrossRevisions(t *testing.T) {
	// newUpdate replaces the pod of one owner with that of another. In owner and series, # stands for the revision.
	newUpdate := func(owner string, series ...string) func(clusterScrape) {
		return func(s clusterScrape) {
			for revision, minutes := range map[string][2]int{"1": {-10, 200}, "2": {190, 999}} {
				s.addPod(testPod{"", "pod-" + revision, strings.ReplaceAll(owner, "#", revision), "n1", 0.5, 1, minutes[0], minutes[1], -1})
				for _, text := range series {
					s.addSeries(strings.ReplaceAll(text, "#", revision), 1)
				}
			}
		}
	}
	const ownedByDeployment = "kube_replicaset_owner,replicaset=rs#,owner_kind=Deployment,owner_name="
	checkSituations(t, map[string]importCase{
		"argo": {newUpdate("ReplicaSet/rs#", "kube_replicaset_owner,replicaset=rs#,owner_kind=Rollout,owner_name=web"), "", "web:2"},
		"openshift": {newUpdate("ReplicationController/rc#",
			"kube_replicationcontroller_owner,replicationcontroller=rc#,owner_kind=DeploymentConfig,owner_name=web"), "", "web:2"},
		"no-owner-series": {newUpdate("ReplicaSet/web-5d9c7b#f4"), "", "web:2"},
		"spinnaker":       {newUpdate("ReplicaSet/web-v00#", "kube_replicaset_owner,replicaset=web-v00#,owner_kind=<none>,owner_name=<none>"), "", "web:2"},
		"knative":         {newUpdate("ReplicaSet/rs#", ownedByDeployment+"web-0000#-deployment"), "", "web:2"},
		"knative-labels": {newUpdate("ReplicaSet/rs#", ownedByDeployment+"custom#x-deployment",
			"kube_pod_labels,pod=pod-#,label_serving_knative_dev_configuration=web"), "", "web:2"},
		"operator": {newUpdate("ReplicaSet/rs#", ownedByDeployment+"web-ab12cd#",
			"kube_deployment_owner,deployment=web-ab12cd#,owner_kind=App,owner_name=web"), "", "web:2"},
		"unowned-deployments":  {newUpdate("ReplicaSet/rs#", ownedByDeployment+"web-v#"), "", "web-v2:2"},
		"unowned-statefulsets": {newUpdate("StatefulSet/web-#"), "", "web-2:2"},
		"unrelated-names":      {newUpdate("StatefulSet/web#x"), "", "web1x:1 web2x:1"},
		"rolled-back-color":    {withLifetimes("", lifetime{"web-blue", -10, 100}, lifetime{"web-green", 95, 200}, lifetime{"web-blue", 195, 999}), "", "web-blue:3"},
		"three-versions":       {withLifetimes("", lifetime{"web-v1", -10, 100}, lifetime{"web-v2", 95, 200}, lifetime{"web-v3", 201, 999}), "", "web-v3:3"},
		"ended-canary":         {withLifetimes("", lifetime{"web-v1", -10, 999}, lifetime{"web-v2", 95, 200}), "", "web-v1:1 web-v2:1"},
		"later-version":        {withLifetimes("", lifetime{"web-v1", -10, 100}, lifetime{"web-v2", 200, 999}), "", "web-v1:1 web-v2:1"},
		"added-shard":          {withLifetimes("App", lifetime{"web-0", -10, 999}, lifetime{"web-1", 100, 999}), "", "web-0:1 web-1:1"},
		"removed-shard":        {withLifetimes("App", lifetime{"web-9", -10, 999}, lifetime{"web-10", -10, 200}), "", "web-10:1 web-9:1"},
		"unfinished-update":    {withLifetimes("App", lifetime{"web-1", -10, 999}, lifetime{"web-2", 340, 999}), "", "web:2"},
		"slow-update":          {withLifetimes("App", lifetime{"web-1", -10, 300}, lifetime{"web-2", 100, 999}), "", "web:2"},
		"second-owner":         {newUpdate("StatefulSet/web", "kube_pod_owner,pod=pod-#,owner_kind=ConfigMap,owner_name=a#,owner_is_controller=false"), "", "web:2"},
		"shards": {func(s clusterScrape) {
			for _, name := range []string{"web-0", "web-1"} {
				s.addPod(newSteadyPod(name+"-x", "ReplicaSet/"+name, "n1", 1))
				s.addSeries("kube_replicaset_owner,owner_kind=Deployment,replicaset="+name+",owner_name="+name, 1)
				s.addSeries("kube_deployment_owner,owner_kind=App,owner_name=web,deployment="+name, 1)
			}
		}, "", "web-0:1 web-1:1"},
		"batch": {func(s clusterScrape) {
			s.addPod(newSteadyPod("web-0", "StatefulSet/web", "n1", 1))
			newUpdate("SparkApplication/report-#", "kube_pod_restart_policy,pod=pod-#,type=Never")(s)
		}, "", "web:1"},
	}, func(fleet *snapshot.Snapshot) string {
		var services []string
		for _, service := range fleet.Services {
			services = append(services, fmt.Sprint(service.Name, ":", len(service.Slots)))
		}
		return strings.Join(services, " ")
	})
}

func TestServiceMetricsCountEachRequestOnce(t *testing.T) {
	addRequests := func(s clusterScrape, labels string, rate float64, bound string) {
		labels += ",source_workload=unknown,destination_workload_namespace=" + s.namespace
		s.addCounter("istio_requests_total,response_code=200,"+labels, rate)
		s.addCounter("istio_request_duration_milliseconds_bucket,le="+bound+","+labels, rate)
		s.addCounter("istio_request_duration_milliseconds_bucket,le=+Inf,"+labels, rate)
	}
	withReporters := func(reporters ...string) func(clusterScrape) {
		return func(s clusterScrape) {
			s.addPod(newSteadyPod("web-0", "StatefulSet/web", "n1", 1))
			for _, reporter := range reporters {
				addRequests(s, "destination_workload=web,reporter="+reporter, 100, "40")
			}
		}
	}
	checkSituations(t, map[string]importCase{
		"waypoint":             {withReporters("waypoint"), "", "100 20"},
		"waypoint-and-sidecar": {withReporters("waypoint", "destination"), "", "100 20"},
		"two-jobs":             {withReporters("destination,job=a,instance=10.0.0.1:15020", "destination,job=b,instance=10.0.0.1:15090"), "", "100 20"},
		"two-pods":             {withReporters("destination,job=a,instance=10.0.0.1:15020", "destination,job=b,instance=10.0.0.2:15020"), "", "200 20"},
		"native-histogram": {func(s clusterScrape) {
			s.addPod(newSteadyPod("web-0", "StatefulSet/web", "n1", 1))
			for _, name := range []string{"istio_requests_total", nativeHistogramName} {
				s.addCounter(name+",reporter=destination,source_workload=unknown,destination_workload=web,destination_workload_namespace="+s.namespace, 100)
			}
		}, "", "100 32"},
		"split-revisions": {func(s clusterScrape) {
			for name, rate := range map[string]float64{"web-00001-deployment": 75, "web-00002-deployment": 25} {
				s.addPod(newSteadyPod(name+"-x", "ReplicaSet/"+name+"-1", "n1", 1))
				s.addSeries("kube_replicaset_owner,owner_kind=Deployment,replicaset="+name+"-1,owner_name="+name, 1)
				addRequests(s, "reporter=destination,destination_workload="+name, rate, fmt.Sprint(3000/rate))
			}
		}, "", "100 30"},
	}, func(fleet *snapshot.Snapshot) string {
		metrics := fleet.Services[0].GetMeanMetrics()
		return fmt.Sprint(metrics.RequestsPerSecond, math.Round(metrics.LatencyP50Millis.Float64()))
	})
}
