package stages

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/manifest"
)

const (
	// probeAnnotation is also in the message with which the admission policy answers it.
	probeAnnotation = "twin.internal/probe"
	policyTimeout   = 3 * time.Second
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
	var replaced *record
	if running != nil && running.IsReverted && hasNewTemplate {
		running, replaced = nil, running
	}
	digest := computeDigest(after.Spec.Template)
	isRetry := running != nil && running.TemplateDigest == digest && running.NewHash == "" && !running.IsAbandoned
	switch {
	case running != nil && hasNewTemplate && !isRetry:
		decision.Reason = fmt.Sprintf("rollout %s is updating Deployment %s; wait for its end, or revert it: `twin rollout show %[1]s`", running.Rollout.ID, before.Name)
		return decision, nil
	case running == nil && (!hasNewTemplate || min(*before.Spec.Replicas, *after.Spec.Replicas) == 0):
		return askGate(false)
	case obstacle != "":
		decision.Reason = fmt.Sprintf("an update of Deployment %s in stages needs %s", before.Name, obstacle)
		return decision, nil
	case !hasNewTemplate:
		return askGate(false)
	case isRetry:
		replaced = running
	}
	added, err := m.newRecord(ctx, before, after)
	if err != nil {
		return decision, err
	}
	if decision, err = askGate(true); err != nil || decision.Rollout == nil || isDryRun {
		return decision, err
	}
	added.Rollout = *decision.Rollout
	if err = m.replaceRecord(ctx, replaced, added); err == nil {
		err = m.waitForPolicy(ctx, added)
	}
	return decision, err
}

// replaceRecord saves added in place of replaced, which may be nil. It fails if the update of replaced has changed that since it was read,
// so no admission is answered whose record has been abandoned.
func (m *Manager) replaceRecord(ctx context.Context, replaced, added *record) error {
	switch {
	case replaced == nil:
	case replaced.Rollout.ID == added.Rollout.ID && !replaced.IsReverted: // A restored ledger repeats the ID of a lost rollout.
		added.stored, added.AdmissionCount = replaced.stored, replaced.AdmissionCount+1
	default:
		if err := m.records.deleteRecord(ctx, replaced); err != nil && !apierrors.IsNotFound(err) {
			return err
		}
	}
	return m.records.saveRecord(ctx, added)
}

// waitForPolicy returns once the chart's admission policy has read r, and so refuses the pods that the webhook fails to hold.
// The policy shows that by refusing a dry run with the annotation probeAnnotation.
func (m *Manager) waitForPolicy(ctx context.Context, r *record) error {
	patch := fmt.Appendf(nil, `{"metadata": {"annotations": {%q: %q}}}`, probeAnnotation, r.stored.UID)
	var probeErr error
	err := wait.PollUntilContextTimeout(ctx, 20*time.Millisecond, policyTimeout, true, func(ctx context.Context) (bool, error) {
		_, probeErr = m.cluster.AppsV1().ReplicaSets(r.Namespace).Patch(ctx, r.oldSetName, types.MergePatchType, patch, metav1.PatchOptions{DryRun: []string{metav1.DryRunAll}})
		return probeErr != nil && strings.Contains(probeErr.Error(), probeAnnotation), nil
	})
	if err != nil {
		return fmt.Errorf("the chart's admission policy does not read the record of this update (%w); upgrade the chart, "+
			"or restart the API server if release 0.5.0 of the chart was uninstalled since its start", cmp.Or(probeErr, err))
	}
	return nil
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
	added.OldOwnership, added.oldSetName = getOwnership(before), sets[added.OldHash].Name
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

// readHoldingRecord returns nil unless an update controls object, a pod or a ReplicaSet of namespace.
func (m *Manager) readHoldingRecord(ctx context.Context, namespace string, object metav1.Object) (*record, error) {
	deployment := getDeploymentName(object)
	if deployment == "" {
		return nil, nil
	}
	running, err := m.records.readRecord(ctx, formatRecordName(namespace, deployment))
	if running == nil || running.IsAbandoned {
		return nil, err
	}
	return running, nil
}

// BuildPodPatch returns the JSON patch that holds a new pod of namespace, or nil unless an update holds the pods of its ReplicaSet.
func (m *Manager) BuildPodPatch(ctx context.Context, namespace string, pod *corev1.Pod) ([]byte, error) {
	running, err := m.readHoldingRecord(ctx, namespace, pod)
	if running == nil || isHeld(pod) || slices.Contains(running.FreeHashes, getHash(pod)) {
		return nil, err
	}
	pod.Labels[gateName] = "true"
	return json.Marshal([]map[string]any{
		{"op": "add", "path": "/metadata/labels", "value": pod.Labels},
		{"op": "add", "path": "/spec/schedulingGates", "value": append(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: gateName})},
	})
}
