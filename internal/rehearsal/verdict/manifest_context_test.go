package verdict_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestEditIsJudgedInTheContextOfItsCluster(t *testing.T) {
	const fixed, autoscaled = "autoscaler.enabled: false, ", "autoscaler.enabled: true, "
	for _, test := range []struct{ imported, set, reason string }{
		{fixed + "pod.max_cpu_request: 4", "pod.cpu_request: 4", ""},
		{fixed + "pod.max_cpu_request: 4", "pod.cpu_request: 5", "only up to 4"},
		{fixed + "pod.max_cpu_request: 4", "pod.cpu_request: 3, replicas: 24", "only up to 2"},
		{fixed + "pod.max_memory_request: 1000", "pod.memory_request: 1001", "1001 bytes"},
		{fixed, "pod.cpu_request: 1", ""},
		{fixed, "pod.cpu_request: 400", "400 cores"},
		{fixed + "pod.primary_service: db-primary", "image: next", "db-primary"},
		{fixed + "pod.resized: true", "image: next", ""},
		{fixed + "pod.resized: true", "resources.requests.cpu: 1", "VerticalPodAutoscaler"},
		{autoscaled + "hpa.memory_target: true", "image: next", ""},
		{autoscaled + "hpa.memory_target: true", "resources.requests.memory: 512Mi", "target for memory"},
		{autoscaled, "image: next, pod.applied_replicas: 12", ""},
		{autoscaled, "image: next, pod.applied_replicas: 2", "cuts 12 pods to 2"},
		{autoscaled + "pod.manifest_replicas: 2", "image: next", "cuts 12 pods to 2"},
		{fixed + "pod.selected_labels: app version", "pod.metadata.labels.version: v2", "reads that label"},
		{fixed + "pod.selected_labels: app version", "pod.metadata.labels.build: b2", ""},
		{fixed + "pod.selected_labels: app version", "pod.inert_metadata.labels.version: v2", "reads that label"},
		{fixed + "pod.selected_labels: app version", "pod.inert_metadata.labels.build: b2", ""},
		{fixed + "pod.has_bulk_update: true", "pod.inert_metadata.labels.build: b2", "stops more pods"},
		{fixed, "pod.workload_change: removed 1", "callers are: "},
		{fixed + "pod.has_bulk_update: true", "image: next", "stops more pods"},
		{fixed + "pod.has_bulk_update: true", "spec.strategy.type: RollingUpdate", ""},
		{fixed + "pod.has_bulk_update: true", "replicas: 13", ""},
		{fixed + "pod.has_quota: true", "image: next, resources.requests.cpu: 0.1", ""},
		{fixed + "pod.has_quota: true", "resources.requests.cpu: 1, pod.cpu_request: 1", "ResourceQuota"},
		{fixed + "pod.has_quota: true", "image: next}, multiply: {memory_limit: 2", "ResourceQuota"},
		{fixed + "pod.has_default_resources: true", "resources.requests.cpu: 1, pod.cpu_request: 1", ""},
		{fixed + "pod.has_default_resources: true", "image: next}, unset: [resources.limits.memory], multiply: {", "LimitRange"},
		{fixed + "pod.has_resource_bounds: true", "image: next", ""},
		{fixed + "pod.has_resource_bounds: true", "resources.requests.cpu: 0.1", "LimitRange"},
		{fixed, "pod.unmodelled_fields: pod.hostNetwork", "covers it: pod.hostNetwork"},
	} {
		fleet := newShop(t, 12, 0.2, "imported: {db: {"+test.imported+"}}")
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], set: {"+test.set+"}"), "no-fault")
		if (len(result.Unverified) > 0) != (test.reason != "") || !strings.Contains(fmt.Sprint(result.Unverified), test.reason) {
			t.Errorf("%+v: unverified is %+v", test, result.Unverified)
		}
	}
}

func TestKeyOfAFileIsUnverifiedForAKubernetesWorkload(t *testing.T) {
	const workload = "imported: {db: {autoscaler.enabled: false, pod.workload_kind: Deployment}}"
	for _, test := range []struct {
		config, change string
		isUnverified   bool
	}{
		{workload, "from_file: true, set: {sizing.pods: 1}", true},
		{workload, "set: {sizing.pods: 1}", false},
		{workload + "\nkeys: {sizing.pods: {}}", "from_file: true, set: {sizing.pods: 1}", false},
		{"imported: {db: {autoscaler.enabled: false}}", "from_file: true, set: {sizing.pods: 1}", false},
	} {
		fleet := newShop(t, 12, 0.2, test.config)
		result := rehearseChange(t, fleet, parseChange(fleet, "services: [db], "+test.change), "no-fault")
		if (len(result.Unverified) > 0) != test.isUnverified || strings.Contains(fmt.Sprint(result.Unverified), "twin review") != test.isUnverified {
			t.Errorf("%+v: unverified is %+v", test, result.Unverified)
		}
	}
}
