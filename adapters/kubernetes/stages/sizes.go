package stages

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// During an update this controller sets the sizes of the ReplicaSets. The Deployment's controller would create maxSurge pods without a permit,
// which an autoscaler counts as idle, and it divides each scaling event among the ReplicaSets without regard to readiness.

// BuildReplicaSetPatch returns the JSON patch that keeps the size of a ReplicaSet at currentSize, or nil unless an update sets that size.
func (m *Manager) BuildReplicaSetPatch(ctx context.Context, namespace string, set *appsv1.ReplicaSet, currentSize int32) ([]byte, error) {
	running, err := m.readHoldingRecord(ctx, namespace, set)
	if running == nil {
		return nil, err
	}
	hash := getHash(set)
	isUpdating := running.NewHash != "" && (hash == running.NewHash || hash == running.OldHash || currentSize > 0)
	if !isUpdating && computeDigest(getTemplate(set)) != running.TemplateDigest {
		return nil, nil
	}
	return json.Marshal([]map[string]any{{"op": "add", "path": "/spec/replicas", "value": currentSize}})
}

// computeSizes returns the sizes of sets, by hash. Each replica has a pod of its template, and waitingCount of them get one of the other.
// Beyond those, a pod stays only while the workload needs it for its count of available pods.
func (r *record) computeSizes(sets map[string]*appsv1.ReplicaSet, waitingCount int) map[string]int {
	available, oldAvailableCount := map[string]int{}, 0
	for hash, set := range sets {
		if available[hash] = countAvailablePods(set); hash != r.NewHash {
			oldAvailableCount += available[hash]
		}
	}
	replicaCount := len(r.Updated) + len(r.Others)
	newSize := max(len(r.Updated), min(available[r.NewHash], replicaCount-oldAvailableCount))
	if !r.IsReversing {
		newSize = max(newSize, len(r.Updated)+waitingCount)
	}
	oldSize := replicaCount - min(available[r.NewHash], newSize)
	if r.IsReversing { // A pod of the old template then needs a permit too.
		oldSize = max(min(oldSize, oldAvailableCount), len(r.Others)+waitingCount)
	}
	// An earlier update may have left pods of further templates, and those may be the only ones that work.
	oldHashes := slices.DeleteFunc(slices.Sorted(maps.Keys(sets)), func(hash string) bool {
		return hash == r.NewHash || hash != r.OldHash && *sets[hash].Spec.Replicas == 0
	})
	sizes := divideReplicas(oldSize, oldHashes, sets)
	sizes[r.NewHash] = newSize
	return sizes
}

// divideReplicas divides replicaCount among the sets with hashes. No set grows while another shrinks, so a loss of readiness changes no pod's template.
// Unavailable pods are removed first. The set with the most available pods, or else the largest, shrinks last and gets the added pods.
func divideReplicas(replicaCount int, hashes []string, sets map[string]*appsv1.ReplicaSet) map[string]int {
	getSize := func(hash string) int { return int(*sets[hash].Spec.Replicas) }
	countAvailable := func(hash string) int { return countAvailablePods(sets[hash]) }
	getUnlimitedSize := func(string) int { return math.MaxInt }
	slices.SortStableFunc(hashes, func(a, b string) int {
		return cmp.Or(countAvailable(b)-countAvailable(a), getSize(b)-getSize(a))
	})
	sizes := map[string]int{}
	for _, getLimit := range []func(hash string) int{countAvailable, getSize, getUnlimitedSize} {
		for _, hash := range hashes {
			addedCount := min(getLimit(hash)-sizes[hash], replicaCount)
			sizes[hash], replicaCount = sizes[hash]+addedCount, replicaCount-addedCount
		}
	}
	return sizes
}

func countAvailablePods(set *appsv1.ReplicaSet) int {
	return int(min(set.Status.AvailableReplicas, *set.Spec.Replicas))
}

// resizeReplicaSets gives the sets of u.view their sizes, and updates them.
func (u *update) resizeReplicaSets(ctx context.Context) error {
	sources := u.record.Others
	if u.record.IsReversing {
		sources = u.record.Updated
	}
	maps.DeleteFunc(u.waiting, func(index int, requestedAt time.Time) bool {
		return time.Since(requestedAt) > requestLifetime || !slices.Contains(sources, index)
	})
	for hash, size := range u.record.computeSizes(u.view.sets, len(u.waiting)) {
		if set := u.view.sets[hash]; set != nil && int(*set.Spec.Replicas) != size {
			// The resource version would conflict with each report of the ReplicaSet's status.
			patch := fmt.Appendf(nil, `[{"op": "test", "path": "/metadata/generation", "value": %d}, {"op": "add", "path": "/spec/replicas", "value": %d}]`, set.Generation, size)
			patched, err := u.cluster.AppsV1().ReplicaSets(set.Namespace).Patch(ctx, set.Name, types.JSONPatchType, patch, metav1.PatchOptions{})
			if err != nil {
				return err
			}
			*set = *patched
		}
	}
	return nil
}

// requeueControllers labels the ReplicaSets of a Deployment, so that Kubernetes repeats the writes that an update has kept from it.
// `kubectl rollout undo` would copy an annotation to the Deployment, as an edit that no review has.
func (m *Manager) requeueControllers(ctx context.Context, deployment *appsv1.Deployment) error {
	sets, err := m.listReplicaSets(ctx, deployment)
	patch := fmt.Appendf(nil, `{"metadata": {"labels": {"twin.internal/requeued-at": "%d"}}}`, time.Now().UnixNano())
	for _, set := range sets {
		if err == nil && (*set.Spec.Replicas > 0 || getHash(set) == findHash(sets, &deployment.Spec.Template)) {
			_, err = m.cluster.AppsV1().ReplicaSets(set.Namespace).Patch(ctx, set.Name, types.MergePatchType, patch, metav1.PatchOptions{})
		}
	}
	return err
}
