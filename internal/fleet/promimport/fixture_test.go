package promimport

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

// clusterScrape builds one scrape. Each situation has a namespace, and its nodes have the label cluster with that name.
type clusterScrape struct {
	minute    int
	namespace string
	values    map[string]float64
}

// addSeries takes a series as name,label=value,...
func (s clusterScrape) addSeries(series string, value float64) {
	s.values[fmt.Sprintf("__name__=%s,cluster=%s,namespace=%[2]s", series, s.namespace)] = value
}

func (s clusterScrape) addCounter(series string, rate float64) {
	s.addSeries(series, rate*60*float64(s.minute+10))
}

// addPod adds a pod that requests one core. It lacks the series whose text contains any of omitted.
func (s clusterScrape) addPod(source testPod, omitted ...string) {
	values := source.scrapePod(s.minute)
	for _, text := range omitted {
		maps.DeleteFunc(values, func(series string, _ float64) bool { return strings.Contains(series, text) })
	}
	for series, value := range values {
		s.values[strings.Replace(series, `namespace=""`, "namespace="+s.namespace, 1)+",cluster="+s.namespace] = value
	}
}

// newSteadyPod returns a pod that uses half a core throughout.
func newSteadyPod(name, owner, node string, limitCores float64) testPod {
	return testPod{"", name, owner, node, 0.5, limitCores, -10, 999, -1}
}

func (s clusterScrape) addNode(name string, allocatable map[string]float64) {
	s.addSeries("kube_node_labels,label_topology_kubernetes_io_zone=a,node="+name, 1)
	for resource, amount := range allocatable {
		s.addSeries("kube_node_status_allocatable,node="+name+",resource="+resource, amount)
	}
}

// importCase is a cluster with its manifests, and what its import must give.
type importCase struct {
	scrape             func(clusterScrape)
	manifest, expected string
}

// checkSituations imports each situation from one real Prometheus, and compares the text that describe returns.
func checkSituations(t *testing.T, importCases map[string]importCase, describe func(*snapshot.Snapshot) string, editOptions ...func(*Options)) {
	url := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for name, current := range importCases {
			current.scrape(clusterScrape{minute, name, values})
		}
		return values
	})
	for name, current := range importCases {
		t.Run(name, func(t *testing.T) {
			result, err := runImport(t, url, func(o *Options) {
				o.Preset, o.Selector = PresetKubernetes, fmt.Sprintf("cluster=%q", name)
				for _, edit := range editOptions {
					edit(o)
				}
				if current.manifest != "" {
					o.ManifestPath = writeTestFile(t, t.TempDir(), "manifest.yaml", current.manifest)
				}
			})
			testsupport.RequireNoError(t, err)
			testsupport.AssertEqual(t, "import", describe(result.Snapshot), current.expected)
		})
	}
}

// formatStatefulSet returns a manifest with further fields of the pod.
func formatStatefulSet(name, podFields string) string {
	return "{apiVersion: apps/v1, kind: StatefulSet, metadata: {name: " + name + "}, spec: {template: {spec: {containers: [{name: app}], " + podFields + "}}}}\n---\n"
}

// listUnmodelled returns the unmodelled.* keys of a service without their prefix.
func listUnmodelled(fleet *snapshot.Snapshot, service string) (names []string) {
	for _, name := range []string{"scale_up", "scale_down", "target", "autoscaler", "start", "cpu", "new_hosts"} {
		if fleet.Config.Imported[service]["unmodelled."+name] != "" {
			names = append(names, name)
		}
	}
	return names
}
