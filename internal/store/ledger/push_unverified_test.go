package ledger

import (
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestHostThatIsRecordedAsASpareGetsNoSecret(t *testing.T) {
	for scope, expected := range map[twinv1.CertificateScope]string{
		twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST:        "{}",
		twinv1.CertificateScope_CERTIFICATE_SCOPE_SERVICE:     `{"password":1,"user":1}`,
		twinv1.CertificateScope_CERTIFICATE_SCOPE_UNSPECIFIED: `{"password":1,"user":1}`,
	} {
		f := newFileFleet(t, nil, "{}", "{}")
		f.recordOnly(rollout.Member{Name: "api-0", Service: "api"})
		f.recording.Spares, f.hosts[1].request.CertificateScope = []string{"api-1"}, scope
		f.pushLogin("1")
		f.runCatchUps()
		testsupport.AssertEqual(t, scope.String(), f.hosts[1].readFile(), expected)
	}
}

func TestRevertGivesOtherHostsSecretsOnlyToAVerifiedHost(t *testing.T) {
	for _, test := range []struct {
		original, image string
		setting         rollout.Setting
	}{
		{`{"password":1}`, "{}", rollout.Setting{Key: "password", IsSecret: true}},
		{`{"db":{"password":1}}`, "{}", rollout.Setting{Key: "db"}},
		{`{"args":"--password=1"}`, `{"args":"-v"}`, rollout.Setting{Key: "args", Value: `"-v"`}},
	} {
		for isVerified, expected := range map[bool]string{false: test.image, true: test.original} {
			f := newFileFleet(t, nil, test.original, test.original)
			id := f.endRollout(f.startSettings(test.setting))
			h := f.addHost("api-new", test.image)
			h.request.CertificateScope = twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST
			f.pollHosts()
			if isVerified {
				f.recording.AddMember(rollout.Member{Name: "api-new", Service: "api"})
			}
			f.revertRollouts(id)
			f.runCatchUps()
			testsupport.AssertEqual(t, "file after the revert of "+test.setting.Key, h.readFile(), expected)
		}
	}
}

func TestRevertGivesNoOtherHostsSecretToAHostThatHasLeft(t *testing.T) {
	for name, leaveService := range map[string]func(*fileFleet, *fileHost){
		"recorded elsewhere": func(*fileFleet, *fileHost) {},
		"moved":              func(_ *fileFleet, h *fileHost) { h.request.Service = "web" },
	} {
		f := newFileFleet(t, nil, `{"password":1}`, `{"password":1}`)
		id := f.endRollout(f.startSettings(rollout.Setting{Key: "password", IsSecret: true}))
		f.recording.AddMember(rollout.Member{Name: "api-new", Service: "api"})
		h := f.addUnverifiedHost()
		f.recordOnly(rollout.Member{Name: "api-new", Service: "web"})
		leaveService(f, h)
		f.pollHosts()
		f.revertRollouts(id)
		f.runCatchUps()
		testsupport.AssertEqual(t, name, h.readFile(), "{}")
	}
}
