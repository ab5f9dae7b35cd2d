package access

import (
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestApprovalOfOnlyUnreviewedFilesOpensTheGateForATeam(t *testing.T) {
	rules := Rules{Access: spec.Access{Teams: map[string]spec.Team{"shop": {Services: []string{"web"}}}}}
	pipeline, proposal := Caller{Name: "pipeline", Role: api.RoleProposer, Teams: []string{"shop"}}, &Proposal{ChangedServices: []string{"unreviewed_files"}}
	testsupport.AssertEqual(t, "refused without an approval", rules.CheckOtherOwners(proposal, pipeline) != nil, true)
	proposal.Consents = []ledger.Consent{{Name: "olga", Role: string(api.RoleOperator)}}
	testsupport.RequireNoError(t, rules.CheckOtherOwners(proposal, pipeline))
	proposal.ChangedServices = []string{"db", "unreviewed_files"}
	testsupport.AssertEqual(t, "refused with another team's service", rules.CheckOtherOwners(proposal, pipeline) != nil, true)
}
