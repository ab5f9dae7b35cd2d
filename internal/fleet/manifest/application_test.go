package manifest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/test/testsupport"
)

type diffCase struct{ oldText, newText, expected string }

func assertDiffsContain(t *testing.T, tests []diffCase) {
	t.Helper()
	for _, test := range tests {
		if actual := formatDiff(t, test.oldText, test.newText, "cart"); !strings.Contains(actual, test.expected) {
			t.Errorf("%q -> %q gives %s; expected %s", test.oldText, test.newText, actual, test.expected)
		}
	}
}

func TestDiffOfAnApplicationFileReproducesItOrFails(t *testing.T) {
	assertDiffsContain(t, []diffCase{
		{"level: {org.a: 1, org.a.sql: 2}", "level: {org.a.sql: 2}", `would lose the key "level.org.a.sql"`},
		{"level: {org.a: 1, org.a.sql: 2}", "level: {org.a: 3, org.a.sql: 2}", `cannot set "level.org.a" and keep "level.org.a.sql"`},
		{"level: {org.a: 1, org.a.sql: 2}", "level: {org.a: 1}", `"unset":["level.org.a.sql"]`},
		{"{a.b: 1}", "{a.b: {c: 1}}", "another spelling"},
		{"cache: false", "cache: {size: 1}", `"set":{"cache.size":1},"unset":["cache"]`},
		{"cache: {size: 1}", "cache: {}", `"set":{"cache":{}}`},
		{"cache: {size: 1}", "cache: false", `"set":{"cache":false}`},
		{"pages: {404: a}", "pages: {404: b, 500: c}", `"set":{"pages.404":"b","pages.500":"c"}`},
		{"pages: {other: a}", "pages: {other: a, 500: c}", `nested as ["pages" "500"] instead of ["pages" 500]`},
		{"pages: {404: a}", `pages: {"404": a}`, "alters only quotes or a tag"},
		{"routes: [{500: 1}]", "routes: [{500: 2}]", "quote the names"},
		{"{a: &x {k: 1, m: 2}, b: {<<: *x}}", "{a: &x {m: 2}, b: {<<: *x}}", `"unset":["a.k","b.k"]`},
		{"{a: .nan, b: !Ref c, d: 1}", "{a: .nan, b: !Ref c, d: .5, e: [1.10, null]}", `"set":{"d":0.5,"e":[1.10,null]}`},
		{"a: x", "a: ''", `"set":{"a":""}`},
	})
}

func TestDiffKeepsALabelThatExtendsARemovedOne(t *testing.T) {
	labelled := strings.Replace(testDeployment, "template:", "template:\n    metadata: {labels: {app: a, app.example/name: b}}", 1)
	assertDiffsContain(t, []diffCase{{labelled, strings.Replace(labelled, "app: a, ", "", 1),
		`"set":{"pod.metadata.labels.app.example/name":"b","pod.unmodelled_fields":"pod.metadata.labels.app"},"unset":["pod.metadata.labels.app"]`}})
}

func TestNumberThatIsTextInYAML11IsKeptOrRefused(t *testing.T) {
	assertDiffsContain(t, []diffCase{
		{"revision: 9c1d2ab", "revision: 4821e07", `"set":{"revision":4821e07}`},
		{"rate: 1", "rate: [1e-5]", "disagree"},
		{"revision: 4821e07", "revision: '4821e08'", `"set":{"revision":"4821e08"}`},
		{"{rate: 1e-5, a: 1}", "{rate: 1e-5, a: 1.0e-5}", `"set":{"a":1.0e-5}`},
		{`{"a": 1}`, `{"a": 1e-5}`, `"set":{"a":1e-5}`},
	})
}

func TestDiffRefusesOnlyAMoveOfAnExistingPattern(t *testing.T) {
	assertDiffsContain(t, []diffCase{
		{"routes: {/**: a}", "routes: {/admin: b, /**: a}", `"set"`},
		{"routes: {/**: a, /admin: b}", "routes: {/admin: b, /**: a}", "order"},
		{"routes: {/login: a}", "routes: {/login: a, /**: b}", `"set"`},
		{"routes: {/b: a, /c: a, /a: a}", "routes: {/b: b, /a: a}", `"set"`},
		{"routes: {/b: a}", "routes: {/a: b, /b: a}", `"set"`},
		{"routes: {/b: a}", "routes: {/b/c: b, /b: a}", `"set"`},
		{"indexes: []", "indexes: [{tenant: 1, created: -1}]", `"set"`},
		{"indexes: [{tenant: 1, created: -1}]", "indexes: [{tenant: 1, created: -1}, {name: 1}]", `"set"`},
		{"{b: 2}", "{a: 2, b: 2, c: [{name: x, host: z}]}", `"set"`},
	})
}

