package ledger

import "testing"

func TestHaltGivesANewHostNoValueThatAnotherRolloutReplaced(t *testing.T) {
	const image = `{"mode":0,"banner":0}`
	f := newFileFleet(t, nil, image)
	f.pushValue("mode", "1")
	halted := f.pushValue("banner", "1")
	f.pushValue("mode", "2")
	f.haltRollout(halted)
	h := f.addHost("api-new", image)
	f.assertState(h, image, "api-new [] [banner mode]")
	f.resumeRollout(halted)
	f.assertState(h, `{"mode":2,"banner":1}`, "")
}
