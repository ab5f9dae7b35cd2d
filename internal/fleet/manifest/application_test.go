package manifest

import (
	"strings"
	"testing"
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
		{"level: {org.a: 1, org.a.sql: 2}", "level: {org.a.sql: 2}", "another spelling"},
		{"level: {org.a: 1, org.a.sql: 2}", "level: {org.a: 3, org.a.sql: 2}", `cannot set "level.org.a" and keep "level.org.a.sql"`},
		{"level: {org.a: 1, org.a.sql: 2}", "level: {org.a: 1}", `"unset":["level.org.a.sql"]`},
		{"{a.b: 1}", "{a.b: {c: 1}}", "another spelling"},
		{"cache: false", "cache: {size: 1}", `"set":{"cache.size":1},"unset":["cache"]`},
		{"cache: {size: 1}", "cache: {}", `"set":{"cache":{}}`},
		{"cache: {size: 1}", "cache: false", `"set":{"cache":false}`},
		{"pages: {404: a}", "pages: {404: b, 500: c}", `"set":{"pages.404":"b","pages.500":"c"}`},
		{"pages: {other: a}", "pages: {other: a, 500: c}", `nested as ["pages" "500"] instead of ["pages" 500]`},
		{"pages: {404: a}", `pages: {"404": a}`, "another spelling"},
		{"routes: [{500: 1}]", "routes: [{500: 2}]", "quote the names"},
		{"{a: &x {k: 1, m: 2}, b: {<<: *x}}", "{a: &x {m: 2}, b: {<<: *x}}", `"unset":["a.k","b.k"]`},
		{"{a: .nan, b: !Ref c, d: 1}", "{a: .nan, b: !Ref c, d: .5, e: [1.10, null]}", `"set":{"d":0.5,"e":[1.10,null]}`},
		{"a: x", "a: ''", `"set":{"a":""}`},
	})
}

func TestDiffKeepsALabelThatExtendsARemovedOne(t *testing.T) {
	labelled := strings.Replace(testDeployment, "template:", "template:\n    metadata: {labels: {app: a, app.example/name: b}}", 1)
	assertDiffsContain(t, []diffCase{{labelled, strings.Replace(labelled, "app: a, ", "", 1),
		`"set":{"pod.metadata.labels.app.example/name":"b"},"unset":["pod.metadata.labels.app"]`}})
}
