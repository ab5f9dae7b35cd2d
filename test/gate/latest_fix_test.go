package gate

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestStepsCannotUndoAFixUntilItsKeyIsExported(t *testing.T) {
	c := startClusterForSteps(t)
	c.runCommand("policy", "apply", c.writeFile("surge.yaml",
		`{min_bake: 0s, max_service_percent: 100, scenarios: [{name: surge, faults: [{kind: traffic_surge, factor: 5, at: 3h, duration: 5m}]}]}`))
	formatCost := func(hundredths int) string { return fmt.Sprintf("set: {cpu_cost: %.2f}", float64(hundredths)/100) }
	isPass := func(hundredths int) bool {
		return c.rehearseChange("services: [api]", formatCost(hundredths)).Status == api.StatusPass
	}
	const fixedCost, stepSize = 66, 2
	c.completeChange(formatCost(fixedCost))
	wholeLimit, steppedLimit := fixedCost, fixedCost
	for wholeLimit < 100 && isPass(wholeLimit+stepSize) {
		wholeLimit += stepSize
	}
	for steppedLimit < 100 && isPass(steppedLimit+stepSize) {
		steppedLimit += stepSize
		c.completeChange(formatCost(steppedLimit))
	}
	if wholeLimit == fixedCost || wholeLimit >= 100 || steppedLimit != wholeLimit {
		t.Fatalf("one change reaches %d hundredths, and steps reach %d; expected the same limit between %d and 100", wholeLimit, steppedLimit, fixedCost)
	}
	c.storeRecording(c.runCommand("config", "export"))
	testsupport.AssertEqual(t, "pass of the next step after an export", isPass(steppedLimit+stepSize), true)
}
