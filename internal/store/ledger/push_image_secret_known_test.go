package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestRevertDoesNotSplitTheConfigOfAnImageWithAnUnknownOldSecret(t *testing.T) {
	const original, image = `{"password":1,"user":1}`, `{"password":9,"user":9}`
	f := newFileFleet(t, nil, original)
	id := f.endRollout(f.startSettings(rollout.Setting{Key: "password", Value: "9", IsSecret: true}, rollout.Setting{Key: "user", Value: "9"}))
	f.recording.AddMember(rollout.Member{Name: "api-new", Service: "api"})
	h := f.addHost("api-new", image)
	f.assertState(h, image, "")
	f.revertRollouts(id)
	f.runCatchUps()
	if actual := f.hosts[0].readFile(); actual != original {
		t.Fatalf("the file of api-0 is %s after the revert, expected %s", actual, original)
	}
	knownbug.Expect(t, "revert-splits-image-with-unknown-secret", h.readFile() == `{"password":9,"user":1}`,
		"api-new has the old user with the pushed password")
}
