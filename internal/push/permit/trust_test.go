package permit

import (
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAgentReadsTheValuesOfOnlyOneService(t *testing.T) {
	const (
		anyHost    = twinv1.CertificateScope_CERTIFICATE_SCOPE_UNSPECIFIED
		oneHost    = twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST
		ownService = twinv1.CertificateScope_CERTIFICATE_SCOPE_SERVICE
	)
	recording := &rollout.Recording{ID: "recording", Spares: []string{"spare"}}
	recording.AddMember(rollout.Member{Name: "web-0", Service: "web", Zone: "a"})
	recording.AddMember(rollout.Member{Name: "shared/web", Service: "web"})
	for name, test := range map[string]struct {
		host, service string
		scope         twinv1.CertificateScope
		// previous has no Service if the host has no record.
		previous plan.Identity
		expected plan.Trust
	}{
		"recorded":                              {"web-0", "web", oneHost, plan.Identity{}, plan.TrustVerified},
		"recorded in another service":           {"web-0", "api", oneHost, plan.Identity{}, plan.TrustNone},
		"moved, with a certificate of all":      {"web-0", "api", anyHost, plan.Identity{Service: "web", Trust: plan.TrustVerified}, plan.TrustUnverified},
		"moved, with its service's certificate": {"web-0", "api", ownService, plan.Identity{}, plan.TrustVerified},
		"second name in its machine's service":  {"web-0/second", "web", oneHost, plan.Identity{}, plan.TrustVerified},
		"second name in another service":        {"web-0/second", "api", oneHost, plan.Identity{}, plan.TrustNone},
		"machine of a recorded name":            {"shared", "api", oneHost, plan.Identity{}, plan.TrustNone},
		"second name of an unlisted machine":    {"new/second", "api", oneHost, plan.Identity{}, plan.TrustNone},
		"first claim":                           {"new", "api", oneHost, plan.Identity{}, plan.TrustUnverified},
		"claim after a service with values":     {"new", "api", oneHost, plan.Identity{Service: "web", Trust: plan.TrustUnverified}, plan.TrustNone},
		"claim after a service without any":     {"new", "api", oneHost, plan.Identity{Service: "empty", Trust: plan.TrustUnverified}, plan.TrustUnverified},
		"claim after a refused one":             {"new", "api", oneHost, plan.Identity{Service: "empty", Trust: plan.TrustNone}, plan.TrustNone},
		"no longer recorded":                    {"gone", "api", oneHost, plan.Identity{Service: "api", Trust: plan.TrustVerified}, plan.TrustVerified},
		"now a spare":                           {"spare", "api", oneHost, plan.Identity{Service: "api", Trust: plan.TrustVerified}, plan.TrustUnverified},
		"unlisted, with a certificate of all":   {"new", "api", anyHost, plan.Identity{}, plan.TrustVerified},
	} {
		state := plan.NewState()
		state.SetService(&plan.Service{Name: "web", Committed: revision.Revision{Paths: revision.NewPaths("mode")}})
		if test.previous.Name = test.host; test.previous.Service != "" {
			state.SetHost(test.host, &plan.Host{Identity: test.previous})
		}
		identity := IdentifyHost(state, recording, &twinv1.PermitRequest{Host: test.host, Service: test.service, CertificateScope: test.scope})
		testsupport.AssertEqual(t, name, identity.Trust, test.expected)
	}
}

func TestNoNewClaimIsTrustedWhileTheRecordingIsLost(t *testing.T) {
	state := plan.NewState()
	state.SetService(&plan.Service{Name: "web", Committed: revision.Revision{Paths: revision.NewPaths("mode")}})
	state.SetHost("known", &plan.Host{Identity: plan.Identity{Name: "known", Service: "web", Trust: plan.TrustVerified}})
	for host, expected := range map[string]plan.Trust{"known": plan.TrustVerified, "new": plan.TrustNone} {
		request := &twinv1.PermitRequest{Host: host, Service: "web", CertificateScope: twinv1.CertificateScope_CERTIFICATE_SCOPE_HOST}
		testsupport.AssertEqual(t, host, IdentifyHost(state, &rollout.Recording{}, request).Trust, expected)
	}
}

func TestSpareIsNoHostOfThePlatform(t *testing.T) {
	identity := IdentifyHost(plan.NewState(), &rollout.Recording{}, &twinv1.PermitRequest{Host: "spare"})
	testsupport.AssertEqual(t, "service", identity.Service, plan.SpareService)
}
