package relay

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

// recordingLink keeps the messages that a relay sends to an agent.
type recordingLink struct{ queued, sent []*twinv1.RelayMessage }

func (l *recordingLink) QueueMessage(message proto.Message) {
	l.queued = append(l.queued, proto.Clone(message).(*twinv1.RelayMessage))
}

func (l *recordingLink) Flush() { l.sent, l.queued = append(l.sent, l.queued...), nil }

func (l *recordingLink) SendMessage(message proto.Message) {
	l.QueueMessage(message)
	l.Flush()
}

func takeSent(c *connection) (sent []*twinv1.RelayMessage) {
	l := c.conn.(*recordingLink)
	sent, l.sent = l.sent, nil
	return sent
}

// addConnection adds a connection whose certificate covers only the host "own".
func addConnection(r *Relay) *connection {
	c := &connection{relay: r, peer: pki.Peer{Role: pki.RoleAgent, Hosts: []string{"own"}}, conn: &recordingLink{}}
	r.connections[c] = true
	return c
}

func TestAgentNamesOnlyTheServicesOfItsCertificate(t *testing.T) {
	for service, isAdmitted := range map[string]bool{"web": true, "": true, "api": false} {
		c := addConnection(New(Config{}))
		c.peer.Services = []string{"web"}
		if err := c.handleMessage(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own", Instance: "a", Service: service}}); (err == nil) != isAdmitted {
			t.Errorf("service %q: error %v; expected admission: %t", service, err, isAdmitted)
		}
	}
}

func TestAgentWithoutAnInstanceIsRefusedWithTheRemedy(t *testing.T) {
	err := addConnection(New(Config{})).handleMessage(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own"}})
	if err == nil || !strings.Contains(err.Error(), "restart it with this release") {
		t.Errorf("error = %v; expected a refusal that names the remedy", err)
	}
}

func TestAgentCannotStateItsCertificateScope(t *testing.T) {
	c, request := addConnection(New(Config{})), &twinv1.PermitRequest{CertificateScope: twinv1.CertificateScope_CERTIFICATE_SCOPE_SERVICE}
	testsupport.RequireNoError(t, c.handleMessage(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own", Instance: "a", Service: "api"}, Request: request}))
	testsupport.AssertEqual(t, "scope", c.streams[0].queued.Load().request.GetCertificateScope(), twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST)
}

func FuzzAgentSpeaksOnlyForItsHosts(f *testing.F) {
	for _, host := range []string{"own", "own/second", "other", "other/own"} {
		seed, _ := proto.Marshal(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: host, Instance: "a"}, Request: &twinv1.PermitRequest{Host: "other"}})
		f.Add(seed, []byte("\x12\x07\x0a\x05other"))
	}
	isOwn := func(host string) bool { return strings.HasPrefix(host+"/", "own/") }
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := New(Config{})
		c := addConnection(r)
		changes, _ := r.presence.subscribe()
		for _, data := range [][]byte{first, second} {
			if message := new(twinv1.AgentMessage); proto.Unmarshal(data, message) != nil || c.handleMessage(message) != nil {
				break
			}
		}
		for _, presence := range changes.popAll() {
			if !isOwn(presence.GetHost()) {
				t.Errorf("host %q is present", presence.GetHost())
			}
		}
		for _, s := range r.requests.popAll() {
			if request := s.queued.Load().request; !isOwn(request.GetHost()) {
				t.Errorf("request %v is queued", request)
			}
		}
		r.presence.removeStreams(c.streams)
		testsupport.AssertEqual(t, "hosts after the connection's end", r.presence.countHosts(), 0)
	})
}

// permissiveServer permits rollout "a" to every host, after it has called onBatch.
type permissiveServer struct{ onBatch func() }

func (s permissiveServer) CallMessage(_ context.Context, _, response proto.Message) error {
	s.onBatch()
	permit := &twinv1.Permit{Stages: []*twinv1.PermitStage{{Rollout: "a"}}}
	proto.Merge(response, &twinv1.GrantPermitsResponse{Replies: []*twinv1.PermitReply{{Permit: permit}}})
	return nil
}

func TestRelayWithholdsAPermitThatAHaltOvertook(t *testing.T) {
	r := New(Config{})
	c := addConnection(r)
	testsupport.RequireNoError(t, c.handleMessage(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own", Instance: "a"}, Request: &twinv1.PermitRequest{}}))
	server := permissiveServer{onBatch: func() { r.applyNotice(&twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "h", Rollout: "a"}}) }}
	if err := r.forwardBatch(t.Context(), server, []*pendingRequest{c.streams[0].queued.Load()}); err != nil {
		t.Fatal(err)
	}
	if sent := takeSent(c); len(sent) != 2 || sent[0].GetNotice() == nil || sent[1].GetReply().GetPermit() != nil {
		t.Errorf("messages = %v; expected the halt, then an empty reply", sent)
	}
}

func TestHaltIsSentAtOnceAndItsResumeWithTheNextHeartbeat(t *testing.T) {
	for _, isSecondary := range []bool{false, true} {
		r := New(Config{})
		c := addConnection(r)
		testsupport.RequireNoError(t, c.handleMessage(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own", Instance: "a"}, Secondary: isSecondary}))
		r.applyNotice(&twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "h"}})
		testsupport.AssertEqual(t, "message count after the halt", len(takeSent(c)), 1)
		r.applyNotice(rollout.NewClearedNotice("h"))
		testsupport.AssertEqual(t, "message count after the resume", len(takeSent(c)), 0)
		testsupport.RequireNoError(t, c.handleMessage(&twinv1.AgentMessage{}))
		if sent := takeSent(c); len(sent) != 2 || !sent[0].GetNotice().GetCleared() {
			t.Errorf("messages = %v; expected the resume with the answer to the heartbeat", sent)
		}
	}
}

func TestUnreadHeartbeatAnswersDoNotAccumulate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := addConnection(New(Config{}))
		for range 1000 {
			testsupport.RequireNoError(t, c.handleMessage(&twinv1.AgentMessage{}))
		}
		if sent := takeSent(c); len(sent) != 1 || proto.Size(sent[0]) != 0 {
			t.Errorf("messages = %v; expected one empty answer", sent)
		}
	})
}

func TestCloneDisconnectsWithoutItsOriginal(t *testing.T) {
	r := New(Config{})
	original, clone := addConnection(r), addConnection(r)
	testsupport.RequireNoError(t, original.handleMessage(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own", Instance: "a"}}))
	testsupport.RequireNoError(t, clone.handleMessage(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own", Instance: "b"}}))
	changes, _ := r.presence.subscribe()
	testsupport.AssertEqual(t, "present agents", len(changes.popAll()), 2)
	r.presence.removeStreams(clone.streams)
	if left := changes.popAll(); len(left) != 1 || left[0].GetInstance() != "b" || !left[0].GetDisconnected() {
		t.Errorf("changes = %v; expected the departure of instance b", left)
	}
}
