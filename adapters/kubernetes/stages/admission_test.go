package stages

import (
	"errors"
	"testing"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/client-go/kubernetes/fake"
	clienttesting "k8s.io/client-go/testing"

	"github.com/kobaltline/twin/api"
)

func TestRepeatedAdmissionRestartsTheTimeout(t *testing.T) {
	before := &appsv1.Deployment{ObjectMeta: metav1.ObjectMeta{Namespace: "shop", Name: "cart"}, Spec: appsv1.DeploymentSpec{
		Replicas: new(int32(1)), Selector: &metav1.LabelSelector{MatchLabels: map[string]string{"app": "cart"}},
		Strategy: appsv1.DeploymentStrategy{RollingUpdate: &appsv1.RollingUpdateDeployment{MaxUnavailable: new(intstr.FromInt32(0))}},
	}}
	after := before.DeepCopy()
	after.Spec.Template.Spec.Containers = []corev1.Container{{Image: "cart:2"}}
	cluster := fake.NewClientset(before, &appsv1.ReplicaSet{Spec: appsv1.ReplicaSetSpec{Replicas: new(int32(1))}, ObjectMeta: metav1.ObjectMeta{
		Namespace: "shop", Name: "cart-old", Labels: map[string]string{"app": "cart", appsv1.DefaultDeploymentUniqueLabelKey: "old"},
		OwnerReferences: []metav1.OwnerReference{{Controller: new(true)}},
	}})
	cluster.PrependReactor("patch", "replicasets", func(clienttesting.Action) (bool, runtime.Object, error) {
		return true, nil, errors.New(probeAnnotation)
	})
	cluster.PrependReactor("create", "configmaps", func(action clienttesting.Action) (bool, runtime.Object, error) {
		action.(clienttesting.CreateAction).GetObject().(*corev1.ConfigMap).ResourceVersion = "1" // The fake sets none.
		return false, nil, nil
	})
	u := &update{Manager: NewManager(Config{Namespace: "twin"}, cluster, nil), ctx: t.Context(), admittedAt: time.Now().Add(-writeTimeout), isRequeued: true}
	u.startCPUWatch.Do(func() {})
	for range 2 {
		_, err := u.AdmitEdit(t.Context(), before, after, false, func(bool) (api.ObjectDecision, error) {
			return api.ObjectDecision{Allowed: true, Rollout: &api.WorkloadRollout{ID: "rollout"}}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if _, _, err := u.reconcileRecord(formatRecordName("shop", "cart"), ""); err != nil || u.record.IsAbandoned {
		t.Errorf("the record is %+v, %v; expected it to wait for the second write", u.record, err)
	}
}
