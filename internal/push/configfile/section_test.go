package configfile

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestRemovalOfTheLastMemberKeepsASectionThatWasEmpty(t *testing.T) {
	type values = map[string]string
	addAndRemove := []values{{"a.b.c": "1"}, {"a.b.c": ""}}
	for _, test := range []struct {
		name, content string
		writes        []values
		// expected is empty if it equals content.
		expected string
	}{
		{"mapping.yaml", "a: {} # why\nz: 1\n", addAndRemove, ""},
		{"null.yaml", "# head\na:\nz: 1\n", addAndRemove, ""},
		{"inner.yaml", "a:\n  b: null\nz: 1\n", addAndRemove, ""},
		{"mapping.json", "{\n  \"a\": {},\n  \"z\": 1\n}\n", addAndRemove, ""},
		{"beside.yaml", "a: {}\na.b: 1\nz: 1\n", []values{{"a.b": ""}, {"a.b": "1"}}, ""},
		{"absent.yaml", "z: 1\n", addAndRemove, ""},
		{"other-order.yaml", "a: {}\nz: 1\n", []values{{"a.b": "1"}, {"a.c": "1"}, {"a.b": ""}, {"a.c": ""}}, ""},
		{"removed.yaml", "a: {}\nz: 1\n", []values{{"a.b": "1"}, {"a": "", "a.b": ""}}, "z: 1\n"},
		{"removed-earlier.yaml", "a: {}\nz: 1\n", []values{{"a.b": "1"}, {"a": ""}, {"a.b": "1"}, {"a.b": ""}}, "z: 1\n"},
	} {
		t.Run(test.name, func(t *testing.T) {
			path, saved := createFile(t, test.name, test.content), map[string][]Original{}
			for _, write := range test.writes {
				document := testsupport.RequireValue(Read(path))
				var originals []Original
				for _, key := range ListOriginalKeys(slices.Collect(maps.Keys(write))...) {
					saved[key] = testsupport.RequireValue(document.AddOriginal(saved[key], key, "web"))
					originals = append(originals, saved[key]...)
				}
				testsupport.RequireNoError(t, document.WriteValues(write, originals...))
			}
			requireContent(t, path, cmp.Or(test.expected, test.content))
		})
	}
}
