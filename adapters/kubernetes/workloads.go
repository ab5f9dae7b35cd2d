package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/dynamic/dynamicinformer"
	"k8s.io/client-go/tools/cache"

	"github.com/kobaltline/twin/internal/fleet/manifest"
)

var (
	rolloutResource = schema.GroupVersionResource{Group: "argoproj.io", Version: "v1alpha1", Resource: "rollouts"}
	// workloadResources holds the resource of each gated kind of workload.
	workloadResources = map[string]schema.GroupVersionResource{
		"Deployment":  {Group: "apps", Version: "v1", Resource: "deployments"},
		"StatefulSet": {Group: "apps", Version: "v1", Resource: "statefulsets"},
		"DaemonSet":   {Group: "apps", Version: "v1", Resource: "daemonsets"},
		"Rollout":     rolloutResource,
	}
	errNotSynced = errors.New("the controller has not listed the cluster's workloads yet")
)

const referenceIndex = "reference"

// cachedWorkload is what the index keeps of a workload.
type cachedWorkload struct {
	metav1.ObjectMeta
	references []manifest.PodReference
}

// workloadWatch follows the workloads of one kind.
type workloadWatch struct {
	keyPrefix string
	informer  cache.SharedIndexInformer
	// isAbsent is set once the API server has said that it lacks the kind. The informer keeps trying.
	isAbsent atomic.Bool
}

// workloadIndex knows which workloads read each ConfigMap and Secret.
type workloadIndex struct{ watches []*workloadWatch }

// watchWorkloads returns an index that follows the cluster until ctx ends.
func watchWorkloads(ctx context.Context, cluster dynamic.Interface) *workloadIndex {
	index := &workloadIndex{}
	for kind, resource := range workloadResources {
		indexers := cache.Indexers{referenceIndex: listReferenceKeys}
		watch := &workloadWatch{
			keyPrefix: resource.Group + "/" + kind + "/",
			informer:  dynamicinformer.NewFilteredDynamicInformer(cluster, resource, metav1.NamespaceAll, 0, indexers, nil).Informer(),
		}
		// These fail only after the informer has started.
		_ = watch.informer.SetTransform(reduceWorkload)
		_ = watch.informer.SetWatchErrorHandlerWithContext(func(ctx context.Context, reflector *cache.Reflector, err error) {
			if resource == rolloutResource && apierrors.IsNotFound(err) {
				watch.isAbsent.Store(true)
			} else {
				cache.DefaultWatchErrorHandler(ctx, reflector, err)
			}
		})
		go watch.informer.RunWithContext(ctx)
		index.watches = append(index.watches, watch)
	}
	return index
}

func reduceWorkload(item any) (any, error) {
	workload, isComplete := item.(*unstructured.Unstructured)
	if !isComplete {
		return item, nil
	}
	return &cachedWorkload{
		ObjectMeta: metav1.ObjectMeta{Namespace: workload.GetNamespace(), Name: workload.GetName(), ResourceVersion: workload.GetResourceVersion()},
		references: manifest.ListPodReferences(workload.Object),
	}, nil
}

func listReferenceKeys(item any) (keys []string, _ error) {
	workload := item.(*cachedWorkload)
	for _, target := range workload.references {
		keys = append(keys, formatReferenceKey(workload.Namespace, target))
	}
	return keys, nil
}

func formatReferenceKey(namespace string, target manifest.PodReference) string {
	return namespace + "/" + target.Kind + "/" + target.Name
}

func (x *workloadIndex) hasSynced() bool {
	return !slices.ContainsFunc(x.watches, func(watch *workloadWatch) bool { return !watch.informer.HasSynced() && !watch.isAbsent.Load() })
}

// listReaders returns the sorted workloads whose pods read target, each as GROUP/KIND/NAME.
func (x *workloadIndex) listReaders(namespace string, target manifest.PodReference) (readers []string, err error) {
	if !x.hasSynced() {
		return nil, errNotSynced
	}
	for _, watch := range x.watches {
		keys, err := watch.informer.GetIndexer().IndexKeys(referenceIndex, formatReferenceKey(namespace, target))
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			readers = append(readers, watch.keyPrefix+strings.TrimPrefix(key, namespace+"/"))
		}
	}
	slices.Sort(readers)
	return readers, nil
}
