package stages

import (
	"testing"

	appsv1 "k8s.io/api/apps/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/fake"
)

// `kubectl rollout undo` copies the annotations of a ReplicaSet to its Deployment.
func TestRequeueAddsNoAnnotation(t *testing.T) {
	deployment := &appsv1.Deployment{ObjectMeta: metav1.ObjectMeta{UID: "cart"}, Spec: appsv1.DeploymentSpec{Selector: &metav1.LabelSelector{MatchLabels: map[string]string{"app": "cart"}}}}
	cluster := fake.NewClientset(&appsv1.ReplicaSet{Spec: appsv1.ReplicaSetSpec{Replicas: new(int32(1))}, ObjectMeta: metav1.ObjectMeta{
		Name: "cart", Labels: deployment.Spec.Selector.MatchLabels,
		OwnerReferences: []metav1.OwnerReference{*metav1.NewControllerRef(deployment, appsv1.SchemeGroupVersion.WithKind("Deployment"))},
	}})
	if err := NewManager(Config{}, cluster, nil).requeueControllers(t.Context(), deployment); err != nil {
		t.Fatal(err)
	}
	set, err := cluster.AppsV1().ReplicaSets("").Get(t.Context(), "cart", metav1.GetOptions{})
	if err != nil || len(set.Annotations) != 0 || len(set.Labels) != 2 {
		t.Errorf("the ReplicaSet is %+v with the error %v; expected one more label, and no annotation", set, err)
	}
}
