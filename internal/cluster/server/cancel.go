package server

import (
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func (l *leaderState) cancelRehearsal(r *http.Request) (rehearsalDocument, error) {
	document, err := l.describeRehearsal(r.Context(), r.PathValue("id"))
	if err == nil {
		err = checkMayCancel(getCaller(r), document.Submitter)
	}
	if err != nil || document.Status.IsFinal() {
		return document, err
	}
	if err := l.recordCancellation(r, document.ID); err != nil {
		return document, err
	}
	return l.describeRehearsal(r.Context(), document.ID)
}

func (l *leaderState) cancelRehearsals(r *http.Request) (list api.RehearsalList, err error) {
	request, err := decodeBody[api.CancelRequest](r)
	if err != nil {
		return list, err
	}
	if request.Submitter == "" {
		return list, api.Errorf(api.CodeInvalidInput, "submitter must not be empty")
	}
	if err := checkMayCancel(getCaller(r), request.Submitter); err != nil {
		return list, err
	}
	var targets []string
	err = l.readLedger(r.Context(), func(view *ledger.View) error {
		for _, record := range view.ListUnfinishedRehearsals() {
			if record.Submitter == request.Submitter {
				targets = append(targets, record.ID)
			}
		}
		return nil
	})
	if err == nil {
		err = l.callLedger(r.Context(), func(ctx context.Context) (err error) {
			targets, err = l.ledger.SaveTargets(ctx, getRequestID(r), targets)
			return err
		})
	}
	if err != nil {
		return list, err
	}
	var group errgroup.Group
	for _, id := range targets {
		group.Go(func() error { return l.recordCancellation(r, id) })
	}
	if err := group.Wait(); err != nil {
		return list, err
	}
	return l.summarizeRehearsals(r.Context(), func(view *ledger.View) (canceled []ledger.Rehearsal) {
		for _, id := range slices.Backward(targets) {
			record, _ := view.GetRehearsal(id)
			canceled = append(canceled, record)
		}
		return canceled
	})
}

func checkMayCancel(caller ledger.Token, submitter string) error {
	if caller.Name == submitter || api.Role(caller.Role).Includes(api.RoleOperator) {
		return nil
	}
	return api.Errorf(api.CodeForbidden, "%q may not cancel the rehearsals of %.200q: that needs the role operator", caller.Name, submitter)
}

// recordCancellation returns once the rehearsal's queue capacity is free again.
func (l *leaderState) recordCancellation(r *http.Request, id string) error {
	cause := api.Errorf(api.CodeCanceled, "the rehearsal was canceled by %q", getCaller(r).Name)
	return l.callLedger(r.Context(), func(ctx context.Context) error { return l.abortRehearsal(ctx, id, cause) })
}
