package main

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/tools/pager"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/base/durable"
)

// contextResources holds what an import reads of manifests besides workloads. A cluster may lack those of other controllers.
var contextResources = []schema.GroupVersionResource{
	{Group: "autoscaling", Version: "v2", Resource: "horizontalpodautoscalers"},
	{Version: "v1", Resource: "services"}, {Version: "v1", Resource: "resourcequotas"}, {Version: "v1", Resource: "limitranges"},
	{Group: "policy", Version: "v1", Resource: "poddisruptionbudgets"},
	{Group: "networking.k8s.io", Version: "v1", Resource: "networkpolicies"},
	{Group: "scheduling.k8s.io", Version: "v1", Resource: "priorityclasses"},
	{Group: "keda.sh", Version: "v1alpha1", Resource: "scaledobjects"},
	{Group: "autoscaling.k8s.io", Version: "v1", Resource: "verticalpodautoscalers"},
	{Group: "networking.istio.io", Version: "v1", Resource: "destinationrules"},
	canaryResource,
}

func newExportCommand() *cobra.Command {
	var outputDirectory string
	var period time.Duration
	command := &cobra.Command{
		Use: "export --out DIRECTORY", Short: "Write the cluster's workloads and their context, for `twin fleet import --manifests`", Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&outputDirectory, "out", "", "`directory` that gets one file for each resource")
	command.Flags().DurationVar(&period, "every", 0, "repeat with this period")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if outputDirectory == "" || period != 0 && period < time.Second {
			return api.Errorf(api.CodeInvalidInput, "export needs --out, and --every (%v) must be at least 1s", period)
		}
		config, err := loadClusterConfig(command)
		if err != nil {
			return err
		}
		cluster, err := dynamic.NewForConfig(config)
		// A failure ends the process, so that it shows in the pod's status. The previous files stay.
		for ctx := command.Context(); err == nil; {
			if err = exportObjects(ctx, cluster, outputDirectory); err != nil && ctx.Err() == nil || period == 0 {
				break
			}
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(period):
			}
		}
		return err
	}
	return command
}

// exportObjects replaces no file until it has listed every resource.
func exportObjects(ctx context.Context, cluster dynamic.Interface, outputDirectory string) error {
	objectsByResource, isAutoscaled := map[string][]*unstructured.Unstructured{}, map[[3]string]bool{}
	isListed, resources := map[[3]string]bool{}, slices.Clone(contextResources)
	for _, kind := range slices.Sorted(maps.Keys(workloadResources)) {
		resources = append(resources, workloadResources[kind])
	}
	for _, resource := range resources {
		objectsByResource[resource.Resource] = nil
		list := pager.New(func(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
			return cluster.Resource(resource).List(ctx, options)
		})
		err := list.EachListItemWithAlloc(ctx, metav1.ListOptions{}, func(item runtime.Object) error {
			object := item.(*unstructured.Unstructured)
			target, _, _ := unstructured.NestedStringMap(object.Object, "spec", "scaleTargetRef")
			isAutoscaled[[3]string{object.GetNamespace(), target["kind"], target["name"]}] = true
			// An import refuses manifests with two workloads of one name, or two autoscalers of one workload. It finds those in the metrics.
			id := [3]string{object.GetNamespace(), resource.Resource, object.GetName()}
			switch resource.Group {
			case "apps":
				id[1] = resource.Group
			case "autoscaling":
				id[2] = target["name"]
			}
			if !isListed[id] {
				isListed[id], objectsByResource[resource.Resource] = true, append(objectsByResource[resource.Resource], object)
			}
			return nil
		})
		if err != nil && !apierrors.IsNotFound(err) {
			return err
		}
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	for name, objects := range objectsByResource {
		var content bytes.Buffer
		for _, object := range objects {
			if isAutoscaled[[3]string{object.GetNamespace(), object.GetKind(), object.GetName()}] {
				unstructured.RemoveNestedField(object.Object, "spec", "replicas") // It is the autoscaler's, and not the manifest's.
			}
			object.Object["metadata"] = map[string]any{"namespace": object.GetNamespace(), "name": object.GetName()}
			delete(object.Object, "status")
			_ = json.NewEncoder(&content).Encode(object) // Decoded JSON always encodes.
		}
		if err := durable.WriteFile(filepath.Join(outputDirectory, name+".json"), content.Bytes(), 0o600); err != nil {
			return err
		}
	}
	slog.Info("exported the objects", "directory", outputDirectory)
	return nil
}
