package stages

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/manifest"
)

// AdmitEdit decides on an edit of a Deployment, and begins its update if that replaces running pods. askGate starts the rollout if isStaged is true.
func (m *Manager) AdmitEdit(
	ctx context.Context, before, after *appsv1.Deployment, isDryRun bool, askGate func(isStaged bool) (api.ObjectDecision, error),
) (decision api.ObjectDecision, err error) {
	hasNewTemplate := !equality.Semantic.DeepEqual(before.Spec.Template, after.Spec.Template)
	obstacle := describeObstacle(&after.Spec)
	if !hasNewTemplate && obstacle == describeObstacle(&before.Spec) {
		return askGate(false)
	}
	running, err := m.records.readRecord(ctx, formatRecordName(before.Namespace, before.Name))
	if err != nil {
		return decision, err
	}
	digest := computeDigest(after.Spec.Template)
	isRetry := running != nil && running.TemplateDigest == digest && running.NewHash == "" && !running.IsAbandoned
	switch {
	case running != nil && hasNewTemplate && !isRetry:
		decision.Reason = fmt.Sprintf("rollout %s is updating Deployment %s; wait for its end, or revert it: `twin rollout show %[1]s`", running.Rollout.ID, before.Name)
		return decision, nil
	case running == nil && (!hasNewTemplate || *after.Spec.Replicas == 0):
		return askGate(false)
	case obstacle != "":
		decision.Reason = fmt.Sprintf("an update of Deployment %s in stages needs %s", before.Name, obstacle)
		return decision, nil
	case running != nil:
		return askGate(hasNewTemplate)
	}
	added, err := m.newRecord(ctx, before, after)
	if err != nil {
		return decision, err
	}
	if decision, err = askGate(true); err != nil || decision.Rollout == nil || isDryRun {
		return decision, err
	}
	added.Rollout = *decision.Rollout
	return decision, m.records.saveRecord(ctx, added)
}

// describeObstacle returns the setting that stages need and spec lacks, or "".
func describeObstacle(spec *appsv1.DeploymentSpec) string {
	isZero := func(count *intstr.IntOrString) bool {
		return count != nil && (count.String() == "0" || count.String() == "0%")
	}
	switch {
	case spec.Strategy.RollingUpdate == nil || !isZero(spec.Strategy.RollingUpdate.MaxUnavailable):
		return "the strategy RollingUpdate with maxUnavailable: 0, because any other removes pods before a permit"
	case spec.RevisionHistoryLimit != nil && *spec.RevisionHistoryLimit == 0:
		return "a revisionHistoryLimit above 0, because a reversal restores the old ReplicaSet"
	case spec.Paused:
		return "paused: false"
	case spec.Template.Spec.NodeName != "":
		return "pods without a nodeName, which no scheduling gate can hold"
	}
	return ""
}

func (m *Manager) newRecord(ctx context.Context, before, after *appsv1.Deployment) (*record, error) {
	sets, err := m.listReplicaSets(ctx, before)
	if err != nil {
		return nil, err
	}
	added := &record{Namespace: before.Namespace, Name: before.Name, UID: before.UID, TemplateDigest: computeDigest(after.Spec.Template)}
	if added.OldHash = findHash(sets, &before.Spec.Template); added.OldHash == "" {
		return nil, fmt.Errorf("no ReplicaSet has the current template of Deployment %s yet", before.Name)
	}
	newHash := findHash(sets, &after.Spec.Template)
	for hash, set := range sets {
		if hash == added.OldHash || hash != newHash && *set.Spec.Replicas > 0 {
			added.FreeHashes = append(added.FreeHashes, hash)
		}
	}
	slices.Sort(added.FreeHashes)
	for _, deployment := range []*appsv1.Deployment{before, after} {
		object, err := runtime.DefaultUnstructuredConverter.ToUnstructured(deployment)
		if err != nil {
			return nil, err
		}
		added.References = append(added.References, manifest.ListPodReferences(object)...)
	}
	return added, nil
}

// ListReaders returns the rollouts' IDs, by Deployment, of the updates in which either template reads target.
func (m *Manager) ListReaders(ctx context.Context, namespace string, target manifest.PodReference) (map[string]string, error) {
	list, err := m.records.configMaps.List(ctx, metav1.ListOptions{LabelSelector: holdsLabel + "=true"})
	if err != nil {
		return nil, err
	}
	rolloutIDs := map[string]string{}
	for index := range list.Items {
		running, err := decodeRecord(&list.Items[index])
		if err != nil {
			return nil, err
		}
		if running.Namespace == namespace && slices.Contains(running.References, target) {
			rolloutIDs[running.Name] = running.Rollout.ID
		}
	}
	return rolloutIDs, nil
}

// BuildPodPatch returns the JSON patch that holds a new pod of namespace, or nil unless an update holds the pods of its ReplicaSet.
func (m *Manager) BuildPodPatch(ctx context.Context, namespace string, pod *corev1.Pod) ([]byte, error) {
	deployment := getDeploymentName(pod)
	if deployment == "" || isHeld(pod) {
		return nil, nil
	}
	running, err := m.records.readRecord(ctx, formatRecordName(namespace, deployment))
	if running == nil || running.IsAbandoned || slices.Contains(running.FreeHashes, getHash(pod)) {
		return nil, err
	}
	pod.Labels[gateName] = "true"
	return json.Marshal([]map[string]any{
		{"op": "add", "path": "/metadata/labels", "value": pod.Labels},
		{"op": "add", "path": "/spec/schedulingGates", "value": append(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: gateName})},
	})
}
