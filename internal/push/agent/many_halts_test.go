package agent

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestMessageOfAHostWithAnyNumberOfHaltsFitsIntoAFrame(t *testing.T) {
	a, state := testsupport.RequireValue(Open(newConfig(t))), &twinv1.HostState{}
	defer a.Close()
	for index := range 100_000 {
		state.Halts = append(state.Halts, &twinv1.Halt{Id: fmt.Sprintf("%064d", index), Rollout: fmt.Sprintf("%064d", index)})
	}
	h, newest := a.hosts[0], state.GetHalts()[99_999].GetId()
	h.machine = rollout.NewHost(state, "instance")
	h.schedulePoll()
	message, _ := h.collectOutput(&stepOutput{now: readBootClock(), states: map[string][]byte{}})
	if size := proto.Size(message); size > pushlink.AgentConfig.MaxFrameBytes/2 {
		t.Errorf("the message has %d bytes, and leaves no room for the host's values", size)
	}
	confirmed, reported := message.GetPresence().GetHalts(), message.GetRequest().GetHalts()
	testsupport.AssertEqual(t, "last halts", []string{confirmed[len(confirmed)-1], reported[len(reported)-1].GetId()}, []string{newest, newest})
}
