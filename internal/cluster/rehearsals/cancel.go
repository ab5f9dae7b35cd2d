package rehearsals

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// CancelRehearsal returns a rehearsal that has already ended unchanged.
func (s *Service) CancelRehearsal(ctx context.Context, id string) (rehearsalrecord.Document, error) {
	document, err := s.DescribeRehearsal(ctx, id)
	if err == nil {
		err = checkMayCancel(access.GetToken(ctx), document.Submitter)
	}
	if err != nil || document.Status.IsFinal() {
		return document, err
	}
	if err := s.recordCancellation(ctx, document.ID); err != nil {
		return document, err
	}
	return s.DescribeRehearsal(ctx, document.ID)
}

// CancelRehearsals cancels those of one submitter that were unfinished at the first attempt of requestID.
func (s *Service) CancelRehearsals(ctx context.Context, requestID string, request api.CancelRequest) (list api.RehearsalList, err error) {
	if request.Submitter == "" {
		return list, api.Errorf(api.CodeInvalidInput, "submitter must not be empty")
	}
	if err := checkMayCancel(access.GetToken(ctx), request.Submitter); err != nil {
		return list, err
	}
	var targets []string
	err = s.ledger.ReadWithTimeout(ctx, func(view *ledger.View) error {
		for _, record := range view.ListUnfinishedRehearsals() {
			if record.Submitter == request.Submitter {
				targets = append(targets, record.ID)
			}
		}
		return nil
	})
	if err == nil {
		err = s.ledger.CallWithTimeout(ctx, func(ctx context.Context) (err error) {
			targets, err = s.ledger.SaveTargets(ctx, requestID, targets)
			return err
		})
	}
	if err != nil {
		return list, err
	}
	var group errgroup.Group
	for _, id := range targets {
		group.Go(func() error { return s.recordCancellation(ctx, id) })
	}
	if err := group.Wait(); err != nil {
		return list, err
	}
	return s.SummarizeRehearsals(ctx, func(view *ledger.View) (canceled []ledger.Rehearsal) {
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
func (s *Service) recordCancellation(ctx context.Context, id string) error {
	cause := api.Errorf(api.CodeCanceled, "the rehearsal was canceled by %q", access.GetToken(ctx).Name)
	return s.ledger.CallWithTimeout(ctx, func(ctx context.Context) error { return s.dispatcher.AbortRehearsal(ctx, id, cause) })
}
