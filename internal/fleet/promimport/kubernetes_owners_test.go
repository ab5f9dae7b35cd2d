package promimport

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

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
	checkSituations(t, map[string]situation{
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
		"unowned-deployments": {newUpdate("ReplicaSet/rs#", ownedByDeployment+"web-v#"), "", "web-v1:1 web-v2:1"},
		"second-owner":        {newUpdate("StatefulSet/web", "kube_pod_owner,pod=pod-#,owner_kind=ConfigMap,owner_name=a#,owner_is_controller=false"), "", "web:2"},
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
	checkSituations(t, map[string]situation{
		"waypoint":             {withReporters("waypoint"), "", "100 20"},
		"waypoint-and-sidecar": {withReporters("waypoint", "destination"), "", "100 20"},
		"two-jobs":             {withReporters("destination,job=a,instance=10.0.0.1:15020", "destination,job=b,instance=10.0.0.1:15090"), "", "100 20"},
		"two-pods":             {withReporters("destination,job=a,instance=10.0.0.1:15020", "destination,job=b,instance=10.0.0.2:15020"), "", "200 20"},
		"split-revisions": {func(s clusterScrape) {
			for name, rate := range map[string]float64{"web-00001-deployment": 75, "web-00002-deployment": 25} {
				s.addPod(newSteadyPod(name+"-x", "ReplicaSet/"+name+"-1", "n1", 1))
				s.addSeries("kube_replicaset_owner,owner_kind=Deployment,replicaset="+name+"-1,owner_name="+name, 1)
				addRequests(s, "reporter=destination,destination_workload="+name, rate, fmt.Sprint(3000/rate))
			}
		}, "", "100 30"},
	}, func(fleet *snapshot.Snapshot) string {
		metrics := fleet.Services[0].GetMeanMetrics()
		return fmt.Sprint(metrics.RequestsPerSecond, metrics.LatencyP50Millis)
	})
}
