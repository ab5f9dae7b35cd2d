package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	admissionv1 "k8s.io/api/admission/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/manifest"
)

const deploymentKeyPrefix = "apps/Deployment/"

// judgeStagedConfigMap keeps the ConfigMaps of both templates of an update. A review that renames a ConfigMap covers the old one's deletion,
// but a reversal needs it.
func (c *controller) judgeStagedConfigMap(ctx context.Context, request *admissionv1.AdmissionRequest) (api.ObjectDecision, error) {
	isDeletion := request.Operation == admissionv1.Delete
	if isDeletion { // An update's record precedes its template, so this order misses no Deployment whose update begins.
		if name, err := c.findRequiringDeployment(ctx, request.Namespace, request.Name); name != "" || err != nil {
			return api.ObjectDecision{Reason: fmt.Sprintf("the pods of Deployment %s need this ConfigMap; delete it after their update has ended", name)}, err
		}
	}
	rolloutIDs, err := c.stages.ListReaders(ctx, request.Namespace, request.Name)
	if err != nil {
		return api.ObjectDecision{}, err
	}
	var readers []string
	for _, name := range slices.Sorted(maps.Keys(rolloutIDs)) {
		if isDeletion {
			return api.ObjectDecision{Reason: fmt.Sprintf("the pods of Deployment %s need this ConfigMap; delete it after rollout %s has ended", name, rolloutIDs[name])}, nil
		}
		readers = append(readers, deploymentKeyPrefix+name)
	}
	return c.judgeRequest(ctx, request, false, readers...)
}

// findRequiringDeployment returns the name of a Deployment whose pods do not start without configMap, or "".
// It reads each candidate, because the index may still have one that the same client has just deleted.
func (c *controller) findRequiringDeployment(ctx context.Context, namespace, configMap string) (string, error) {
	readers, err := c.workloads.listReaders(namespace, configMap)
	for _, reader := range readers {
		name, isDeployment := strings.CutPrefix(reader, deploymentKeyPrefix)
		if !isDeployment {
			continue
		}
		deployment, err := c.cluster.Resource(workloadResources["Deployment"]).Namespace(namespace).Get(ctx, name, metav1.GetOptions{})
		switch {
		case apierrors.IsNotFound(err):
		case err != nil:
			return "", err
		case deployment.GetDeletionTimestamp() == nil && slices.Contains(manifest.ListRequiredConfigMaps(deployment.Object), configMap):
			return name, nil
		}
	}
	return "", err
}
