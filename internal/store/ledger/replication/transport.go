package replication

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// PathPrefix is the URL prefix of Node.Handler.
const PathPrefix = "/peer/ledger/"

const (
	messagesPath = PathPrefix + "v1/messages"
	statePath    = PathPrefix + "v1/state"
	statusPath   = PathPrefix + "v1/status"
	// senderHeader holds the sender's own element of Config.Peers. Older releases omit it.
	senderHeader = "Twin-Sender"

	outboxLength = 1024
	// maxRequestBytes admits the largest message: a log suffix that holds the uncommitted entries
	// of several leaders.
	maxRequestBytes = 256 << 20
	// A request with messages times out after sendTimeout, plus the same again for each MiB, without progress.
	sendTimeout = 2 * time.Second
	// progressInterval is the period at which the receiver of a slow request confirms that it still receives data.
	progressInterval = 500 * time.Millisecond
	sendRetryDelay   = 20 * time.Millisecond
	statusTimeout    = time.Second
	// transferIdleTimeout ends a state transfer that makes no progress.
	transferIdleTimeout = 10 * time.Second
	transferRetryDelay  = 500 * time.Millisecond
)

// Handler serves the other replicas under PathPrefix. The caller authenticates them.
func (n *Node) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+messagesPath, n.serveMessages)
	mux.HandleFunc("GET "+statePath, n.serveState)
	mux.HandleFunc("GET "+statusPath, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(n.getReportedStatus()) // The peer reports a failed response.
	})
	return mux
}

// callPeer returns the body of a successful response; the caller closes it.
func (n *Node) callPeer(ctx context.Context, method string, peer int, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+n.config.Peers[peer]+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set(senderHeader, n.config.Peers[n.config.Index])
	response, err := n.config.Client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		detail, _ := io.ReadAll(io.LimitReader(response.Body, 512))
		return nil, fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(detail))
	}
	return response.Body, nil
}

// sendMessages posts the outbox of peer in length-prefixed batches, one request at a time.
func (n *Node) sendMessages(peer int) {
	outbox, reachable := n.outboxes[peer], true
	for {
		var batch []byte
		select {
		case <-n.Done():
			return
		case data := <-outbox:
			batch = protowire.AppendBytes(nil, data)
		}
		for len(outbox) > 0 && len(batch) < defaultBatchBytes {
			batch = protowire.AppendBytes(batch, <-outbox)
		}
		err := n.postBatch(peer, batch)
		if err != nil && n.Err() == nil {
			if reachable {
				n.config.Logger.Warn("ledger peer is unreachable", "peer", n.config.Peers[peer], "error", err)
			}
			for len(outbox) > 0 {
				<-outbox
			}
			n.enqueueEvent(n.lifetime, func(loop *eventLoop) error { loop.replica.reportUnreachable(peer); return nil })
			n.sleep(sendRetryDelay)
		}
		reachable = err == nil
	}
}

func (n *Node) postBatch(peer int, batch []byte) error {
	ctx, cancel := context.WithCancelCause(n.lifetime)
	defer cancel(nil)
	timeout := sendTimeout * time.Duration(1+len(batch)>>20)
	idleTimer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer idleTimer.Stop()
	// The sender cannot measure progress itself, because socket buffers hold a whole batch.
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		idleTimer.Reset(timeout)
		return nil
	}})
	body, err := n.callPeer(ctx, http.MethodPost, peer, messagesPath, batch)
	if err != nil {
		return err
	}
	return body.Close()
}

func (n *Node) serveMessages(writer http.ResponseWriter, request *http.Request) {
	reportedAt := time.Now()
	reportProgress := progressFunc(func() {
		if time.Since(reportedAt) < progressInterval {
			return
		}
		reportedAt = time.Now()
		writer.WriteHeader(http.StatusProcessing)
		n.enqueueEvent(request.Context(), func(loop *eventLoop) error { loop.replica.postponeFetchTimeout(); return nil })
	})
	batch, err := io.ReadAll(io.TeeReader(http.MaxBytesReader(writer, request.Body, maxRequestBytes), reportProgress))
	var messages []message
	if err == nil {
		messages, err = decodeBatch(batch, n.config.Index, len(n.config.Peers))
	}
	if len(messages) > 0 {
		err = n.checkSender(request.Header.Get(senderHeader), int(messages[0].From))
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	} else if !n.enqueueEvent(request.Context(), func(loop *eventLoop) error { return loop.handleMessages(messages) }) {
		http.Error(writer, errClosed.Error(), http.StatusServiceUnavailable)
	}
}

