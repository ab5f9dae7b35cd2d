package pushsim

import (
	"os"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestPushOfADottedNameKeepsTheOneBesideIt(t *testing.T) {
	const short, long = shortName + "=warn", longName + "=trace"
	// Each step is a push, whose edits commas separate, or the revert of the last push that is left.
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
				if step == "revert" {
					f.revertRollouts(ids[len(ids)-1])
					ids = ids[:len(ids)-1]
				} else {
					ids = append(ids, f.allocateName("r"))
					f.pushValues(ids[len(ids)-1], strings.ReplaceAll(step, ",", " "), atOnce)
				}
			}
			f.requireLevels(map[string]string{"h0": test.expected})
			var file struct{ Logging map[string]string } // A nested name does not decode.
			testsupport.RequireNoError(t, yaml.Unmarshal(testsupport.RequireValue(os.ReadFile(f.findAgent("h0").path)), &file))
			testsupport.AssertEqual(t, "names", file.Logging["org.example"]+","+file.Logging["org.example.sql"], test.expected)
		})
	}
}
