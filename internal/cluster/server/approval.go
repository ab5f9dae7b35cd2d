package server

import (
	"net/http"

	"github.com/kobaltline/twin/api"
)

func (l *leaderState) getAdmission(r *http.Request) (*api.Admission, error) {
	return l.admissions.GetAdmission(r.Context(), r.PathValue("id"))
}

func (l *leaderState) approveChange(r *http.Request) (api.ApprovalResult, error) {
	return l.admissions.ApproveRehearsal(r.Context(), newCall(r), r.PathValue("id"), func() (api.ApprovalRequest, error) { return decodeBody[api.ApprovalRequest](r) })
}

func (l *leaderState) listPendingApprovals(r *http.Request) (api.PendingApprovalList, error) {
	return l.admissions.ListPendingApprovals(r.Context(), r.URL.Query().Get("all") == "true")
}
