package relay

import (
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestRelayIgnoresAHaltThatNoOperatorSent(t *testing.T) {
	r := New(Config{})
	presence := &twinv1.HostPresence{Host: "own", Halts: []string{"invented"}}
	testsupport.RequireNoError(t, addConnection(r).handleMessage(&twinv1.AgentMessage{Presence: presence}))
	changes, _ := r.presence.subscribe()
	forwarded := changes.popAll()
	knownbug.Expect(t, "halts-are-unsigned", len(forwarded) == 1 && len(forwarded[0].GetHalts()) == 1, "the relay forwards the agent's halt to the servers")
}
