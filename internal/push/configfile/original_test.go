package configfile

import (
	"encoding/json"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestRevertRestoresTheOriginalText(t *testing.T) {
	for _, test := range []struct{ name, content, key, value string }{
		{"word.yaml", "debug: off # why\nb: 1\n", "debug", "true"},
		{"tag.yaml", "url: !ENV DATABASE_URL\n", "url", `"x"`},
		{"infinity.yaml", "limit: .inf\n", "limit", "5"},
		{"integers.yaml", "pages:\n  500: b\n  404: a\nz: 1\n", "pages", ""},
		{"list.yaml", "a: # why\n  - x # first\n  - y\nb: 1\n", "a", "[]"},
		{"comment.yaml", "# head\na: 1 # why\nb: 2\n", "a", ""},
		{"parent.yaml", "a:\n  k: 0x10\nb: 2\n", "a.k", ""},
		{"merged.yaml", "a: &x\n  k: yes\nb:\n  <<: *x\n", "b.k", "2"},
		{"members.yaml", "cache.size: 4\nb: 1\ncache.ttl: 5\n", "cache", ""},
		{"dotted.json", "{\n  \"cache.ttl\": 1.50,\n  \"b\": 1\n}\n", "cache.ttl", ""},
		{"order.json", "{\n  \"routes\": {\n    \"/admin/*\": \"deny\",\n    \"/*\": null\n  }\n}\n", "routes", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			path := createFile(t, test.name, test.content)
			document := testsupport.RequireValue(Read(path))
			originals := testsupport.RequireValue(document.AddOriginal(nil, test.key, "web"))
			// The ledger returns a mapping with sorted members.
			value, members := originals[0].Value, map[string]json.RawMessage{}
			if json.Unmarshal([]byte(value), &members) == nil {
				value = string(testsupport.RequireValue(json.Marshal(members)))
			}
			testsupport.RequireNoError(t, document.WriteValues(map[string]string{test.key: test.value}))
			document = testsupport.RequireValue(Read(path))
			testsupport.RequireNoError(t, document.WriteValues(map[string]string{test.key: value}, originals...))
			requireContent(t, path, test.content)
		})
	}
}

func TestRestoredMappingKeepsTheSpellingOfAPermittedMember(t *testing.T) {
	const content = "pool: {max: 10, tls: off}\nb: 1\n"
	path := createFile(t, "a.yaml", content)
	originals := testsupport.RequireValue(testsupport.RequireValue(Read(path)).AddOriginal(nil, "pool", "web"))
	testsupport.RequireNoError(t, writeValue(path, "pool", ""))
	values := map[string]string{"pool": originals[0].Value, "pool.tls": `"off"`}
	testsupport.RequireNoError(t, testsupport.RequireValue(Read(path)).WriteValues(values, originals...))
	requireContent(t, path, content)
}

func TestRestoredMappingKeepsTheSpellingsOfItsUnchangedMembers(t *testing.T) {
	path := createFile(t, "a.yaml", "pool:\n  tls: no # why\n  size: {max: 2, burst: off}\n  extra: 1\nb: 1\n")
	originals := testsupport.RequireValue(testsupport.RequireValue(Read(path)).AddOriginal(nil, "pool", "web"))
	testsupport.RequireNoError(t, writeValue(path, "pool", ""))
	values := map[string]string{"pool": `{"size":{"burst":"off","max":1},"tls":"no"}`}
	testsupport.RequireNoError(t, testsupport.RequireValue(Read(path)).WriteValues(values, originals...))
	requireContent(t, path, "pool:\n  tls: no # why\n  size: {max: 1, burst: off}\nb: 1\n")
}
