package stages

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/kobaltline/twin/api"
)

func TestSizesKeepTheCapacityAndThePermits(t *testing.T) {
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := &record{NewHash: "new", OldHash: "old", Updated: make([]int, random.IntN(6)), Others: make([]int, random.IntN(6)), IsReversing: random.IntN(2) == 0}
		sets, replicaCount, waitingCount := map[string]*appsv1.ReplicaSet{}, len(r.Updated)+len(r.Others), random.IntN(len(r.Others)+1)
		if r.IsReversing {
			waitingCount = random.IntN(len(r.Updated) + 1)
		}
		for _, hash := range []string{"new", "old", "earlier"}[:2+random.IntN(2)] {
			size := random.Int32N(10)
			sets[hash] = &appsv1.ReplicaSet{Spec: appsv1.ReplicaSetSpec{Replicas: &size}, Status: appsv1.ReplicaSetStatus{AvailableReplicas: random.Int32N(size + 1)}}
		}
		sizes, availableBefore, availableAfter, totalSize := r.computeSizes(sets, waitingCount), 0, 0, 0
		for hash, set := range sets {
			available := int(set.Status.AvailableReplicas)
			availableBefore, availableAfter, totalSize = availableBefore+available, availableAfter+min(available, sizes[hash]), totalSize+sizes[hash]
			isTemplateReplaced := hash != "new" && sets["earlier"] != nil && sizes[hash] > int(*set.Spec.Replicas) &&
				(sizes["old"] < int(*sets["old"].Spec.Replicas) || sizes["earlier"] < int(*sets["earlier"].Spec.Replicas))
			if isTemplateReplaced || hash == "earlier" && sizes[hash] > int(*set.Spec.Replicas) && available < int(sets["old"].Status.AvailableReplicas) || sizes[hash] < 0 {
				t.Fatalf("seed %d: the sizes are %v", seed, sizes)
			}
		}
		if earlier := sets["earlier"]; earlier != nil && *earlier.Spec.Replicas == 0 && sizes["earlier"] > 0 || sizes["old"]+sizes["earlier"] > replicaCount {
			t.Fatalf("seed %d: the sizes %v revive an empty ReplicaSet, or the old ones exceed %d replicas", seed, sizes, replicaCount)
		}
		permittedCount := len(r.Updated)
		if !r.IsReversing {
			permittedCount += waitingCount
		}
		if availableAfter < min(availableBefore, replicaCount) || totalSize < replicaCount || sizes["new"] < permittedCount ||
			sizes["new"] > max(permittedCount, int(sets["new"].Status.AvailableReplicas)) {
			t.Fatalf("seed %d: %+v with %d waiting replicas gets the sizes %v, which leave %d of %d pods available", seed, r, waitingCount, sizes, availableAfter, availableBefore)
		}
	}
}

func TestScaleDownKeepsTheReplicasOfTheStageAndFailedOnes(t *testing.T) {
	r := &record{Updated: []int{5, 0, 3, 1}, Others: []int{2, 4}, Pods: map[int]podHistory{0: {Failure: "restart"}}}
	isWaiting := func(index int) bool { return index == 2 }
	for _, test := range []struct {
		replicaCount int
		expected     string
	}{{5, "[5 0 3 1] [2]"}, {2, "[0 1] []"}, {5, "[0 1] [2 4 6]"}} {
		if r.resize(test.replicaCount, isWaiting); fmt.Sprint(r.Updated, r.Others) != test.expected {
			t.Fatalf("%d replicas are %v and %v; expected %s", test.replicaCount, r.Updated, r.Others, test.expected)
		}
	}
}

