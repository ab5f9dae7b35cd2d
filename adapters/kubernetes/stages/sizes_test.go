package stages

import (
	"fmt"
	"testing"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/fake"

	"github.com/kobaltline/twin/api"
)

func newSizedSet(size, availableCount int32) *appsv1.ReplicaSet {
	return &appsv1.ReplicaSet{Spec: appsv1.ReplicaSetSpec{Replicas: &size}, Status: appsv1.ReplicaSetStatus{AvailableReplicas: availableCount}}
}

func TestFixOfStuckUpdateKeepsTheServingTemplate(t *testing.T) {
	for name, test := range map[string]struct {
		otherCount        int
		serving, crashing *appsv1.ReplicaSet
		expected          string
	}{
		"first stage":           {7, newSizedSet(8, 8), newSizedSet(2, 0), "7 0"},
		"first stage in outage": {7, newSizedSet(8, 0), newSizedSet(2, 0), "7 0"},
		"lost readiness":        {7, newSizedSet(7, 0), newSizedSet(0, 0), "7 0"},
		"eviction":              {7, newSizedSet(7, 3), newSizedSet(0, 0), "7 0"},
		"scale-up":              {15, newSizedSet(7, 7), newSizedSet(0, 0), "15 0"},
		"scale-up in outage":    {15, newSizedSet(7, 0), newSizedSet(0, 0), "15 0"},
	} {
		r := &record{NewHash: "fix", OldHash: "crashing", Updated: []int{0}, Others: make([]int, test.otherCount)}
		sizes := r.computeSizes(map[string]*appsv1.ReplicaSet{"fix": newSizedSet(1, 1), "serving": test.serving, "crashing": test.crashing, "ancient": newSizedSet(0, 0)}, 0)
		if fmt.Sprint(sizes["serving"], sizes["crashing"]) != test.expected || sizes["fix"] != 1 || sizes["ancient"] != 0 {
			t.Errorf("%s: the sizes are %v; expected %s for serving and crashing", name, sizes, test.expected)
		}
	}
}

func TestUpdateSetsSizesOnlyInStagedNamespace(t *testing.T) {
	for mode, expectedSize := range map[string]int32{"stage": 0, "enforce": 2, "audit": 2, "": 2} {
		deployment := &appsv1.Deployment{
			ObjectMeta: metav1.ObjectMeta{Namespace: "shop", Name: "cart", UID: "cart"},
			Spec:       appsv1.DeploymentSpec{Replicas: newSizedSet(8, 8).Spec.Replicas, Selector: &metav1.LabelSelector{MatchLabels: map[string]string{"app": "cart"}}},
		}
		set := newSizedSet(2, 0)
		set.ObjectMeta = metav1.ObjectMeta{
			Namespace: "shop", Name: "cart-new", Generation: 1, Labels: map[string]string{"app": "cart", appsv1.DefaultDeploymentUniqueLabelKey: "new"},
			OwnerReferences: []metav1.OwnerReference{*metav1.NewControllerRef(deployment, appsv1.SchemeGroupVersion.WithKind("Deployment"))},
		}
		stored := metav1.ObjectMeta{Namespace: "twin", Name: formatRecordName("shop", "cart"), ResourceVersion: "1"}
		cluster := fake.NewClientset(deployment, set, &corev1.ConfigMap{ObjectMeta: stored},
			&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "shop", Labels: map[string]string{"twin-gate": mode}}})
		u := &update{Manager: NewManager(Config{Namespace: "twin"}, cluster, nil), isRequeued: true}
		u.record = &record{Namespace: "shop", Name: "cart", UID: "cart", NewHash: "new", OldHash: "old", stored: stored}
		u.endStatus.Store(api.RolloutStatus(""))
		u.replicas.Store(&map[int]replicaState{})
		u.millicoresByPod.Store(&map[string]int64{})
		u.startCPUWatch.Do(func() {})
		if err := u.reconcileDeployment(t.Context()); err != nil {
			t.Fatal(err)
		}
		set, err := cluster.AppsV1().ReplicaSets("shop").Get(t.Context(), set.Name, metav1.GetOptions{})
		if err != nil {
			t.Fatal(err)
		}
		if *set.Spec.Replicas != expectedSize || u.record.IsAbandoned != (mode != "stage") {
			t.Errorf("twin-gate=%s: the size is %d, and IsAbandoned is %v; expected the size %d", mode, *set.Spec.Replicas, u.record.IsAbandoned, expectedSize)
		}
	}
}
