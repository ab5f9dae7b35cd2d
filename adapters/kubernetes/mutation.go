package main

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"

	admissionv1 "k8s.io/api/admission/v1"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"

	"github.com/kobaltline/twin/internal/fleet/manifest"
)

// mutateObject refuses nothing. If it fails, the chart's admission policy or the validating webhook refuses what would start a pod outside a stage.
func (c *controller) mutateObject(ctx context.Context, request *admissionv1.AdmissionRequest) *admissionv1.AdmissionResponse {
	patch, err := c.buildPatch(ctx, request)
	if err != nil {
		slog.Warn("cannot decide whether to mutate an object", "kind", request.Kind.Kind, "namespace", request.Namespace, "error", err)
	} else if patch != nil {
		return &admissionv1.AdmissionResponse{Allowed: true, Patch: patch, PatchType: new(admissionv1.PatchTypeJSONPatch)}
	}
	return &admissionv1.AdmissionResponse{Allowed: true}
}

func (c *controller) buildPatch(ctx context.Context, request *admissionv1.AdmissionRequest) ([]byte, error) {
	switch request.Kind.Kind {
	case "Deployment":
		var before, after appsv1.Deployment
		if err := cmp.Or(json.Unmarshal(request.OldObject.Raw, &before), json.Unmarshal(request.Object.Raw, &after)); err != nil {
			return nil, err
		}
		return buildTemplatePatch(&before, &after)
	case "ReplicaSet":
		before, after := appsv1.ReplicaSet{Spec: appsv1.ReplicaSetSpec{Replicas: new(int32)}}, appsv1.ReplicaSet{}
		_ = json.Unmarshal(request.OldObject.Raw, &before) // A creation has no old object.
		if err := json.Unmarshal(request.Object.Raw, &after); err != nil {
			return nil, err
		}
		return c.stages.BuildReplicaSetPatch(ctx, request.Namespace, &after, *before.Spec.Replicas)
	}
	var pod corev1.Pod
	if err := json.Unmarshal(request.Object.Raw, &pod); err != nil {
		return nil, err
	}
	return c.stages.BuildPodPatch(ctx, request.Namespace, &pod)
}

// buildTemplatePatch returns the JSON patch that keeps the pod template of before, if that of after differs only in defaults. Otherwise it returns nil.
// Kubernetes would replace all pods for such an edit, which no review can have.
func buildTemplatePatch(before, after *appsv1.Deployment) ([]byte, error) {
	if equality.Semantic.DeepEqual(before.Spec.Template, after.Spec.Template) {
		return nil, nil
	}
	respelled := *before
	respelled.Spec.Template = after.Spec.Template
	oldObject, oldErr := manifest.ParseObject(encodeObject(before))
	newObject, newErr := manifest.ParseObject(encodeObject(respelled))
	if err := cmp.Or(oldErr, newErr); err != nil {
		return nil, err
	}
	if edit := manifest.CompareObjects(oldObject, newObject); !edit.IsEmpty() {
		return nil, nil
	}
	return json.Marshal([]map[string]any{{"op": "replace", "path": "/spec/template", "value": before.Spec.Template}})
}
