package ledger

import (
	"testing"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

const secretImage = `{"password":9}`

// revertImageSecret pushes the secret of secretImage to hosts with contents, adds a host with that image, and reverts the push.
func revertImageSecret(t *testing.T, contents ...string) (*fileFleet, *fileHost) {
	f := newFileFleet(t, nil, contents...)
	id := f.endRollout(f.startSettings(rollout.Setting{Key: "password", Value: "9", IsSecret: true}))
	f.recording.AddMember(rollout.Member{Name: "api-new", Service: "api"})
	h := f.addHost("api-new", secretImage)
	f.assertState(h, secretImage, "")
	f.revertRollouts(id)
	return f, h
}

func TestRevertRemovesASecretThatAnImageInherited(t *testing.T) {
	f, h := revertImageSecret(t, `{"password":1}`, `{"password":1}`)
	f.assertState(h, `{"password":1}`, "")
}

func TestSecretOfAnImageIsNoDriftIfAnotherHostHadIt(t *testing.T) {
	f, h := revertImageSecret(t, secretImage, `{"password":1}`)
	f.assertState(h, secretImage, "")
}

func TestRevertedSecretOfAnImageIsDriftIfTheOldValueIsUnknown(t *testing.T) {
	for _, contents := range [][]string{{`{"password":1}`}, {`{"password":1}`, `{"password":2}`}} {
		for _, isAdopted := range []bool{false, true} {
			f, h := revertImageSecret(t, contents...)
			f.assertState(h, secretImage, "api-new [password] []")
			config, hosts := f.readHostConfigs()
			host := &hosts[len(hosts)-1]
			desired := rollout.NewHostResolver(f.recording, "api", config).ResolveAgent(host)
			testsupport.AssertEqual(t, "IsSecret", desired.GetSetting(host, "password").IsSecret, true)
			expected := secretImage
			if isAdopted {
				f.adoptDrift()
			} else {
				expected = `{"password":3}`
				f.writeFile(h, expected)
			}
			f.assertState(h, expected, "")
			f.assertState(f.hosts[0], contents[0], "")
		}
	}
}

func TestRevertedValueOfAnImageIsDriftIfTheOldValuesDiffer(t *testing.T) {
	f := newFileFleet(t, nil, `{"mode":1}`, `{"mode":2}`)
	id := f.pushValue("mode", "9")
	h := f.addHost("api-new", `{"mode":9}`)
	f.assertState(h, `{"mode":9}`, "")
	f.revertRollouts(id)
	f.assertState(h, `{"mode":9}`, "api-new [mode] []")
}
