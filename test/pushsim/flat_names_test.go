package pushsim

import (
	"os"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestPushOfADottedNameKeepsTheOneBesideIt(t *testing.T) {
	const short, long = shortName + "=warn", longName + "=trace"
	// Each step is a push, whose edits commas separate, or the revert of the last push that is left, or of the one before it.
	for _, test := range []struct{ kind, steps, expected string }{
		{"both", short + " " + long, "warn,trace"},
		{"short", short + " " + long, "warn,trace"},
		{"both", long + " " + short, "warn,trace"},
		{"both", short + "," + long, "warn,trace"},
		{"both", short + " revert " + long, "info,trace"},
		{"both", long + " revert " + short, "warn,debug"},
		{"both", short + " " + long + " revert", "warn,debug"},
		{"short", short + " " + long + " revert revert", "info,"},
		{"both", long + " " + short + " revert revert", "info,debug"},
		{"both", short + " " + longName + "=", "warn,"},
		{"both", long + " " + short + " logging.org=error", "warn,trace"},
		{"both", short + " logging.org=error", "warn,debug"},
		{"both", short + " logging.org=error revert revert", "info,debug"},
		{"both", short + " " + long + " revert revert", "info,debug"},
		{"both", short + " " + long + " logging.org.other=warn revert-earlier", "warn,debug"},
		{"both", short + " " + long + " revert-earlier", "info,trace"},
		{"both", short + " logging.org.other=warn logging.org=error", "warn,debug"},
		{"both", long + " " + longName + ".bind=warn", "info,trace"},
		{"short", long + " " + longName + ".bind=warn " + longName + "=debug", "info,debug"},
		{"both", "logging.org=error " + short, "warn,debug"},
		{"both", "logging.org=error " + longName + "=", "info,"},
		{"both", "logging.org=error " + short + " revert revert", "info,debug"},
		{"both", long + " logging= revert", "info,trace"},
		{"both", short + " logging= revert", "warn,debug"},
	} {
		t.Run(test.kind+" "+test.steps, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, "", 0)
			f.isUnchecked = true // The checker's documents have no dotted names.
			f.addDottedHost("h0", test.kind)
			f.advanceTime(5)
			var ids []string
			for step := range strings.FieldsSeq(test.steps) {
				switch step {
				case "revert":
					f.revertRollouts(ids[len(ids)-1])
					ids = ids[:len(ids)-1]
				case "revert-earlier":
					f.revertRollouts(ids[len(ids)-2])
				default:
					ids = append(ids, f.allocateName("r"))
					f.pushValues(ids[len(ids)-1], strings.ReplaceAll(step, ",", " "), atOnce)
					f.requireStatus(ids[len(ids)-1], plan.StatusComplete)
				}
			}
			f.requireLevels(map[string]string{"h0": test.expected})
			var file struct{ Logging map[string]any }
			testsupport.RequireNoError(t, yaml.Unmarshal(testsupport.RequireValue(os.ReadFile(f.findAgent("h0").path)), &file))
			shortValue, _ := file.Logging["org.example"].(string)
			longValue, _ := file.Logging["org.example.sql"].(string)
			testsupport.AssertEqual(t, "values of the dotted names", shortValue+","+longValue, test.expected)
		})
	}
}

func TestEmptyMappingReplacesTheDottedNamesBesideIt(t *testing.T) {
	f := newFleet(t, "", 0)
	f.isUnchecked = true // The checker's documents have no dotted names.
	f.addDottedHost("h0", "both")
	f.advanceTime(5)
	f.pushValues("A", shortName+"=warn", atOnce)
	f.pushValues("B", "logging.org={}", atOnce)
	f.requireStatus("B", plan.StatusComplete)
	f.requireLevels(map[string]string{"h0": ","})
}

func TestPushOfADottedNameWaitsForNoOtherNameOfItsMapping(t *testing.T) {
	f := newFleet(t, "", 0)
	f.isUnchecked = true // The checker's documents have no dotted names.
	f.addDottedHost("h0", "both")
	f.advanceTime(5)
	f.pushValues("A", shortName+"=warn", atOnce)
	f.slowDownRehearsals("B")
	f.queueValues("B", "logging.root=warn", plan.Request{})
	testsupport.RequireNoError(t, f.queueRollout(newChange("C", longName+"=trace", atOnce, ""), plan.Request{}))
	f.haltRollout("B")
	f.advanceTime(2 * pollInterval)
	f.requireStatus("C", plan.StatusComplete)
}

func TestHostThatMissesTheRemovalOfDottedNamesLosesThem(t *testing.T) {
	for _, image := range []string{"level:\n  org.spring: info\n", "level:\n  org:\n    spring: info\n"} {
		for _, steps := range []string{"level.org= level.org=error", "level.org={} level.org=warn level.org=error", `level.org={"a":"b"} level.org=error`} {
			f := newFleet(t, "", 0)
			f.addHostWithContent("h0", image)
			f.addHostWithContent("absent", image)
			f.setHostsConnected(false, "absent")
			var ids []string
			for step := range strings.FieldsSeq(steps) {
				ids = slices.Insert(ids, 0, f.allocateName("r"))
				f.pushValues(ids[0], step, atOnce)
			}
			f.setHostsConnected(true, "absent")
			f.addHostWithContent("new", image)
			for _, a := range f.agents {
				testsupport.AssertEqual(t, "values of "+a.Name+" after "+steps, a.parseFile(), parseDocument("level.org=error"))
			}
			f.revertRollouts(ids...)
			for _, a := range f.agents {
				testsupport.AssertEqual(t, "file of "+a.Name+" after the reverts of "+steps, a.readContent(), image)
			}
			f.requireDriftedHosts("")
		}
	}
}
