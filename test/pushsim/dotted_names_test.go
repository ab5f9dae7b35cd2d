package pushsim

import (
	"os"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/test/pushsim/checker"
	"github.com/kobaltline/twin/test/testsupport"
)

const (
	shortName = "logging.org.example"
	longName  = shortName + ".sql"
)

// dottedFiles holds the members of the mapping `logging`.
var dottedFiles = map[string]string{
	"both": `"org.example": "info", "org.example.sql": "debug"`, "short": `"org.example": "info"`, "long": `"org.example.sql": "debug"`, "neither": "",
}

func (f fleet) addDottedHost(name, kind string) {
	a := f.addWebHost(name, "")
	testsupport.RequireNoError(f.t, os.WriteFile(a.path, []byte(`{"logging": {`+dottedFiles[kind]+`}}`), 0o600))
}

// requireLevels takes "SHORT,LONG" for each host.
func (f fleet) requireLevels(expected map[string]string) {
	f.t.Helper()
	f.advanceTime(2 * pollInterval)
	actual := map[string]string{}
	for name := range expected {
		file := testsupport.RequireValue(checker.ParseDocument(testsupport.RequireValue(os.ReadFile(f.findAgent(name).path))))
		actual[name] = file[shortName] + "," + file[longName]
	}
	testsupport.AssertEqual(f.t, "levels", actual, expected)
	testsupport.AssertEqual(f.t, "missing values", f.getState().ListBehind("web"), nil)
	f.requireDriftedHosts("")
}

func TestDottedNamesOfWhichOneExtendsTheOther(t *testing.T) {
	// Each step pushes values, reverts the last push, or releases the mapping. The new hosts are named after their files.
	for steps, expected := range map[string]map[string]string{
		"logging revert release " + shortName + "=warn revert": {"old": "info,debug", "both": "info,debug", "short": "info,", "long": "info,debug", "neither": "info,"},
		shortName + "=warn logging revert":                     {"old": "warn,debug", "both": "warn,debug", "short": "warn,debug", "long": "warn,debug", "neither": "warn,debug"},
		longName + "=trace":                                    {"old": "info,trace", "both": "info,trace", "short": "info,trace", "long": ",trace", "neither": ",trace"},
	} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			f, lastID := newFleet(t, "", 0), ""
			f.isUnchecked = true // The checker's documents have no dotted names.
			f.addDottedHost("old", "both")
			f.advanceTime(5)
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "revert":
					f.revertRollouts(lastID)
				case "release":
					testsupport.RequireNoError(t, f.releasePath("web", "logging"))
				default:
					lastID = f.allocateName("r")
					f.pushValues(lastID, step, atOnce)
				}
			}
			for _, kind := range []string{"both", "short", "long", "neither"} {
				f.addDottedHost(kind, kind)
			}
			f.requireLevels(expected)
		})
	}
}

func TestMappingValueGivesHostsItsNamesAndItsRevertRestoresTheFile(t *testing.T) {
	const sibling = "  # Kept.\n  app: 'debug' # why\n"
	for name, test := range map[string]struct{ members, value string }{
		"new dotted name":                {"", `{"app":"debug","example.com":"on"}`},
		"dotted name with a known start": {"  example.org: 'on'\n", `{"app":"debug","example.com":"on","example.org":"on"}`},
		"dotted name in a dotted name":   {"  a.b:\n    c: 1\n", `{"a.b":{"c":1,"d.e":2},"app":"debug"}`},
		"removed dotted name":            {"  # Old.\n  example.org: 'on'\n", `{"app":"debug"}`},
		"leading and trailing dots":      {"", `{".com":"on","app":"debug","example.com.":"on"}`},
		"new empty name":                 {"", `{"":"info","app":"debug"}`},
		"changed empty name":             {"  '': info\n", `{"":"warn","app":"debug"}`},
		"removed empty name":             {"  '': info\n", `{"app":"debug"}`},
		"member of an empty name":        {"  '':\n    level: info\n", `{"":{"level":"warn"},"app":"debug"}`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, original := newFleet(t, "", 0), "loggers:\n"+test.members+sibling
			f.isUnchecked = true // The checker's documents have no dotted or empty names.
			a := f.addWebHost("h0", "")
			a.path += ".yaml"
			testsupport.RequireNoError(t, os.WriteFile(a.path, []byte(original), 0o600))
			f.advanceTime(5)

			f.pushValues("A", "loggers="+test.value, atOnce)
			f.requireStatus("A", plan.StatusComplete)
			pushed := testsupport.RequireValue(os.ReadFile(a.path))
			var actual, expected any
			testsupport.RequireNoError(t, yaml.Unmarshal(pushed, &actual))
			testsupport.RequireNoError(t, yaml.Unmarshal([]byte("loggers: "+test.value), &expected))
			testsupport.AssertEqual(t, "pushed file", actual, expected)
			testsupport.AssertEqual(t, "the unchanged member keeps its spelling", strings.Contains(string(pushed), strings.TrimPrefix(sibling, "  # Kept.\n")), true)

			f.revertRollouts("A")
			testsupport.AssertEqual(t, "reverted file", string(testsupport.RequireValue(os.ReadFile(a.path))), original)
			testsupport.AssertEqual(t, "writes", len(f.listWriteTimes(0, "h0")), 2)
		})
	}
}

func TestRevertOfAMappingsRemovalKeepsTheDottedNameOfAPushedMember(t *testing.T) {
	for _, steps := range []string{shortName + "=warn logging", "logging revert " + shortName + "=warn logging"} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			f, lastID := newFleet(t, "", 0), ""
			f.isUnchecked = true // The checker's documents have no dotted names.
			f.addDottedHost("h0", "short")
			f.advanceTime(5)
			for step := range strings.FieldsSeq(steps + " revert") {
				if step == "revert" {
					f.revertRollouts(lastID)
				} else {
					lastID = f.allocateName("r")
					f.pushValues(lastID, step, atOnce)
				}
			}
			var file struct{ Logging map[string]any }
			testsupport.RequireNoError(t, yaml.Unmarshal(testsupport.RequireValue(os.ReadFile(f.findAgent("h0").path)), &file))
			testsupport.AssertEqual(t, "mapping", file.Logging, map[string]any{"org.example": "warn"})
		})
	}
}
