package spec

import (
	"strconv"
	"strings"
)

// With these keys, a manifest's diff states what only the fleet can judge.
const (
	// CPURequestKey and MemoryRequestKey hold a pod's raised request, in cores and in bytes.
	CPURequestKey    = "pod.cpu_request"
	MemoryRequestKey = "pod.memory_request"
	// AppliedReplicasKey holds the count to which an apply resets a workload that has an autoscaler.
	AppliedReplicasKey = "pod.applied_replicas"
	// WorkloadChangeKey starts with WorkloadAdded, WorkloadRemoved, WorkloadUnrecorded or WorkloadUnreviewed. Its service need not be in the fleet.
	WorkloadChangeKey = "pod.workload_change"
	// WorkloadSecretKey accompanies it with the digest of the workload's secret fields. Its name makes it secret too.
	WorkloadSecretKey = "pod.workload_secret"
)

// What happens to a workload that no rehearsal can show.
const (
	WorkloadAdded      = "added"
	WorkloadRemoved    = "removed"
	WorkloadUnrecorded = "unrecorded"
	// WorkloadUnreviewed stands for the parts of a pull request that twin cannot rehearse. A digest of the revisions and their names follow it.
	WorkloadUnreviewed = "unreviewed"
)

// UnreviewedService has the edit with WorkloadUnreviewed. It has no hosts, and no Kubernetes object can have its name.
const UnreviewedService = "unreviewed_files"

// InertMetadataPrefix starts the key of a pod's label or annotation that no process or selector reads. Such a key is inert.
const InertMetadataPrefix = "pod.inert_metadata."

// ContextKeys lists those keys. They are inert.
var ContextKeys = []string{CPURequestKey, MemoryRequestKey, AppliedReplicasKey, WorkloadChangeKey, WorkloadSecretKey}

// With these opaque keys, an import states what a diff of one file cannot know about a service.
const (
	// WorkloadKindKey holds the kind of the Kubernetes workload, such as Deployment. No other service has it.
	WorkloadKindKey = "pod.workload_kind"
	// NamespaceKey holds the workload's namespace.
	NamespaceKey = "pod.namespace"
	// SparesPerPodKey holds the count of spares that one pod occupies, if that is above 1.
	SparesPerPodKey = "pod.spares_per_pod"
	// MaxCPURequestKey and MaxMemoryRequestKey hold the largest request of a pod at which all pods fit on their nodes, in cores and in bytes.
	MaxCPURequestKey    = "pod.max_cpu_request"
	MaxMemoryRequestKey = "pod.max_memory_request"
	// PrimaryServiceKey names the service to which a progressive-delivery controller copies the pod template.
	PrimaryServiceKey = "pod.primary_service"
	// MemoryTargetKey is true if the autoscaler has a target for memory utilization.
	MemoryTargetKey = "hpa.memory_target"
	// ResizedKey is true if the pods do not run with the resources of their manifest.
	ResizedKey = "pod.resized"
	// QuotaKey is true under a ResourceQuota. DefaultedKey is true under a LimitRange, and BoundedKey if that has bounds.
	QuotaKey     = "pod.has_quota"
	DefaultedKey = "pod.has_default_resources"
	BoundedKey   = "pod.has_resource_bounds"
	// SelectedLabelsKey holds the names of the pod's labels that other objects select, separated by spaces.
	SelectedLabelsKey = "pod.selected_labels"
	// BulkUpdateKey is true if an update may stop more pods together than a stage.
	BulkUpdateKey = "pod.has_bulk_update"
	// MinAvailableKey holds the count of hosts that a PodDisruptionBudget keeps available, whatever the service's size.
	MinAvailableKey = "pod.min_available"
	// ManifestReplicasKey holds the count that the workload's manifest states.
	ManifestReplicasKey = "pod.manifest_replicas"
)

// MaxSparesPerPod bounds the value of SparesPerPodKey.
const MaxSparesPerPod = 1000

// GetSparesPerHost returns the count of spares that one host of service occupies.
func (f *FleetConfig) GetSparesPerHost(service string) int {
	value := f.Imported[service][SparesPerPodKey]
	if value == "" {
		return 1
	}
	count, _ := strconv.Atoi(string(value))
	return min(max(count, 1), MaxSparesPerPod)
}

// ListWorkloadChanges returns the first word of WorkloadChangeKey for each named service that has that key.
func (c *Change) ListWorkloadChanges() map[string]string {
	events := map[string]string{}
	for _, edit := range c.Edits {
		if event, _, _ := strings.Cut(string(edit.Set[WorkloadChangeKey]), " "); event != "" {
			names := edit.Services.Names
			if len(names) == 0 {
				names = c.Services.Names
			}
			for _, service := range names {
				events[service] = event
			}
		}
	}
	return events
}
