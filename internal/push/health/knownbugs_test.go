package health

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestDoubledCPUOfOneServiceAmongThousandsIsReversed(t *testing.T) {
	services := newFleetEvidence()
	services[7] = newEvidence("C", "", ".......")
	judgment := JudgeStage(Stage{Elapsed: 2 * testBake, Bake: testBake}, services)
	knownbug.Expect(t, "stage-misses-harm-to-one-of-many-services", judgment.Decision != DecisionReverse, "the decision is "+judgment.Decision.String())
}
