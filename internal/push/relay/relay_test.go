package relay

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/api/twin/v1/twinv1connect"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/agentlink"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

// addConnection adds a connection whose certificate covers only the host "own".
func addConnection(r *Relay) *connection {
	c := &connection{relay: r, peer: pki.Peer{Role: pki.RoleAgent, Hosts: []string{"own"}}, outbox: agentlink.NewQueue[*twinv1.RelayMessage]()}
	r.connections[c] = true
	return c
}

func FuzzAgentSpeaksOnlyForItsHosts(f *testing.F) {
	for _, host := range []string{"own", "other"} {
		seed, _ := proto.Marshal(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: host}, Request: &twinv1.PermitRequest{Host: "other"}})
		f.Add(seed, []byte("\x12\x07\x0a\x05other"))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := New(Config{})
		c := addConnection(r)
		for _, data := range [][]byte{first, second} {
			if message := new(twinv1.AgentMessage); proto.Unmarshal(data, message) != nil || c.handleMessage(message) != nil {
				break
			}
		}
		for host := range r.presence.hosts {
			if host != "own" {
				t.Errorf("host %q is present", host)
			}
		}
		for _, s := range r.requests.PopAll() {
			if request := s.queued.Load().request; request.GetHost() != "own" {
				t.Errorf("request %v is queued", request)
			}
		}
		if r.presence.removeStreams(c.streams); r.presence.countHosts() != 0 {
			t.Error("a host outlives its connection")
		}
	})
}

// permissiveServer permits rollout "a" to every host, after it has called onBatch.
type permissiveServer struct {
	twinv1connect.RelayServiceClient
	onBatch func()
}

func (s permissiveServer) GrantPermits(context.Context, *connect.Request[twinv1.GrantPermitsRequest]) (*connect.Response[twinv1.GrantPermitsResponse], error) {
	s.onBatch()
	return connect.NewResponse(&twinv1.GrantPermitsResponse{Replies: []*twinv1.PermitReply{{Permit: &twinv1.Permit{Stages: []*twinv1.PermitStage{{Rollout: "a"}}}}}}), nil
}

func TestRelayWithholdsAPermitThatAHaltOvertook(t *testing.T) {
	r := New(Config{})
	c := addConnection(r)
	if err := c.handleMessage(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own"}, Request: &twinv1.PermitRequest{}}); err != nil {
		t.Fatal(err)
	}
	server := permissiveServer{onBatch: func() { r.applyNotices(&twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "h", Rollout: "a"}}) }}
	if _, err := r.forwardBatch(t.Context(), server, []*pendingRequest{c.streams[0].queued.Load()}); err != nil {
		t.Fatal(err)
	}
	if sent := c.outbox.PopAll(); len(sent) != 2 || sent[0].GetNotice() == nil || sent[1].GetReply().GetPermit() != nil {
		t.Errorf("messages = %v; expected the halt, then an empty reply", sent)
	}
}

func TestHaltIsSentAtOnceAndItsResumeWithTheNextHeartbeat(t *testing.T) {
	for _, isSecondary := range []bool{false, true} {
		r := New(Config{})
		c := addConnection(r)
		testsupport.RequireNoError(t, c.handleMessage(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own"}, Secondary: isSecondary}))
		popReady := func() []*twinv1.RelayMessage {
			select {
			case <-c.outbox.Ready():
				return c.outbox.PopAll()
			default:
				return nil
			}
		}
		r.applyNotices(&twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "h"}})
		testsupport.AssertEqual(t, "message count after the halt", len(popReady()), 1)
		r.applyNotices(rollout.NewClearedNotice("h"))
		testsupport.AssertEqual(t, "message count after the resume", len(popReady()), 0)
		testsupport.RequireNoError(t, c.handleMessage(&twinv1.AgentMessage{}))
		if sent := popReady(); len(sent) != 1 || !sent[0].GetNotice().GetCleared() {
			t.Errorf("messages = %v; expected the resume as the answer to the heartbeat", sent)
		}
	}
}

func TestUnreadHeartbeatAnswersDoNotAccumulate(t *testing.T) {
	c := addConnection(New(Config{}))
	for range 1000 {
		testsupport.RequireNoError(t, c.handleMessage(&twinv1.AgentMessage{}))
	}
	testsupport.AssertEqual(t, "pending wakeups of the writer", len(c.outbox.Ready()), 1)
	if sent := c.outbox.PopAll(); len(sent) != 1 || proto.Size(sent[0]) != 0 {
		t.Errorf("messages = %v; expected one empty answer", sent)
	}
}
