package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"

	admissionv1 "k8s.io/api/admission/v1"
	autoscalingv1 "k8s.io/api/autoscaling/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/manifest"
)

// maxRequestBytes holds two objects of the API server's largest size.
const maxRequestBytes = 7 << 20

var configMapResource = corev1.SchemeGroupVersion.WithResource("configmaps")

// newWebhookHandler serves one path for each mode of a namespace. The API server exempts callers by their identity, in the webhook's
// matchConditions, so that they also work while no replica answers.
func (c *controller) newWebhookHandler() http.Handler {
	router := http.NewServeMux()
	for mode, respond := range map[string]func(api.ObjectDecision) *admissionv1.AdmissionResponse{"enforce": enforceDecision, "audit": reportDecision} {
		router.HandleFunc("POST /"+mode, func(w http.ResponseWriter, r *http.Request) {
			var review admissionv1.AdmissionReview
			if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&review); err != nil || review.Request == nil {
				http.Error(w, "expected an AdmissionReview with a request", http.StatusBadRequest)
				return
			}
			request := review.Request
			logger := slog.With("operation", request.Operation, "resource", request.Resource.Resource, "namespace", request.Namespace,
				"name", request.Name, "user", request.UserInfo.Username)
			decision := decide(r.Context(), mode, logger, func(ctx context.Context) (api.ObjectDecision, error) { return c.judgeRequest(ctx, request) })
			review.Request, review.Response = nil, respond(decision)
			if review.Response.UID = request.UID; decision.Rehearsal != "" || !decision.Allowed {
				review.Response.AuditAnnotations = map[string]string{"rehearsal": decision.Rehearsal, "refusal": decision.Reason}
			}
			writeJSON(w, http.StatusOK, review)
		})
	}
	return router
}

func writeJSON(w http.ResponseWriter, status int, document any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(document) // The caller has gone.
}

func enforceDecision(decision api.ObjectDecision) *admissionv1.AdmissionResponse {
	if decision.Allowed {
		return &admissionv1.AdmissionResponse{Allowed: true}
	}
	status := &metav1.Status{Code: http.StatusForbidden, Reason: metav1.StatusReasonForbidden, Message: decision.Reason}
	if decision.RetryAfterSeconds > 0 { // client-go repeats such a request up to ten times.
		status.Code, status.Reason = http.StatusTooManyRequests, metav1.StatusReasonTooManyRequests
		status.Details = &metav1.StatusDetails{RetryAfterSeconds: int32(decision.RetryAfterSeconds)}
	}
	return &admissionv1.AdmissionResponse{Result: status}
}

func reportDecision(decision api.ObjectDecision) *admissionv1.AdmissionResponse {
	response := &admissionv1.AdmissionResponse{Allowed: true}
	if !decision.Allowed {
		response.Warnings = []string{"twin would refuse this: " + decision.Reason}
	}
	return response
}

// judgeRequest asks twin only about an edit that a review would compare, so that bookkeeping continues without it.
func (c *controller) judgeRequest(ctx context.Context, request *admissionv1.AdmissionRequest) (decision api.ObjectDecision, err error) {
	question := api.ObjectAdmissionRequest{
		OldObject: string(request.OldObject.Raw), NewObject: string(request.Object.Raw),
		User: request.UserInfo.Username, DryRun: request.DryRun != nil && *request.DryRun,
	}
	switch {
	case request.SubResource == "scale":
		var oldErr error
		question.OldObject, oldErr = convertScale(request, request.OldObject.Raw)
		question.NewObject, err = convertScale(request, request.Object.Raw)
		err = cmp.Or(oldErr, err)
	case request.Resource.Resource == configMapResource.Resource:
		if question.Readers, err = c.workloads.listReaders(request.Namespace, request.Name); err == nil && len(question.Readers) == 0 {
			return api.ObjectDecision{Allowed: true}, nil
		}
	}
	before, oldErr := manifest.ParseObject(question.OldObject)
	after, newErr := manifest.ParseObject(question.NewObject)
	if err := cmp.Or(err, oldErr, newErr); err != nil || before == nil && after == nil {
		return decision, cmp.Or(err, fmt.Errorf("the request for %q has no object", request.Name))
	}
	edit := manifest.CompareObjects(before, after)
	if edit.IsEmpty() {
		return api.ObjectDecision{Allowed: true}, nil
	}
	// While no workload read such a ConfigMap, it could get any content.
	for _, name := range edit.AddedConfigMaps {
		configMap, err := c.cluster.Resource(configMapResource).Namespace(request.Namespace).Get(ctx, name, metav1.GetOptions{})
		if apierrors.IsNotFound(err) {
			continue
		} else if err != nil {
			return decision, err
		}
		question.ConfigMaps = append(question.ConfigMaps, encodeObject(configMap))
	}
	return c.gate.AdmitObject(ctx, question)
}

func encodeObject(object any) string {
	encoded, _ := json.Marshal(object) // Decoded JSON always encodes.
	return string(encoded)
}

// convertScale returns the workload that has only the count of a Scale.
func convertScale(request *admissionv1.AdmissionRequest, raw []byte) (string, error) {
	var scale autoscalingv1.Scale
	if err := json.Unmarshal(raw, &scale); err != nil {
		return "", err
	}
	for kind, resource := range workloadResources {
		if resource.Group == request.Resource.Group && resource.Resource == request.Resource.Resource {
			return encodeObject(map[string]any{
				"apiVersion": resource.GroupVersion().String(), "kind": kind,
				"metadata": map[string]any{"namespace": request.Namespace, "name": request.Name}, "spec": map[string]any{"replicas": scale.Spec.Replicas},
			}), nil
		}
	}
	return "", fmt.Errorf("%s is no resource of workloads", request.Resource.Resource)
}
