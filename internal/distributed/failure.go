package distributed

import (
	"context"
	"errors"
	"fmt"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/sim/timewarp"
)

// suspicionPeriod is how long new work avoids a peer after it failed.
const suspicionPeriod = 5 * time.Second

// ErrClosed reports that the local Node was closed or suspended.
var ErrClosed = errors.New("the peer node is closed")

// PeerError reports that a peer is unreachable or that its link failed.
type PeerError struct {
	Address string
	Cause   error
}

func (e *PeerError) Error() string { return fmt.Sprintf("peer %s: %v", e.Address, e.Cause) }

// RemoteError is a failure that a reachable peer reported.
type RemoteError struct {
	Address string
	Failure *twinv1.TaskFailure
}

func (e *RemoteError) Error() string {
	return fmt.Sprintf("worker %s: %s", e.Address, e.Failure.GetMessage())
}

// wrapLinkError attributes the failure of a link to its peer, unless the end of ctx or of the Node caused it.
func (n *Node) wrapLinkError(ctx context.Context, address string, err error) error {
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case n.linkScope.Load().Err() != nil:
		return context.Cause(n.linkScope.Load())
	case errors.Is(err, ErrClosed): // The Node has resumed since.
		return err
	default:
		return &PeerError{Address: address, Cause: err}
	}
}

func (n *Node) encodeFailure(err error) *twinv1.PeerFailure {
	failure := &twinv1.PeerFailure{Failure: &twinv1.TaskFailure{Kind: twinv1.FailureKind_FAILURE_KIND_RETRYABLE, Message: err.Error()}}
	peerError, isPeerError := errors.AsType[*PeerError](err)
	switch {
	case isPeerError:
		failure.UnreachableAddress = peerError.Address
	case errors.Is(err, timewarp.ErrInvalidCheckpoint):
		failure.IsCheckpointUnusable = true
	case errors.Is(err, ErrClosed):
	case n.config.ClassifyError != nil:
		failure.Failure = n.config.ClassifyError(err)
	default:
		failure.Failure.Kind = twinv1.FailureKind_FAILURE_KIND_PERMANENT
	}
	return failure
}

// decodeFailure returns the error that the peer at address reported.
func (n *Node) decodeFailure(address string, failure *twinv1.PeerFailure) error {
	remoteError := &RemoteError{Address: address, Failure: failure.GetFailure()}
	if failure.GetIsCheckpointUnusable() {
		return errors.Join(timewarp.ErrInvalidCheckpoint, remoteError)
	}
	if unreachable := failure.GetUnreachableAddress(); unreachable != "" && unreachable != n.config.Address {
		return &PeerError{Address: unreachable, Cause: remoteError}
	}
	return remoteError
}

// findFailedPeer returns the worker without which another attempt may succeed, or "".
func findFailedPeer(err error) string {
	if peerError, ok := errors.AsType[*PeerError](err); ok {
		return peerError.Address
	}
	if remote, ok := errors.AsType[*RemoteError](err); ok && remote.Failure.GetKind() == twinv1.FailureKind_FAILURE_KIND_RETRYABLE {
		return remote.Address
	}
	return ""
}

// IsSuspected reports whether the peer at address was unreachable recently.
func (n *Node) IsSuspected(address string) bool {
	_, exists := n.suspects.Load(address)
	return exists
}

// recordFailure suspects the peer that err names, if err is a *PeerError.
func (n *Node) recordFailure(err error) {
	if peerError, ok := errors.AsType[*PeerError](err); ok {
		now := time.Now()
		n.suspects.Store(peerError.Address, now)
		time.AfterFunc(suspicionPeriod, func() { n.suspects.CompareAndDelete(peerError.Address, now) })
	}
}
