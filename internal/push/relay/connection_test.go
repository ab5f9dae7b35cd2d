package relay

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestHostWithManyHaltsConnects(t *testing.T) {
	presence := &twinv1.HostPresence{Host: "own", Instance: "a"}
	for index := range 3000 {
		presence.Halts = append(presence.Halts, fmt.Sprintf("%064d", index))
	}
	c := addConnection(New(Config{}))
	testsupport.RequireNoError(t, c.handleMessage(&twinv1.AgentMessage{Presence: presence}))
	changes, _ := c.relay.presence.subscribe()
	testsupport.AssertEqual(t, "confirmed halts", len(changes.popAll()[0].GetHalts()), 3000)

	sentCount := 0
	for _, message := range batchPresences(slices.Repeat([]*twinv1.HostPresence{presence}, 600)) {
		if sentCount += len(message.GetHosts()); proto.Size(message) > pushlink.RelayConfig.MaxFrameBytes {
			t.Errorf("a message has %d bytes", proto.Size(message))
		}
	}
	testsupport.AssertEqual(t, "sent presences", sentCount, 600)
}

func TestRefusedCloneReachesNoServerWhileTheOriginalIsConnected(t *testing.T) {
	r := New(Config{})
	original, clone := addConnection(r), addConnection(r)
	testsupport.RequireNoError(t, original.handleMessage(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own", Instance: "a"}}))
	message := &twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own", Instance: "b", Duplicate: true}, Request: &twinv1.PermitRequest{}}
	testsupport.RequireNoError(t, clone.handleMessage(message))
	testsupport.AssertEqual(t, "requests beside the original", len(r.requests.popAll()), 0)
	r.presence.removeStreams(original.streams)
	testsupport.RequireNoError(t, clone.handleMessage(message))
	testsupport.AssertEqual(t, "requests without the original", len(r.requests.popAll()), 1)
}

func TestHostIsInvitedOnlyIfItConfirmsAnUnknownHalt(t *testing.T) {
	for id, expectedCount := range map[string]int{"held": 0, "cleared": 0, "unknown": 1} {
		r := New(Config{})
		c := addConnection(r)
		r.applyNotice(&twinv1.HaltNotice{Halt: &twinv1.Halt{Id: "held"}})
		r.applyNotice(rollout.NewClearedNotice("cleared"))
		testsupport.RequireNoError(t, c.handleMessage(&twinv1.AgentMessage{Presence: &twinv1.HostPresence{Host: "own", Instance: "a", Halts: []string{"held", id}}}))
		invitations := slices.DeleteFunc(takeSent(c), func(message *twinv1.RelayMessage) bool { return message.GetInvitation() == nil })
		testsupport.AssertEqual(t, "invitations after the confirmation of "+id, len(invitations), expectedCount)
	}
}
