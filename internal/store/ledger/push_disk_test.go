package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestOldOrEmptyAgentDiskChangesNoFile(t *testing.T) {
	const image, expected = `{"pool":{"min":1},"port":80}`, `{"port":80,"pool":{"max":5}}`
	for _, isEmpty := range []bool{false, true} {
		f := newFileFleet(t, nil, image)
		h := f.hosts[0]
		removal := f.pushValue("pool", "")
		oldRequest := proto.CloneOf(h.request)
		aborted := f.startSettings(rollout.Setting{Key: "pool.max", Value: "5"})
		f.runStage(aborted, f.hosts)
		f.requireError(commitCommand(f.stateMachine, abortRolloutCommand, Intervention{Rollout: aborted}), nil)
		if h.eraseAgent(); !isEmpty {
			h.request.Held = oldRequest.GetHeld()
		}
		f.assertState(h, expected, "")
		testsupport.AssertEqual(t, "writes", h.writes, []string{removal, aborted})
		f.revertRollouts(aborted, removal)
		testsupport.AssertEqual(t, "values after the reverts", h.readLeaves(), map[string]string{"pool.min": "1", "port": "80"})
	}
}

func TestReimagedHostGetsAnAdoptedValueInAStage(t *testing.T) {
	f := newFileFleet(t, nil, `{"mode":0}`)
	h, id := f.hosts[0], f.pushValue("mode", "1")
	f.writeFile(h, `{"mode":2}`)
	f.adoptDrift()
	f.pollHosts()
	h.eraseAgent()
	f.writeFile(h, `{"mode":0}`)
	f.assertState(h, `{"mode":2}`, "")
	testsupport.AssertEqual(t, "writes", h.writes, []string{id, id})
}

func TestWriteErrorEndsOnceTheHostHasNothingToWrite(t *testing.T) {
	f := newFileFleet(t, nil, `{"mode":0}`)
	h, id := f.hosts[0], f.startSettings(rollout.Setting{Key: "mode", Value: "1"})
	f.pollHosts()
	f.requireStage(id, nil, "api-0")
	reportError := func() string {
		h.request.Id, h.request.Error = h.request.GetId()+1, "read-only"
		f.sendBothCopies(h.request)
		_, hosts := f.readHostConfigs()
		return hosts[0].Error
	}
	testsupport.AssertEqual(t, "error during the stage", reportError(), "read-only")
	f.requireError(f.startRevert(id), nil)
	f.requireStage(id, nil)
	testsupport.AssertEqual(t, "error after the revert", reportError(), "")
}