// checkSender refuses a known peer that claims another's index. Its boot ID would send that replica into the barrier.
func (n *Node) checkSender(address string, claimedIndex int) error {
	if index := slices.Index(n.config.Peers, address); index >= 0 && index != claimedIndex && index != n.config.Index {
		return fmt.Errorf("%s is replica %d, but sends as replica %d: all servers must list their peers in the same order", address, index+1, claimedIndex+1)
	}
	return nil
}

// postponeFetchTimeout is called while a message is arriving slowly. It may be the answer to the barrier's fetch.
func (r *replica) postponeFetchTimeout() {
	if r.barrier != nil {
		r.barrier.fetchTick = r.tickCount
	}
}

func decodeBatch(batch []byte, index, replicaCount int) ([]message, error) {
	var messages []message
	for len(batch) > 0 {
		data, length := protowire.ConsumeBytes(batch)
		if length < 0 {
			return nil, fmt.Errorf("decode message length: %w", protowire.ParseError(length))
		}
		m, err := decodeMessage(data)
		if err != nil {
			return nil, err
		}
		if int(m.To) != index || int(m.ReplicaCount) != replicaCount {
			return nil, fmt.Errorf("message for replica %d of %d reached replica %d of %d: all servers must list their peers in the same order",
				m.To+1, m.ReplicaCount, index+1, replicaCount)
		}
		messages, batch = append(messages, m), batch[length:]
	}
	return messages, nil
}

// progressFunc is an io.Writer that is called for each write and discards the data.
type progressFunc func()

func (f progressFunc) Write(data []byte) (int, error) {
	f()
	return len(data), nil
}

func (n *Node) serveState(writer http.ResponseWriter, _ *http.Request) {
	// Without deadline support in writer, a dead receiver is detected by TCP instead.
	setDeadline := func(deadline time.Time) { _ = http.NewResponseController(writer).SetWriteDeadline(deadline) }
	defer setDeadline(time.Time{})
	extendDeadline := progressFunc(func() { setDeadline(time.Now().Add(transferIdleTimeout)) })
	if err := n.store.WriteState(io.MultiWriter(extendDeadline, writer)); err != nil {
		n.config.Logger.Warn("sending ledger state failed", "error", err)
	}
}

func (n *Node) downloadState(donor int) (*storage.StagedState, error) {
	ctx, cancel := context.WithCancel(n.lifetime)
	defer cancel()
	idleTimer := time.AfterFunc(transferIdleTimeout, cancel)
	defer idleTimer.Stop()
	body, err := n.callPeer(ctx, http.MethodGet, donor, statePath, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return n.store.StageState(io.TeeReader(body, progressFunc(func() { idleTimer.Reset(transferIdleTimeout) })))
}

// SetPendingRecovery describes recovery work of this server outside the ledger; "" means none.
// It affects only what ListReplicas reports.
func (n *Node) SetPendingRecovery(description string) { n.pendingRecovery.Store(description) }

func (n *Node) getReportedStatus() Status {
	status := n.GetStatus()
	if pending, _ := n.pendingRecovery.Load().(string); pending != "" && status.WaitingFor == "" {
		status.WaitingFor = pending
		if !status.IsLeader() {
			status.State = StateRecovering
		}
	}
	return status
}

// ListReplicas returns the status of every replica, in the order of Config.Peers.
func (n *Node) ListReplicas(ctx context.Context) []Status {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := make([]Status, len(n.config.Peers))
	var group sync.WaitGroup
	for peer := range statuses {
		group.Go(func() { statuses[peer] = n.requestStatus(ctx, peer) })
	}
	group.Wait()
	return statuses
}

func (n *Node) requestStatus(ctx context.Context, peer int) (status Status) {
	if peer == n.config.Index {
		return n.getReportedStatus()
	}
	body, err := n.callPeer(ctx, http.MethodGet, peer, statusPath, nil)
	if err == nil {
		defer body.Close()
		err = json.NewDecoder(io.LimitReader(body, 64<<10)).Decode(&status)
	}
	if err != nil {
		return Status{Address: n.config.Peers[peer], State: StateUnreachable}
	}
	return status
}
