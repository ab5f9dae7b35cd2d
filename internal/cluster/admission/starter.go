package admission

import (
	"context"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/cluster/replica"
	"github.com/kobaltline/twin/internal/cluster/rollouts"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// checkCredential refuses a result of access.Rules.ResolveCaller whose token was revoked, or whom the policy has demoted.
func checkCredential(view *ledger.View, starter access.Caller) error {
	if view.IsTokenWithdrawn(starter.Credential.TokenID) {
		return api.Errorf(api.CodeForbidden, "the token with which %q requested this start was revoked", starter.Name)
	}
	if starter.Credential.Issuer != "" && !starter.Role.Includes(api.RoleProposer) {
		return api.Errorf(api.CodeForbidden, "the policy no longer gives %q the role proposer", starter.Name)
	}
	return nil
}

// RefuseUnauthorizedStarts ends the queued starts that checkCredential would refuse at their turn, so that they block no other start.
func RefuseUnauthorizedStarts(ctx context.Context, store *replica.Replica, service *rollouts.Service) error {
	reasons := map[string]string{}
	err := service.ReadDocuments(ctx, func(reader *document.Reader) error {
		for _, record := range reader.Mirror.State.ListRollouts() {
			if record.Status != plan.StatusQueued || !record.WaitsForLocks {
				continue
			}
			policy, err := store.ReadPolicy(reader.View)
			if err != nil {
				return err
			}
			if starter := records.DecodeDetails(record).Starter; starter != nil {
				if refusal := checkCredential(reader.View, access.Rules{Access: policy.Access}.ResolveCaller(access.Caller(*starter))); refusal != nil {
					reasons[record.ID] = refusal.Error()
				}
			}
		}
		return nil
	})
	if err != nil || len(reasons) == 0 {
		return err
	}
	return service.CommitDecision(ctx, "", func(_ *ledger.View, mirror *records.Mirror, decision *plan.Decision) error {
		for _, record := range mirror.State.ListRollouts() {
			if reason, found := reasons[record.ID]; found {
				decision.RefuseStart(record.ID, reason)
			}
		}
		return nil
	})
}
