package server

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/internal/store/ledger/replication"
)

func (l *leaderState) transferLeadership(r *http.Request) (api.LeadershipTransfer, error) {
	request, err := decodeBody[api.LeadershipTransfer](r)
	result := api.LeadershipTransfer{From: l.config.Address, To: l.config.Address}
	for _, address := range []string{request.From, request.To} {
		if err == nil && address != "" && !slices.Contains(l.config.Peers, address) {
			err = api.Errorf(api.CodeInvalidInput, "%.200q is not one of the servers %q", address, l.config.Peers)
		}
	}
	if err == nil && request.To != "" && request.From == request.To {
		err = api.Errorf(api.CodeInvalidInput, "from and to are both %s", request.To)
	}
	if err != nil || request.To == result.From || cmp.Or(request.From, result.From) != result.From {
		return result, err
	}
	followers := slices.DeleteFunc(l.ledger.ListReplicas(r.Context()), func(replica ledger.ReplicaStatus) bool {
		return replica.State != replication.StateFollower || cmp.Or(request.To, replica.Address) != replica.Address
	})
	if len(followers) == 0 {
		return result, api.Errorf(api.CodeConflict, "%s is a follower that could lead; `twin status` shows the servers",
			strings.TrimSpace("no server "+request.To))
	}
	result.To = slices.MaxFunc(followers, func(a, b ledger.ReplicaStatus) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) }).Address
	l.logger.Info("transferring the leadership", "successor", result.To, "caller", getCaller(r).Name)
	return result, l.ledger.CallWithTimeout(r.Context(), func(ctx context.Context) error { return l.ledger.TransferLeadership(ctx, result.To) })
}
