package supervisor

import (
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

func TestServerIgnoresAHaltThatNoClientSent(t *testing.T) {
	hub := newTestHub(t)
	hub.GetRecording = func() *rollout.Recording { return &rollout.Recording{ID: "recording"} }
	request := &twinv1.PermitRequest{Host: "api-0", Service: "api", Instance: "instance", Halts: []*twinv1.Halt{{Id: "invented"}}}
	testsupport.RequireValue(hub.grantPermits(ledgertest.NewContext(t), &twinv1.GrantPermitsRequest{Requests: []*twinv1.PermitRequest{request}}))
	knownbug.Expect(t, "halts-are-unsigned", len(hub.ListHalts()) == 1, "the server broadcasts the agent's halt")
}
