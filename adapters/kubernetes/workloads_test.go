package main

import (
	"slices"
	"testing"
	"time"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	apiwatch "k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic/fake"
	clienttesting "k8s.io/client-go/testing"

	"github.com/kobaltline/twin/internal/fleet/manifest"
)

func TestReadersAreCurrentWhileTheWatchIsBroken(t *testing.T) {
	listKinds := map[schema.GroupVersionResource]string{}
	for kind, resource := range workloadResources {
		listKinds[resource] = kind + "List"
	}
	cluster := fake.NewSimpleDynamicClientWithCustomListKinds(runtime.NewScheme(), listKinds)
	cluster.PrependWatchReactor("*", func(clienttesting.Action) (bool, apiwatch.Interface, error) {
		return true, apiwatch.NewFake(), nil // It delivers no event, as a watch does that has yet to catch up.
	})
	index := watchWorkloads(t.Context(), cluster)
	for !index.hasSynced() {
		time.Sleep(time.Millisecond)
	}
	for _, watch := range index.watches {
		watch.openedAt.Store(nil)
	}
	var workload unstructured.Unstructured
	if err := workload.UnmarshalJSON([]byte(`{"apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": "web", "namespace": "shop"},
		"spec": {"template": {"spec": {"volumes": [{"configMap": {"name": "settings"}}]}}}}`)); err != nil {
		t.Fatal(err)
	}
	if err := cluster.Tracker().Add(&workload); err != nil {
		t.Fatal(err)
	}
	readers, err := index.listReaders(t.Context(), "shop", manifest.PodReference{Kind: manifest.ConfigMapKind, Name: "settings"})
	if err != nil || !slices.Equal(readers, []string{"apps/Deployment/web"}) {
		t.Errorf("the readers are %q, %v; expected Deployment web", readers, err)
	}
}
