package ledger

import (
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
)

func (f *fileFleet) pushLogin(value rollout.Value) string {
	id := f.startSettings(rollout.Setting{Key: "user", Value: value}, rollout.Setting{Key: "password", Value: value, IsSecret: true})
	f.runStage(id, f.hosts[:1])
	f.requireError(f.commitProposal(f.buildProposal(id, rollout.ActionFinish)), nil)
	return id
}

func (f *fileFleet) addUnverifiedHost() *fileHost {
	h := f.addHost("api-new", "{}")
	h.request.CertificateScope = twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST
	f.pollHosts()
	return h
}

func TestUnverifiedHostGetsNothingAndThenAllInOneWrite(t *testing.T) {
	for _, verifyHost := range []func(*fileFleet, *fileHost){
		func(f *fileFleet, _ *fileHost) {
			f.recording.AddMember(rollout.Member{Name: "api-new", Service: "api"})
		},
		func(_ *fileFleet, h *fileHost) {
			h.request.CertificateScope = twinv1.CertificateScope_CERTIFICATE_SCOPE_SERVICE
		},
	} {
		f := newFileFleet(t, nil, "{}")
		f.pushLogin("1")
		f.pushLogin("3")
		h := f.addUnverifiedHost()
		f.revertRollouts(f.pushLogin("2"))
		f.assertState(h, "{}", "api-new [] [password user]")
		verifyHost(f, h)
		f.assertState(h, `{"password":3,"user":3}`, "")
		f.assertWrites(h, "[r2!]")
	}
}

func TestUnverifiedHostKeepsItsConfigWhenItsServiceGetsASecret(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	f.pushValue("user", "0")
	h := f.addUnverifiedHost()
	id := f.pushLogin("1")
	f.assertState(h, `{"user":0}`, "api-new [] [password user]")
	f.revertRollouts(id)
	f.pushValue("user", "2")
	f.assertState(h, `{"user":2}`, "")
}

func TestHostStaysVerifiedWhenARecordingLacksIt(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	f.hosts[0].request.CertificateScope = twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST
	f.recordOnly(rollout.Member{Name: "api-other", Service: "api"})
	f.pushLogin("1")
	f.assertState(f.hosts[0], `{"password":1,"user":1}`, "")
}

func TestUnverifiedHostGetsNoEarlierSecretUnderAHalt(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	f.pushLogin("1")
	removal := f.endRollout(f.startSettings(rollout.Setting{Key: "user", Value: "2"}, rollout.Setting{Key: "password"}))
	f.haltRollout(removal)
	h := f.addHost("api-new", `{"password":0}`)
	h.request.CertificateScope = twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST
	f.assertState(h, `{"password":0}`, "api-new [] [password user]")
	f.resumeRollout(removal)
	f.assertState(h, `{"user":2}`, "")
}

func TestVerifiedHostCatchesUpWithRolloutsSinceItsArrival(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	f.pushLogin("1")
	h := f.addUnverifiedHost()
	f.pushLogin("2")
	f.recording.AddMember(rollout.Member{Name: "api-new", Service: "api"})
	f.assertState(h, `{"password":2,"user":2}`, "")
	f.assertWrites(h, "[r2]")
}

func TestVerifiedHostLosesARevertedValueOfItsImage(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	f.pushLogin("1")
	id, h := f.pushValue("mode", "2"), f.addHost("api-new", `{"mode":2}`)
	h.request.CertificateScope = twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST
	f.pollHosts()
	h.isOffline = true // The planner lists no excluded host.
	f.revertRollouts(id)
	h.isOffline = false
	f.assertState(h, `{"mode":2}`, "api-new [] [mode password user]")
	f.recording.AddMember(rollout.Member{Name: "api-new", Service: "api"})
	f.assertState(h, `{"password":1,"user":1}`, "")
}

func TestExcludedHostKeepsAllOfItsPreviousConfigOrNone(t *testing.T) {
	for webKeys, expected := range map[int]string{1: "{}", 2: `{"a":1,"b":1}`} {
		f := newFileFleet(t, nil, "{}")
		f.pushKeys("1", "a", "b")
		f.updateState(func(tx *transaction) {
			shared := tx.GetServiceConfig("api").Committed[:webKeys]
			tx.putServiceConfig("web", rollout.ServiceConfig{Committed: append(shared, rollout.Setting{Key: "password", Value: "1", IsSecret: true})})
		})
		f.hosts[0].request.Service = "web"
		f.assertState(f.hosts[0], expected, "")
	}
}

func TestVerifiedHostCatchesUpWithAdoptedValues(t *testing.T) {
	for _, isAdoptedFirst := range []bool{true, false} {
		f := newFileFleet(t, nil, "{}", "{}")
		f.pushLogin("1")
		adoptLostWrite := func() {
			f.applyLostWrite(f.hosts[0], "a", "1")
			f.applyLostWrite(f.hosts[1], "a", "1")
			f.adoptDrift()
		}
		if isAdoptedFirst {
			adoptLostWrite()
		}
		h := f.addUnverifiedHost()
		if f.pushLogin("2"); !isAdoptedFirst {
			adoptLostWrite()
		}
		f.recording.AddMember(rollout.Member{Name: "api-new", Service: "api"})
		f.assertState(h, `{"a":1,"password":2,"user":2}`, "")
		f.assertWrites(h, "[r2+!]")
	}
}

func TestMachineThatIsListedOnlyWithFurtherServicesIsNotTrusted(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	f.pushValue("user", "1")
	f.recording.AddMember(rollout.Member{Name: "api-new/web", Service: "web"})
	f.assertState(f.addUnverifiedHost(), "{}", "api-new [] [user]")
}

func TestServiceWithoutValuesDoesNotEndTheTrustInANewHost(t *testing.T) {
	f := newFileFleet(t, nil, "{}")
	f.pushValue("user", "1")
	h := f.addHost("api-new", "{}")
	h.request.CertificateScope, h.request.Service = twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST, "misspelled"
	f.pollHosts()
	h.request.Service = "api"
	f.assertState(h, `{"user":1}`, "")
}
