package access

import (
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestAConsentCoversOnlyTheShownRisksOfItsOwner(t *testing.T) {
	rules := Rules{testsupport.RequireValue(spec.ParsePolicy("", []byte("teams: {shop: {services: [web]}, data: {services: ['db*']}}"))).Access}
	newRisk := func(service, risk string) ledger.Risk {
		return ConvertUnverifiedKey(verdict.UnverifiedKey{Service: service, Key: "replicas", Reason: "a cause. Risk: " + risk + ". Remedy: any."})
	}
	web, db := newRisk("web", "in 3 of 32 events like zone-loss, 1.5% of requests fail"), newRisk("db/main", "processes are killed")
	newConsent := func(name, team string, risks ...ledger.Risk) ledger.Consent {
		return ledger.Consent{Name: name, Role: string(api.RoleProposer), Teams: []string{team}, Risks: risks}
	}
	for description, test := range map[string]struct {
		consents []ledger.Consent
		expected []string
	}{
		"both owners":           {[]ledger.Consent{newConsent("bob", "shop", web, db), newConsent("dora", "data", web, db)}, nil},
		"another team's risk":   {[]ledger.Consent{newConsent("bob", "shop", web, db)}, []string{"db/main"}},
		"a risk that is new":    {[]ledger.Consent{newConsent("bob", "shop", web, db), newConsent("dora", "data", web)}, []string{"db/main"}},
		"another kind of risk":  {[]ledger.Consent{newConsent("dora", "data", newRisk("db/main", "it costs more"))}, []string{"db/main", "web"}},
		"other amounts":         {[]ledger.Consent{newConsent("bob", "shop", newRisk("web", "in 5 of 16 events like surge, 2% of requests fail"))}, []string{"db/main"}},
		"a proposer's approval": {[]ledger.Consent{newConsent("Ann", "shop", web, db)}, []string{"db/main", "web"}},
	} {
		proposal := &Proposal{Proposers: []string{"ann"}, Risks: []ledger.Risk{web, db}, Consents: test.consents}
		testsupport.AssertEqual(t, description, ListRiskedServices(rules.ListUnapprovedRisks(proposal)), test.expected)
	}
}
