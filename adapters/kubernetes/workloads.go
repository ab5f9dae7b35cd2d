package main

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	apiwatch "k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"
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

const (
	referenceIndex = "reference"
	// watchCatchUpTime is how long a new watch request may take to deliver the edits since the previous one.
	watchCatchUpTime = 10 * time.Second
)

// cachedWorkload is what the index keeps of a workload.
type cachedWorkload struct {
	metav1.ObjectMeta
	references []manifest.PodReference
}

// workloadWatch follows the workloads of one kind.
type workloadWatch struct {
	keyPrefix string
	objects   dynamic.NamespaceableResourceInterface
	// openedAt is nil while no watch request is open. The informer then waits, for up to a minute, and its index misses all edits.
	openedAt atomic.Pointer[time.Time]
	informer cache.SharedIndexInformer
	// isAbsent is set once the API server has said that it lacks the kind. The informer keeps trying.
	isAbsent atomic.Bool
}

// workloadIndex knows which workloads read each ConfigMap and Secret.
type workloadIndex struct{ watches []*workloadWatch }

// watchWorkloads returns an index that follows the cluster until ctx ends.
func watchWorkloads(ctx context.Context, cluster dynamic.Interface) *workloadIndex {
	index := &workloadIndex{}
	for kind, resource := range workloadResources {
		watch := &workloadWatch{keyPrefix: resource.Group + "/" + kind + "/", objects: cluster.Resource(resource)}
		source := &cache.ListWatch{
			ListWithContextFunc: func(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
				return watch.objects.List(ctx, options)
			},
			WatchFuncWithContext: watch.openWatch,
		}
		watch.informer = cache.NewSharedIndexInformer(cache.ToListWatcherWithWatchListSemantics(source, cluster), &unstructured.Unstructured{}, 0, cache.Indexers{referenceIndex: listReferenceKeys})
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

// observedWatch calls onStop when the informer stops reading it.
type observedWatch struct {
	apiwatch.Interface
	onStop func()
}

func (w observedWatch) Stop() {
	w.onStop()
	w.Interface.Stop()
}

func (w *workloadWatch) openWatch(ctx context.Context, options metav1.ListOptions) (apiwatch.Interface, error) {
	events, err := w.objects.Watch(ctx, options)
	if err != nil {
		return nil, err
	}
	openedAt := new(time.Now())
	w.openedAt.Store(openedAt)
	return observedWatch{events, func() { w.openedAt.CompareAndSwap(openedAt, nil) }}, nil
}

// listReaderNames asks the API server unless the index is current.
func (w *workloadWatch) listReaderNames(ctx context.Context, namespace string, target manifest.PodReference) (names []string, err error) {
	if openedAt := w.openedAt.Load(); openedAt != nil && time.Since(*openedAt) > watchCatchUpTime && w.informer.HasSynced() {
		items, err := w.informer.GetIndexer().ByIndex(referenceIndex, formatReferenceKey(namespace, target))
		for _, item := range items {
			names = append(names, item.(*cachedWorkload).Name)
		}
		return names, err
	}
	list, err := w.objects.Namespace(namespace).List(ctx, metav1.ListOptions{})
	if apierrors.IsNotFound(err) { // The API server lacks the kind.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, workload := range list.Items {
		if slices.Contains(manifest.ListPodReferences(workload.Object), target) {
			names = append(names, workload.GetName())
		}
	}
	return names, nil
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
func (x *workloadIndex) listReaders(ctx context.Context, namespace string, target manifest.PodReference) (readers []string, err error) {
	for _, watch := range x.watches {
		names, err := watch.listReaderNames(ctx, namespace, target)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			readers = append(readers, watch.keyPrefix+name)
		}
	}
	slices.Sort(readers)
	return readers, nil
}
