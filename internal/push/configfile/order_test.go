package configfile

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestItemsOfAListKeepTheOrderOfTheirMembers(t *testing.T) {
	for _, name := range []string{"a.yaml", "a.json"} {
		path := createFile(t, name, `{"a": [{"z": 1, "b": 1}, {"b": 2, "z": 1}]}`)
		testsupport.RequireNoError(t, writeValue(path, "a", `[{"b":2,"z":1},{"b":1,"z":1},{"b":3,"z":1},{"c":1,"z":1}]`))
		testsupport.AssertEqual(t, name, testsupport.RequireValue(testsupport.RequireValue(Read(path)).GetValue("a")), `[{"b":2,"z":1},{"z":1,"b":1},{"z":1,"b":3},{"c":1,"z":1}]`)
	}
}

func TestWriteKeepsTheOrderOfExistingNames(t *testing.T) {
	for _, test := range []struct {
		content  string
		values   map[string]string
		expected string
	}{
		{"a: [{z: 1, b: 1}]\n", map[string]string{"a": `[{"b":1,"c":1,"z":1}]`}, "a:\n  - \"z\": 1\n    \"b\": 1\n    \"c\": 1\n"},
		{"c: 1\n# first\nb:\n  k: 1\na: 1\n", map[string]string{"b.k": "", "b.m": "2"}, "c: 1\n# first\nb:\n  m: 2\na: 1\n"},
		{"c: 1\nb: 1\na: 1\n", map[string]string{"c": "", "c.k": "1", "b": "", "b.k": "2"}, "c:\n  k: 1\nb:\n  k: 2\na: 1\n"},
	} {
		path := createFile(t, "a.yaml", test.content)
		document := testsupport.RequireValue(Read(path))
		testsupport.RequireNoError(t, document.WriteValues(test.values))
		testsupport.AssertEqual(t, test.content, string(document.content), test.expected)
	}
}

func TestEscapedKeyIsTheMemberWithTheBuiltInName(t *testing.T) {
	const content = "health_check: '/a'\nport: 1\n"
	document := testsupport.RequireValue(Read(createFile(t, "a.yaml", content)))
	originals := testsupport.RequireValue(document.AddOriginal(nil, ".health_check", ""))
	testsupport.RequireNoError(t, document.WriteValues(map[string]string{".health_check": "", ".reload": "5"}))
	testsupport.AssertEqual(t, "pushed", string(document.content), "port: 1\nreload: 5\n")
	testsupport.RequireNoError(t, document.WriteValues(map[string]string{".health_check": `"/a"`, ".reload": ""}, originals...))
	testsupport.AssertEqual(t, "reverted", string(document.content), content)
}
