package client

import (
	"context"
	"net/http"
	"strconv"

	"github.com/kobaltline/twin/api"
)

// AdmitObject asks whether the gate admits an edit of a Kubernetes object. It never waits for a rehearsal.
func (c *Client) AdmitObject(ctx context.Context, request api.ObjectAdmissionRequest) (api.ObjectDecision, error) {
	return Call[api.ObjectDecision](ctx, c, http.MethodPost, "/v1/kubernetes/admissions", request)
}

// AdmitStep asks whether the gate admits a step of a progressive-delivery controller.
func (c *Client) AdmitStep(ctx context.Context, request api.StepRequest) (api.ObjectDecision, error) {
	return Call[api.ObjectDecision](ctx, c, http.MethodPost, "/v1/kubernetes/steps", request)
}

// AbortWorkloadRollout ends a rollout that an admission has started, unless it has ended. isUnstored says that the cluster never had its template.
func (c *Client) AbortWorkloadRollout(ctx context.Context, id string, isUnstored bool) error {
	_, err := Call[struct{}](ctx, c, http.MethodPost, "/v1/kubernetes/rollouts/"+EscapeSegment(id)+"/abort?unstored="+strconv.FormatBool(isUnstored), nil)
	return err
}
