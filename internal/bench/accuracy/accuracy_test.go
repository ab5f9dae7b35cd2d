package accuracy

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestCasesAreReproducibleAndCoverEveryKeyAndTemplate(t *testing.T) {
	fleet, err := generateFleet(t.Context(), generator.Options{HostCount: 400, ServiceCount: 30, CallCount: 90, Seed: 8}, 0)
	testsupport.RequireNoError(t, err)
	for isCommonSense, expectedCount := range map[bool]int{false: len(spec.ListEffectiveKeys(false)), true: len(commonSenseTemplates)} {
		generate := func() []Case {
			return generateCases(fleet, rand.New(rand.NewPCG(1, 1)), []string{"any", "fleet-wide"}, 20*expectedCount, isCommonSense)
		}
		cases, templates := generate(), map[string]bool{}
		for _, current := range cases {
			templates[current.Template] = true
		}
		if len(templates) != expectedCount {
			t.Errorf("cases have the templates %v, expected %d", templates, expectedCount)
		}
		if !reflect.DeepEqual(cases, generate()) {
			t.Error("one seed gave different cases")
		}
	}
}

func TestVerdictsAgreeWithTheOracle(t *testing.T) {
	outcomes, err := RunFleet(t.Context(), Options{
		Fleet: generator.Options{HostCount: 100, ServiceCount: 10, CallCount: 20, Seed: 8}, RandomCount: 12, CommonSenseCount: 6,
	})
	testsupport.RequireNoError(t, err)
	report := BuildReport(outcomes)
	if all := report.Groups[0]; len(report.Mistakes) > 0 || all.Harmful == 0 || all.Harmless == 0 {
		t.Errorf("tally is %+v, expected harmful and harmless changes; mistakes: %+v", all, report.Mistakes)
	}
}

func TestABundleHasItsMainChangeAndAnEditOfOtherServices(t *testing.T) {
	fleet := testsupport.RequireValue(generateFleet(t.Context(), generator.Options{HostCount: 100, ServiceCount: 10, CallCount: 20, Seed: 8}, 0))
	cases := generateCases(fleet, rand.New(rand.NewPCG(1, 1)), []string{bundleClass}, 20, false)
	testsupport.AssertEqual(t, "bundles", len(cases), 20)
	for _, bundle := range cases {
		testsupport.RequireNoError(t, fleet.ValidateInput(&bundle.Change, nil))
		testsupport.AssertEqual(t, "digest of the main change", bundle.Change.SelectServices(bundle.MainChange.Services.Names).Digest(), bundle.MainChange.Digest())
	}
}
