package server

import (
	"net/http"

	"github.com/kobaltline/twin/api"
)

func (l *leaderState) admitObject(r *http.Request) (api.ObjectDecision, error) {
	return callCommand(r, l.admissions.AdmitObject)
}

func (l *leaderState) admitStep(r *http.Request) (api.ObjectDecision, error) {
	request, err := decodeBody[api.StepRequest](r)
	if err != nil {
		return api.ObjectDecision{}, err
	}
	return l.admissions.AdmitStep(r.Context(), request)
}

func (l *leaderState) abortWorkloadRollout(r *http.Request) (struct{}, error) {
	return struct{}{}, l.admissions.AbortWorkloadRollout(r.Context(), getRequestID(r), r.PathValue("id"), r.URL.Query().Get("unstored") == "true")
}
