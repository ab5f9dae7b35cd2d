package relay

import (
	"fmt"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestHostWithManyHaltsConnects(t *testing.T) {
	presence := &twinv1.HostPresence{Host: "own"}
	for index := range 3000 {
		presence.Halts = append(presence.Halts, fmt.Sprintf("%064d", index))
	}
	testsupport.RequireNoError(t, addConnection(New(Config{})).handleMessage(&twinv1.AgentMessage{Presence: presence}))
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
