package admission

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/rehearsalrecord"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// errReversed ends the search for a review that admits an edit, or a controller that applies it again would get one rollout for each.
var errReversed = errors.New("its pods were reversed")

// findWorkloadRollout returns the ID of the open rollout of a review in service, or else of its next one.
func (s *Service) findWorkloadRollout(rehearsalID, service string) (id string, isOpen bool, err error) {
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		for attempt := 0; ; attempt++ {
			id = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendln(nil, "workload", rehearsalID, service, attempt)))[:rehearsalrecord.IDLength]
			record, err := records.ReadRollout(view, id)
			switch {
			case errors.Is(err, ledger.ErrNotFound):
				return nil
			case err != nil:
				return err
			case record.IsReversed:
				return fmt.Errorf("%w in rollout %s: %s. Correct the edit, or run `twin review` again to repeat it", errReversed, id, record.Reason)
			case record.Status.IsOpen():
				isOpen = true
				return nil
			}
		}
	})
	return id, isOpen, err
}

// prepareWorkloadRollout makes the checked start that of a rollout in service alone. It returns nil if the recording lacks service.
// The start has no ID if an earlier attempt of the same edit has queued it.
func (c *checkedReview) prepareWorkloadRollout(ctx context.Context, service string, caller ledger.Token) (*api.WorkloadRollout, error) {
	if !slices.Contains(c.listServices(), service) {
		return nil, nil
	}
	id, isOpen, err := c.findWorkloadRollout(c.review.ID, service)
	if err == nil && !isOpen {
		c.queued.ID, c.queued.Actor, c.details.IsProposer, c.details.Workload = id, caller.Name, caller.Role != ledger.RoleOperator, service
		err = c.passGate(ctx)
	}
	started := &api.WorkloadRollout{ID: id, Service: service, Values: map[string]string{}}
	return started, cmp.Or(err, c.push.ReadLocal(func(_ *ledger.View, mirror *records.Mirror) error {
		committed := mirror.State.GetService(service)
		values := committed.Committed.SelectConfig(revision.Scope{}).ListValues()
		for _, path := range committed.Committed.Paths.ListRoots() {
			isSecret := func(leaf revision.Leaf) bool {
				return path.Contains(leaf.Path) && c.pinned.Config.IsSecret(string(leaf.Path))
			}
			if !committed.Secrets.Overlaps(path) && !slices.ContainsFunc(values, isSecret) {
				started.Values[string(path)] = values.FormatJSON(path)
			}
		}
		return nil
	}))
}

// selectWorkload follows resolveStart. It leaves a workload's rollout one service, and one key that stands for the pod template.
// Kubernetes owns the change's own keys, and edits them without rollouts too, so the committed config must not have them.
func (a *startAttempt) selectWorkload(ctx context.Context) error {
	service := a.details.Workload
	if service == "" {
		return nil
	}
	edit := plan.Edit{Path: api.WorkloadRolloutKey, Value: strconv.Quote(a.queued.ID)}
	a.targets, a.queued.Layout = []plan.Target{{Service: service, Edits: []plan.Edit{edit}, Paths: revision.Paths{edit.Path}}}, plan.Layout{}
	a.edits = slices.DeleteFunc(slices.Clone(a.edits), func(edit mix.KeyEdit) bool { return edit.Service != service })
	a.queued.AcceptedServices = nil
	topology, err := a.catalog.GetTopology(ctx, a.details.Snapshot)
	if err != nil {
		return err
	}
	return a.defineDetails(topology)
}

// AbortWorkloadRollout lets a controller end a rollout that it has started, whose workload has got another template. It is idempotent by requestID.
func (s *Service) AbortWorkloadRollout(ctx context.Context, requestID, id string) error {
	return s.rollouts.CommitDecision(ctx, requestID, func(_ *ledger.View, mirror *records.Mirror, decision *plan.Decision) error {
		record, _ := mirror.State.GetRollout(id)
		switch {
		case record == nil:
			return nil
		case records.DecodeDetails(record).Workload == "" || record.Actor != access.GetToken(ctx).Name:
			return api.Errorf(api.CodeForbidden, "no admission of %s has started rollout %s", access.GetToken(ctx).Name, record.ID)
		}
		return decision.AbortRollout(record.ID, record.Actor)
	})
}