func TestPushKeepsTheOrderOfPlainNames(t *testing.T) {
	assertDiffsContain(t, []diffCase{
		{"steps: {parse: a, check: b}", "steps: {check: b, parse: a}", `"parse" before "check"`},
		{"steps: {parse: a, check: b}", "steps: {check: c, emit: d, parse: a}", `before "check"`},
		{"jobs: [{parse: a, check: b}]", "jobs: [{check: b, parse: a}]", `"parse" before "check"`},
		{"jobs: [x, {parse: a, check: b}]", "jobs: [{check: c, parse: a}, x]", `"set"`},
		{"jobs: [{parse: a, check: b}]", "jobs: [{parse: a, check: b, emit: c}]", `"set"`},
		{"jobs: [{parse: a, check: b, emit: c}]", "jobs: [{parse: a, check: b}]", `"set"`},
		{"jobs: [{name: a, host: b}]", "jobs: [{host: c, name: d}, {name: a, host: b}]", `"set"`},
		{"jobs: [{name: a, host: b}, {host: c, name: d}]", "jobs: [{name: a, host: b}, {host: e, name: d}]", `"set"`},
		{"jobs: [{name: a, host: b}, {host: c, name: d}]", "jobs: [{name: a, host: b}, {host: c, name: d, port: 1}]", `"set"`},
		{"jobs: [{name: a, host: b, port: 1}, {host: c, name: d}]", "jobs: [{name: a, host: b}, {host: c, name: d}]", `"set"`},
		{"{parse: {a: 1}, check: b}", "{parse: {b: 1}, check: b}", `"set"`},
		{"{parse: false, check: false, emit: c}", "{parse: {b: 1}, check: {b: 1}, emit: c}", `"set"`},
		{"{a: {k: 1}, b: {k: 1, m: 2}}", "{a: &x {k: 1}, b: {<<: *x, m: 3}}", `"set":{"b.m":3}`},
		{"{a: &x {k: 1}, b: {<<: *x, m: 2}}", "{a: {k: 1}, b: {k: 1, m: 3}}", `"set":{"b.m":3}`},
		{"{replicas: 1, a: 1}", "{max_retries: 3, replicas: 2, a: 1}", `"set"`},
	})
}

func TestApplicationKeyMayHaveTheNameOfABuiltInOne(t *testing.T) {
	assertDiffsContain(t, []diffCase{
		{"health_check: /healthz", "health_check: /ready", `"set":{".health_check":"/ready"}`},
		{"{request_timeout: 30, a: 1}", "{request_timeout: 45, a: 1}", `"set":{".request_timeout":45}`},
		{"Health-Check: /a", "Health-Check: /ready", `"set":{".Health-Check":"/ready"}`},
		{"{a: 1}", "{a: 1, health_check: /ready}", "is .health_check"},
		{"{a: 1, replicas: [b]}", "{a: 1}", `"unset":[".replicas"]`},
		{"{a: 1, replicas: [b]}", "{a: 2, replicas: [b]}", `"set":{"a":2}`},
		{"health_check: /healthz", "health_check: off", "disagree"},
		{"load_shedding: on", "load_shedding: off", `"set":{"load_shedding":false}`},
		{"request_timeout: 30s", "request_timeout: 45", "not a valid change"},
		{"health_check: {path: /a}", "health_check: /b", "not a valid change"},
	})
}

func TestFileOfAChartIsNoApplicationFile(t *testing.T) {
	for _, hasChart := range []bool{false, true} {
		root := t.TempDir()
		oldPath, newPath := filepath.Join(t.TempDir(), "old"), filepath.Join(root, "ci", "production.yaml")
		testsupport.RequireNoError(t, os.Mkdir(filepath.Dir(newPath), 0o700))
		testsupport.RequireNoError(t, os.WriteFile(oldPath, []byte("sizing: {pods: 6}"), 0o600))
		testsupport.RequireNoError(t, os.WriteFile(newPath, []byte("sizing: {pods: 1}"), 0o600))
		if hasChart {
			testsupport.RequireNoError(t, os.WriteFile(filepath.Join(root, "Chart.yaml"), nil, 0o600))
		}
		change := testsupport.RequireValue(DiffFiles(oldPath, newPath, "cart", configfile.CheckEdit))
		testsupport.AssertEqual(t, "IsFromFile", change.IsFromFile, !hasChart)
		testsupport.AssertEqual(t, "needs an approval", change.GetEdit("cart", "").Set[spec.UnmodelledFieldsKey] != "", hasChart)
	}
}