func TestFailuresOutlastThePod(t *testing.T) {
	startedAt := metav1.Now()
	newPod := func(name string, readiness corev1.ConditionStatus, restartCount int32, transitionDelay time.Duration) *corev1.Pod {
		return &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: name}, Status: corev1.PodStatus{
			Conditions: []corev1.PodCondition{{Type: corev1.PodReady, Status: readiness, LastTransitionTime: metav1.NewTime(startedAt.Add(transitionDelay))}},
			ContainerStatuses: []corev1.ContainerStatus{
				{RestartCount: restartCount, State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: startedAt}}},
			},
		}}
	}
	evict := func(message string) *corev1.Pod {
		return &corev1.Pod{Status: corev1.PodStatus{Phase: corev1.PodFailed, Reason: "Evicted", Message: message}}
	}
	ready, unready, replacement := newPod("a", corev1.ConditionTrue, 0, 0), newPod("a", corev1.ConditionFalse, 0, 0), newPod("b", corev1.ConditionTrue, 0, 0)
	for name, test := range map[string]struct {
		pods     []*corev1.Pod
		ended    *corev1.Pod
		isFailed bool
	}{
		"start":                     {[]*corev1.Pod{unready}, nil, false},
		"deletion":                  {[]*corev1.Pod{ready, nil, replacement}, nil, false},
		"lost readiness":            {[]*corev1.Pod{ready, unready}, nil, true},
		"regained readiness":        {[]*corev1.Pod{ready, unready, ready}, nil, false},
		"readiness that nobody saw": {[]*corev1.Pod{newPod("a", corev1.ConditionFalse, 0, time.Minute)}, nil, true},
		"one restart":               {[]*corev1.Pod{newPod("a", corev1.ConditionTrue, 1, 0), replacement}, nil, true},
		"deletion while failing":    {[]*corev1.Pod{ready, unready, replacement}, nil, true},
		"eviction for a limit":      {[]*corev1.Pod{ready, nil, replacement}, evict(`Usage of EmptyDir volume "cache" exceeds the limit "1Gi".`), true},
		"eviction for a node":       {[]*corev1.Pod{ready, nil, replacement}, evict("The node was low on resource: memory."), false},
	} {
		var history podHistory
		var isFailed bool
		for _, pod := range test.pods {
			ended := test.ended
			if pod != nil {
				ended = nil
			}
			next, status := history.assignPod(pod, ended, true)
			stored := &record{Pods: map[int]podHistory{0: next}} // The controller restarts.
			decoded, _ := decodeRecord(&corev1.ConfigMap{Data: map[string]string{"record": stored.encode()}})
			history, isFailed = decoded.Pods[0], !status.IsReady && !status.IsStarting
		}
		if isFailed != test.isFailed {
			t.Errorf("%s: isFailed is %v with %+v", name, isFailed, history)
		}
	}
}

func TestRestoredManagersOwnTheOldTemplate(t *testing.T) {
	newEntry := func(manager, fields string) metav1.ManagedFieldsEntry {
		entry := metav1.ManagedFieldsEntry{Manager: manager, FieldsV1: &metav1.FieldsV1{}}
		_ = entry.FieldsV1.UnmarshalJSON([]byte(fields))
		return entry
	}
	current := []metav1.ManagedFieldsEntry{newEntry("git", `{"f:spec":{"f:replicas":{},"f:template":{"f:new":{}}}}`)}
	old := []metav1.ManagedFieldsEntry{newEntry("git", `{"f:spec":{"f:template":{"f:old":{}}}}`), newEntry("set", `{"f:spec":{"f:paused":{},"f:template":{"f:env":{}}}}`)}
	var actual []string
	for _, entry := range restoreManagers(current, old) {
		fields, _ := entry.FieldsV1.MarshalJSON()
		actual = append(actual, entry.Manager+string(fields))
	}
	if expected := []string{`git{"f:spec":{"f:replicas":{},"f:template":{"f:old":{}}}}`, `set{"f:spec":{"f:template":{"f:env":{}}}}`}; !slices.Equal(actual, expected) {
		t.Errorf("the managers are %q; expected %q", actual, expected)
	}
}

func TestRemovedReplicaKeepsItsValue(t *testing.T) {
	u := &update{}
	removed := &replica{update: u, rollout: api.WorkloadRollout{ID: "new"}}
	for _, states := range []map[int]replicaState{{0: {isUpdated: true}}, {}} {
		if u.replicas.Store(&states); removed.GetValues()[api.WorkloadRolloutKey] != `"new"` {
			t.Errorf("with the replicas %v, the values are %v", states, removed.GetValues())
		}
	}
}
