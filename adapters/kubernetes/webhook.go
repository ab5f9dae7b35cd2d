package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	admissionv1 "k8s.io/api/admission/v1"
	appsv1 "k8s.io/api/apps/v1"
	autoscalingv1 "k8s.io/api/autoscaling/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/manifest"
)

const (
	// maxRequestBytes holds two objects of the API server's largest size.
	maxRequestBytes = 7 << 20
	// stageMode is the mode of a namespace whose Deployments are updated in stages.
	stageMode = "stage"
	// rehearsalWait is how long a request waits for a rehearsal. It then uses the verdicts before another edit outdates them, and client-go's
	// ten retries last about a minute.
	rehearsalWait         = 3 * time.Second
	rehearsalPollInterval = 250 * time.Millisecond
)

var configMapResource = corev1.SchemeGroupVersion.WithResource("configmaps")

// newWebhookHandler serves one path for each mode of a namespace. The API server exempts callers by their identity, in the webhook's
// matchConditions, so that they also work while no replica answers.
func (c *controller) newWebhookHandler() http.Handler {
	router := http.NewServeMux()
	modes := map[string]func(api.ObjectDecision) *admissionv1.AdmissionResponse{"enforce": enforceDecision, "audit": reportDecision}
	if c.stages != nil {
		modes[stageMode] = enforceDecision
		router.Handle("POST /pods", serveAdmission(c.mutateObject))
	}
	for mode, respond := range modes {
		router.Handle("POST /"+mode, serveAdmission(func(ctx context.Context, request *admissionv1.AdmissionRequest) *admissionv1.AdmissionResponse {
			if request.Name == "" { // The deletion of a collection sends each object in a request without a name.
				request.Name = readOldMetadata(request).Name
			}
			logger := slog.With("operation", request.Operation, "resource", request.Resource.Resource, "namespace", request.Namespace,
				"name", request.Name, "user", request.UserInfo.Username)
			decision := decide(ctx, mode, logger, func(ctx context.Context) (api.ObjectDecision, error) {
				switch {
				case mode == stageMode && request.Resource.Resource == "deployments" && request.SubResource == "" && request.Operation == admissionv1.Update:
					return c.judgeStagedEdit(ctx, request)
				case request.Kind.Kind == manifest.ConfigMapKind || request.Kind.Kind == manifest.SecretKind:
					return c.judgeReferencedObject(ctx, request, mode == stageMode)
				}
				return c.judgeRequest(ctx, request, false)
			})
			response := respond(decision)
			if decision.Rehearsal != "" || !decision.Allowed {
				response.AuditAnnotations = map[string]string{"rehearsal": decision.Rehearsal, "refusal": decision.Reason}
			}
			return response
		}))
	}
	return router
}

func serveAdmission(answer func(context.Context, *admissionv1.AdmissionRequest) *admissionv1.AdmissionResponse) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var review admissionv1.AdmissionReview
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&review); err != nil || review.Request == nil {
			http.Error(w, "expected an AdmissionReview with a request", http.StatusBadRequest)
			return
		}
		review.Response = answer(r.Context(), review.Request)
		review.Request, review.Response.UID = nil, review.Request.UID
		writeJSON(w, http.StatusOK, review)
	})
}

func (c *controller) judgeStagedEdit(ctx context.Context, request *admissionv1.AdmissionRequest) (api.ObjectDecision, error) {
	var before, after appsv1.Deployment
	if err := cmp.Or(json.Unmarshal(request.OldObject.Raw, &before), json.Unmarshal(request.Object.Raw, &after)); err != nil {
		return api.ObjectDecision{}, err
	}
	return c.stages.AdmitEdit(ctx, &before, &after, isDryRun(request), func(isStaged bool) (api.ObjectDecision, error) {
		return c.judgeRequest(ctx, request, isStaged)
	})
}

// readOldMetadata returns the metadata of the object before the request.
func readOldMetadata(request *admissionv1.AdmissionRequest) metav1.ObjectMeta {
	var object metav1.PartialObjectMetadata
	_ = json.Unmarshal(request.OldObject.Raw, &object) // A creation has no old object.
	return object.ObjectMeta
}

func isDryRun(request *admissionv1.AdmissionRequest) bool {
	return request.DryRun != nil && *request.DryRun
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
// updateReaders holds further workloads that read the request's ConfigMap.
func (c *controller) judgeRequest(
	ctx context.Context, request *admissionv1.AdmissionRequest, isStaged bool, updateReaders ...string,
) (decision api.ObjectDecision, err error) {
	question := api.ObjectAdmissionRequest{
		OldObject: string(request.OldObject.Raw), NewObject: string(request.Object.Raw),
		User: request.UserInfo.Username, DryRun: isDryRun(request), IsStaged: isStaged,
	}
	switch {
	case request.SubResource == "scale":
		var oldErr error
		question.OldObject, oldErr = convertScale(request, request.OldObject.Raw)
		question.NewObject, err = convertScale(request, request.Object.Raw)
		err = cmp.Or(oldErr, err)
	case request.Resource.Resource == configMapResource.Resource:
		question.Readers, err = c.workloads.listReaders(ctx, request.Namespace, manifest.PodReference{Kind: manifest.ConfigMapKind, Name: request.Name})
		if question.Readers = append(question.Readers, updateReaders...); err == nil && len(question.Readers) == 0 {
			return api.ObjectDecision{Allowed: true}, nil
		}
	}
	before, oldErr := manifest.ParseObject(question.OldObject)
	after, newErr := manifest.ParseObject(question.NewObject)
	if err := cmp.Or(err, oldErr, newErr); err != nil || before == nil && after == nil {
		return decision, cmp.Or(err, fmt.Errorf("the request for %q has no object", request.Name))
	}
	edit := manifest.CompareObjects(before, after)
	if edit.IsEmpty() && isStaged {
		decision.Reason = "this edit changes only the spelling of the pod template, for which Kubernetes would replace all pods; apply it again, or together with a reviewed edit of the template"
		return decision, nil
	} else if edit.IsEmpty() {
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
	for deadline := time.Now().Add(rehearsalWait); ; time.Sleep(rehearsalPollInterval) {
		decision, err = c.gate.AdmitObject(ctx, question)
		if err != nil || decision.RetryAfterSeconds == 0 || time.Now().After(deadline) {
			return decision, err
		}
	}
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
