package api

import "encoding/json"

// Manifests is the input of a rehearsal whose change the server derives from Kubernetes objects. Only such a rehearsal admits their edits.
type Manifests struct {
	// Base and Head are sequences of objects in JSON.
	Base string `json:"base"`
	Head string `json:"head"`
	// ChangeFields has any of a change's name, author, pull_request, envelope, accept and rollout.
	ChangeFields map[string]json.RawMessage `json:"change_fields,omitempty"`
}

// ObjectAdmissionRequest asks whether the gate would start a reviewed change with this edit now. The objects are JSON.
type ObjectAdmissionRequest struct {
	// OldObject is empty for a creation, and NewObject for a deletion.
	OldObject string `json:"old_object,omitempty"`
	NewObject string `json:"new_object,omitempty"`
	// ConfigMaps holds the existing ConfigMaps to which only the new version of a workload refers.
	ConfigMaps []string `json:"config_maps,omitempty"`
	// Readers holds the workloads that read an edited ConfigMap, each as GROUP/KIND/NAME.
	Readers []string `json:"readers,omitempty"`
	// User is the Kubernetes user, for the history. With DryRun, an admission is not recorded.
	User   string `json:"user,omitempty"`
	DryRun bool   `json:"dry_run,omitempty"`
	// IsStaged starts a rollout of the workload's pods, whose agent the caller is, unless the request is a dry run.
	IsStaged bool `json:"staged,omitempty"`
	// Rehearsal, with DryRun and without objects, asks whether the gate would admit the edits of that review.
	Rehearsal string `json:"rehearsal,omitempty"`
}

// StepRequest asks whether a progressive-delivery controller may raise the share of a workload's new version.
type StepRequest struct {
	// Workload is the object with the new pod template, and StableWorkload one with the template that it replaces. Both are JSON.
	Workload       string `json:"workload"`
	StableWorkload string `json:"stable_workload"`
	FromPercent    int    `json:"from_percent"`
	ToPercent      int    `json:"to_percent"`
	// PodCount is the workload's current size. FromPodCount and ToPodCount count its pods with the new template, as the percentages do its traffic.
	PodCount     int `json:"pod_count,omitempty"`
	FromPodCount int `json:"from_pod_count,omitempty"`
	ToPodCount   int `json:"to_pod_count,omitempty"`
}

// ObjectDecision answers an ObjectAdmissionRequest or a StepRequest.
type ObjectDecision struct {
	Allowed bool `json:"allowed"`
	// Rehearsal is the review that has the edit, if there is one.
	Rehearsal string `json:"rehearsal,omitempty"`
	// Reason explains a refusal, and says what opens the gate.
	Reason string `json:"reason,omitempty"`
	// RetryAfterSeconds is above 0 while a rehearsal that can open the gate runs.
	RetryAfterSeconds int `json:"retry_after_seconds,omitempty"`
	// Rollout is set if the admission has started one. A workload that no recording has gets none.
	Rollout *WorkloadRollout `json:"rollout,omitempty"`
}

// WorkloadRolloutKey is the only key that the rollout of a workload pushes. Its value is the rollout's ID, and stands for the reviewed pod template.
const WorkloadRolloutKey = "pod.inert_metadata.twin_rollout"

// WorkloadRollout is what the agent of a workload's pods needs to know.
type WorkloadRollout struct {
	ID      string `json:"id"`
	Service string `json:"service"`
	// Values holds the service's committed values in JSON, without the secret ones. The running pods report them.
	Values map[string]string `json:"values,omitempty"`
}

// Review is the document of `twin review`.
type Review struct {
	// Open is true if nothing differs, or if the gate would start the change.
	Open bool `json:"open"`
	// Gate is the gate's answer in words.
	Gate          string `json:"gate"`
	NeedsApproval bool   `json:"needs_approval"`
	// Changed lists the objects and files that differ. NotReviewed lists the edits that need an approval because no rehearsal shows them, and the unchanged sources that do not render.
	Changed     []string `json:"changed"`
	NotReviewed []string `json:"not_reviewed"`
	// HasManifests is true if a Kubernetes object differs.
	HasManifests bool `json:"has_manifests"`
	// Rehearsal is absent if nothing differs, and Suggestions unless it failed.
	Rehearsal   *Rehearsal   `json:"rehearsal,omitempty"`
	Suggestions *Suggestions `json:"suggestions,omitempty"`
}
