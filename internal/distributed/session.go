package distributed

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/rpc/link"
)

const priorityCheckInterval = 100 * time.Millisecond

var errPriorityRaised = errors.New("the run's priority was raised")

// session is a coordinator's link to a peer that hosts shards. It outlives attempts, so a recovery needs no handshakes
// of the coordinator, and no peer loads the model again.
type session struct {
	node    *Node
	address string
	conn    *link.Conn
	// reports is closed when the link has ended.
	reports chan *twinv1.AttemptReport
	// hasAnswered is set by every frame, and cleared by a probe.
	hasAnswered atomic.Bool
}

func (s *session) sendCommand(command *twinv1.RunCommand) { s.node.sendMessage(s.conn, command) }

func (s *session) receiveReport(ctx context.Context) (*twinv1.AttemptReport, error) {
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case report, isOpen := <-s.reports:
		if !isOpen {
			return nil, s.node.wrapLinkError(ctx, s.address, context.Cause(s.conn.Context()))
		}
		return report, nil
	}
}

// readReports also charges the peer's CPU time to account.
func (s *session) readReports(account *cpumeter.Account) {
	defer close(s.reports)
	var chargedTime time.Duration
	for {
		report := &twinv1.AttemptReport{}
		if s.conn.ReceiveMessage(report) != nil {
			return
		}
		s.hasAnswered.Store(true)
		if proto.Size(report) == 0 { // a heartbeat
			continue
		}
		reportedTime := max(time.Duration(report.GetCpuNanoseconds()), chargedTime)
		account.AddTime(reportedTime - chargedTime)
		chargedTime = reportedTime
		select {
		case s.reports <- report:
		case <-s.conn.Context().Done():
		}
	}
}

// acquireWorkers leaves a session with exactly the peers among addresses. It excludes all unreachable peers at once.
func (r *run) acquireWorkers(ctx context.Context, addresses []string) error {
	if r.config.GetPriority != nil {
		r.config.Settings.Priority = r.config.GetPriority()
	}
	for address := range r.sessions {
		if !slices.Contains(addresses, address) {
			r.closeSession(address)
		}
	}
	missing := slices.DeleteFunc(slices.Clone(addresses[1:]), func(address string) bool { return r.sessions[address] != nil })
	if r.config.Settings.IsExclusive && (len(missing) > 0 || r.releaseSlot == nil) {
		waitContext, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		go r.watchPriority(waitContext, cancel, r.config.Settings.Priority)
		if err := r.acquireExclusively(waitContext, addresses); !errors.Is(err, errPriorityRaised) {
			return err
		}
		r.releaseWorkers()
		return r.acquireWorkers(ctx, addresses)
	}
	opened, errs := make([]*session, len(missing)), make([]error, len(missing))
	var dials sync.WaitGroup
	for index, address := range missing {
		// The coordinator's own work for the handshakes grows with their count.
		dials.Go(func() {
			opened[index], errs[index] = r.openSession(ctx, address, linkTimeout+time.Duration(len(missing))*20*time.Millisecond)
		})
	}
	dials.Wait()
	for index, address := range missing {
		if errs[index] == nil {
			r.sessions[address] = opened[index]
		}
		r.excludeFailedPeer(errs[index])
	}
	return errors.Join(errs...)
}

// watchPriority cancels ctx with errPriorityRaised once the run is more urgent than priority.
func (r *run) watchPriority(ctx context.Context, cancel context.CancelCauseFunc, priority int) {
	for r.config.GetPriority != nil && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(priorityCheckInterval):
			if r.config.GetPriority() < priority {
				cancel(errPriorityRaised)
			}
		}
	}
}

// acquireExclusively waits for the exclusive slot of each worker. Every run takes them in address order, and first
// releases those that it holds, so no two runs wait for each other.
func (r *run) acquireExclusively(ctx context.Context, addresses []string) error {
	r.releaseWorkers()
	for _, address := range slices.Sorted(slices.Values(addresses)) {
		if address == r.node.config.Address {
			release, err := r.node.exclusiveSlot.acquire(ctx, r.config.Settings.Priority)
			if err != nil {
				return err
			}
			r.releaseSlot = release
			continue
		}
		opened, err := r.openSession(ctx, address, linkTimeout)
		if err != nil {
			return err
		}
		r.sessions[address] = opened
		if _, err := opened.receiveReport(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) openSession(ctx context.Context, address string, handshakeTimeout time.Duration) (*session, error) {
	settings, err := json.Marshal(r.config.Settings)
	if err != nil {
		return nil, err
	}
	conn, err := r.node.dialPeer(ctx, address, handshakeTimeout)
	if err != nil {
		return nil, r.node.wrapLinkError(ctx, address, err)
	}
	description := &twinv1.HostedRun{RunId: r.local.id, ModelDescription: r.config.ModelDescription, SettingsJson: settings}
	r.node.sendMessage(conn, &twinv1.PeerHello{Purpose: &twinv1.PeerHello_HostRun{HostRun: description}})
	opened := &session{node: r.node, address: address, conn: conn, reports: make(chan *twinv1.AttemptReport)}
	go opened.readReports(r.config.Account)
	return opened, nil
}

func (r *run) closeSession(address string) {
	r.sessions[address].conn.FlushAndClose()
	delete(r.sessions, address)
}

func (r *run) releaseWorkers() {
	for address := range r.sessions {
		r.closeSession(address)
	}
	if r.releaseSlot != nil {
		r.releaseSlot()
		r.releaseSlot = nil
	}
}
