package distributed

import (
	"context"
	"errors"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
)

// Delegate passes opaque work to Config.ServeDelegation of the worker at address, which may be this
// one, and adds the CPU time of an answered request to account.
func (n *Node) Delegate(ctx context.Context, address string, work []byte, account *cpumeter.Account) ([]byte, error) {
	if address == n.config.Address {
		return n.config.ServeDelegation(ctx, work, account)
	}
	response, err := n.callPeer(ctx, address, &twinv1.PeerRequest{Message: &twinv1.PeerRequest_DelegatedWork{DelegatedWork: work}})
	account.AddTime(time.Duration(response.GetCpuNanoseconds()))
	return response.GetDelegatedResult(), err
}

func (n *Node) serveDelegation(ctx context.Context, work []byte) (*twinv1.PeerResponse, error) {
	if n.config.ServeDelegation == nil {
		return nil, errors.ErrUnsupported
	}
	account := n.config.Meter.NewAccount()
	result, err := n.config.ServeDelegation(ctx, work, account)
	return &twinv1.PeerResponse{
		Message: &twinv1.PeerResponse_DelegatedResult{DelegatedResult: result}, CpuNanoseconds: int64(account.ReadTotal()),
	}, err
}
