package relay

import (
	"fmt"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestHeartbeatIsAnsweredWhileThePresenceTableIsLocked(t *testing.T) {
	r := New(Config{})
	c := addConnection(r)
	unlock := r.presence.lockUpdated()
	for _, message := range []*twinv1.AgentMessage{{Presence: &twinv1.HostPresence{Host: "own", Instance: "a"}, Request: &twinv1.PermitRequest{}}, {}} {
		testsupport.RequireNoError(t, c.handleMessage(message))
	}
	unlock()
	testsupport.AssertEqual(t, "answers", len(takeSent(c)), 1)
	testsupport.AssertEqual(t, "hosts", r.presence.countHosts(), 1)
}

func TestSlowServerGetsOnlyThePresencesThatItNeeds(t *testing.T) {
	r := New(Config{})
	changes, _ := r.presence.subscribe()
	first, second := &stream{host: "own"}, &stream{host: "own"}
	for version := range uint64(100) {
		r.presence.updateStream(first, &twinv1.HostPresence{Version: version})
	}
	r.presence.updateStream(first, &twinv1.HostPresence{Version: 100, Reports: make([]*twinv1.HealthReport, rollout.MaxHealthReportCount)})
	r.presence.removeStreams([]*stream{first})
	r.presence.updateStream(second, &twinv1.HostPresence{Version: 101})
	r.presence.updateStream(second, &twinv1.HostPresence{Version: 102})
	var sent []string
	for _, presence := range changes.popAll() {
		sent = append(sent, fmt.Sprint(presence.GetVersion(), presence.GetDisconnected()))
	}
	testsupport.AssertEqual(t, "versions and disconnections", sent, []string{"99 false", "100 false", "0 true", "102 false"})
}
