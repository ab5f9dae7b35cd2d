package plan

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/model/health"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestANarrowingNeedsEvidenceAndDropsTheCreditOfEarlierStages(t *testing.T) {
	credit, excess := Suspect{Check: health.CheckCPU, Surprise: -5}, Suspect{Check: health.CheckStartupTime, Surprise: 5}
	decision, narrowing := NewState().BeginDecision(time.Time{}), &Narrowing{Details: json.RawMessage("{}")}
	rollout := &Rollout{Findings: Findings{Suspects: []Suspect{credit, excess}}}
	decision.Rollouts["r"] = rollout

	decision.NarrowEnvelope("r", narrowing)
	testsupport.AssertEqual(t, "details without evidence", string(rollout.Details), "")

	decision.Evidence = []Rehearsed{{Change: "narrower"}}
	decision.NarrowEnvelope("r", narrowing)
	testsupport.AssertEqual(t, "details", rollout.Details, narrowing.Details)
	testsupport.AssertEqual(t, "suspects", rollout.Findings.Suspects, []Suspect{excess})
}
