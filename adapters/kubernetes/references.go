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

// isHook reports whether Helm or Argo CD updates the object of request by a deletion and a creation. Neither prunes such an object.
func isHook(request *admissionv1.AdmissionRequest) bool {
	annotations := readOldMetadata(request).Annotations
	return annotations["helm.sh/hook"] != "" || annotations["argocd.argoproj.io/hook"] != ""
}

// judgeReferencedObject keeps the Secrets that pods require, and with isStaged the ConfigMaps and Secrets of both templates of an update.
// A review that renames one covers the old one's deletion, but a reversal needs it. No Secret is sent to twin.
func (c *controller) judgeReferencedObject(ctx context.Context, request *admissionv1.AdmissionRequest, isStaged bool) (decision api.ObjectDecision, err error) {
	target := manifest.PodReference{Kind: request.Kind.Kind, Name: request.Name}
	isDeletion, isSecret := request.Operation == admissionv1.Delete, target.Kind == manifest.SecretKind
	if isSecret && isHook(request) {
		return api.ObjectDecision{Allowed: true}, nil
	}
	if isDeletion && (isStaged || isSecret) { // An update's record precedes its template, so this order misses no Deployment whose update begins.
		if name, err := c.findRequiringWorkload(ctx, request.Namespace, target); name != "" || err != nil {
			return api.ObjectDecision{Reason: fmt.Sprintf("the pods of %s need this %s; delete it once they no longer refer to it", name, target.Kind)}, err
		}
	}
	var rolloutIDs map[string]string
	if isStaged {
		if rolloutIDs, err = c.stages.ListReaders(ctx, request.Namespace, target); err != nil {
			return decision, err
		}
	}
	var readers []string
	for _, name := range slices.Sorted(maps.Keys(rolloutIDs)) {
		if isDeletion {
			decision.Reason = fmt.Sprintf("the pods of Deployment %s need this %s; delete it after rollout %s has ended", name, target.Kind, rolloutIDs[name])
			return decision, nil
		}
		readers = append(readers, deploymentKeyPrefix+name)
	}
	if isSecret {
		return api.ObjectDecision{Allowed: true}, nil
	}
	return c.judgeRequest(ctx, request, false, readers...)
}

// findRequiringWorkload returns the kind and name of a workload whose pods do not start without target, or "". For a ConfigMap only
// Deployments count, because a review decides for the other kinds, which are never reversed.
// It reads each candidate, because the index may still have one that the same client has just edited or deleted.
func (c *controller) findRequiringWorkload(ctx context.Context, namespace string, target manifest.PodReference) (string, error) {
	readers, err := c.workloads.listReaders(ctx, namespace, target)
	for _, reader := range readers {
		if target.Kind == manifest.ConfigMapKind && !strings.HasPrefix(reader, deploymentKeyPrefix) {
			continue
		}
		parts := strings.SplitN(reader, "/", 3)
		kind, name := parts[1], parts[2]
		workload, err := c.cluster.Resource(workloadResources[kind]).Namespace(namespace).Get(ctx, name, metav1.GetOptions{})
		switch {
		case apierrors.IsNotFound(err):
		case err != nil:
			return "", err
		case workload.GetDeletionTimestamp() == nil && slices.Contains(manifest.ListRequiredReferences(workload.Object), target):
			return kind + " " + name, nil
		}
	}
	return "", err
}
