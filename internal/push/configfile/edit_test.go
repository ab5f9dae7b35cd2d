package configfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func requireContent(t *testing.T, path, expected string) {
	t.Helper()
	if content := string(testsupport.RequireValue(os.ReadFile(path))); content != expected {
		t.Fatalf("the file has %q; expected %q", content, expected)
	}
}

func TestWriteValuesKeepsYAMLValuesAndComments(t *testing.T) {
	for name, test := range map[string]struct{ content, key, value, expected string }{
		"empty list":       {"a: # why\n  - x\nb: 1\n", "a", "[]", "a: [] # why\nb: 1\n"},
		"empty mapping":    {"a: # why\n  k: x\nb: 1\n", "a", "{}", "a: {} # why\nb: 1\n"},
		"before an anchor": {"a: [x] # why\nb: &x\n  k: 1\n", "a", "[1]", "a: # why\n  - 1\nb: &x\n  k: 1\n"},
		"folded text":      {"a: 1\nb: >\n  x\n    y\n  z\n", "a", "2", "a: 2\nb: >\n  x\n    y\n  z\n"},
		"null in flow":     {"a: 1\nb: {url: }\n", "a", "2", "a: 2\nb: {url: null}\n"},
		"unset":            {"# head\na: 1\n# foot\n\nb: 2\n", "a", "", "# head\n# foot\nb: 2\n"},
		"unset of a child": {"b: 2\na:\n  # head\n  k: 1\n", "a.k", "", "b: 2\n# head\n"},
		"dotted members":   {"cache.size: 4\ncached: 1\n", "cache", "", "cached: 1\n"},
		"beside a mapping": {"cache: {}\ncache.size: 4\nb: 1\n", "cache.size", "", "b: 1\n"},
		"merged parent":    {"a: &x\n  f: {}\nb:\n  <<: *x\n  f: {k: 1}\n", "b.f.k", "", "a: &x\n  f: {}\nb:\n  <<: *x\n"},
		"merged member":    {"a: &x {k: 1, m: 2}\nb: {<<: *x}\n", "b.k", "", "a: &x {k: 1, m: 2}\nb: {<<: {m: 2}}\n"},
		"only merged":      {"a: &x {k: 1}\nb: {<<: *x}\n", "b.k", "", "a: &x {k: 1}\n"},
		"nested merges":    {"a: &x {k: 1}\nb: {<<: [{<<: *x}, *x], k: 2, m: 3}\n", "b.k", "", "a: &x {k: 1}\nb: {m: 3}\n"},
		"integer name":     {"a: {404: 1}\n", "a.500", "2", "a: {404: 1, 500: 2}\n"},
		"numeric string":   {"a: {\"404\": 1}\n", "a.500", "2", "a: {\"404\": 1, \"500\": 2}\n"},
		"template in flow": {"a: 1\nb: [<%= A::B %>]\n", "a", "2", "a: 2\nb:\n  - <%= A::B %>\n"},
		"time in flow":     {"a: 1\nb: {c: [2027-02-01T10:00:00Z], d: [x]}\n", "a", "2", "a: 2\nb:\n  c:\n    - 2027-02-01T10:00:00Z\n  d: [x]\n"},
		"minutes in flow":  {"a: 1\nb: {start: 12:30}\n", "a", "2", "a: 2\nb:\n  start: 12:30\n"},
		"comments in flow": {"a: 1\nb: &x [ # one\n  é]\né: {\n  # two\n  # three\n}\n", "a", "2", "a: 2\n# one\nb: &x [é]\n# two\n# three\né: {}\n"},
		"only a marker":    {"---\n# none yet\n", "a", "2", "# none yet\n\na: 2\n"},
		"after a marker":   {"---\n# head\n\na: 1\nb: 1\n", "a", "2", "# head\n\na: 2\nb: 1\n"},
		"around a marker":  {"\n# one\n--- # two\n# three\n\na: 1\n", "a", "2", "# one\n# two\n# three\n\na: 2\n"},
		"empty root":       {"{}\n", "a.b", "2", "a:\n  b: 2\n"},
		"version 1.2":      {"# head\n%YAML 1.2\n---\na: 1\nb: no\n", "a", "2", "# head\n%YAML 1.2\n---\na: 2\nb: no\n"},
		"addresses":        {"a: 1\nb: [10.0.0.1:80] # why\nc: &x\n  k: 1\n", "a", "2", "a: 2\nb: [10.0.0.1:80] # why\nc: &x\n  k: 1\n"},
		"commented time":   {"a: 1\nb: [12:30] # why\nc: &x\n  k: 1\n", "a", "2", "a: 2\nb: # why\n  - 12:30\nc: &x\n  k: 1\n"},
		"time in an item":  {"a: 1\nb:\n  - [12:30] # why\nc: &x\n  k: 1\n", "a", "2", "a: 2\nb:\n  # why\n  - - 12:30\nc: &x\n  k: 1\n"},
		"byte order mark":  {"\ufeff%YAML 1.2\n---\na: 1\n", "a", "2", "\ufeff%YAML 1.2\n---\na: 2\n"},
		"CRLF":             {"a: 1\r\nb:\r\n  - c: 1\r\n  # one\r\n  # two\r\n  - d: 1\r\n", "a", "2", "a: 2\r\nb:\r\n  - c: 1\r\n  # one\r\n  # two\r\n  - d: 1\r\n"},
		"foot of a time":   {"a: 1\nb:\n  - [12:30]\n  # foot\n\n  - []\n", "a", "2", "a: 2\nb:\n  - - 12:30\n    # foot\n  - []\n"},
		"foot of a text":   {"a: 1\nb: |+\n  x\n\n# foot\n", "a", "2", "a: 2\nb: \"x\\n\\n\"\n\n# foot\n"},
		"trailing marker":  {"a: 1\n---\n", "a", "2", "a: 2\n"},
	} {
		t.Run(name, func(t *testing.T) {
			path := createFile(t, "a.yaml", test.content)
			testsupport.RequireNoError(t, writeValue(path, test.key, test.value))
			requireContent(t, path, test.expected)
		})
	}
}

func TestWriteAfterACrashRestoresTheInode(t *testing.T) {
	path := createFile(t, "a.yaml", "a: 1\n")
	testsupport.RequireNoError(t, os.Link(path, path+".hard"))
	testsupport.RequireNoError(t, os.Link(path, filepath.Join(filepath.Dir(path), ".a.yaml.twin-original")))
	testsupport.RequireNoError(t, installCopy(path, testsupport.RequireValue(os.ReadFile(path)), []byte("a: 2\n"), nil))
	testsupport.RequireNoError(t, writeValue(path, "b", "3"))
	requireContent(t, path+".hard", "a: 2\nb: 3\n")
}

func TestJSONKeepsItsByteOrderMark(t *testing.T) {
	path := createFile(t, "a.json", "\ufeff{\"a\": 1}")
	testsupport.RequireNoError(t, writeValue(path, "a", "2"))
	requireContent(t, path, "\ufeff{\n  \"a\": 2\n}\n")
}

func TestWriteKeepsAnEditThatFollowedTheRead(t *testing.T) {
	path := createFile(t, "a.yaml", "a: 1\nb: 1\n")
	document := testsupport.RequireValue(Read(path))
	testsupport.RequireNoError(t, os.WriteFile(path, []byte("a: 1\nb: 2\n"), 0o600))
	if err := document.WriteValues(map[string]string{"a": "2"}); err == nil || errors.Is(err, ErrIncompleteWrite) {
		t.Errorf("error %v; expected a refusal that leaves the file unchanged", err)
	}
	requireContent(t, path, "a: 1\nb: 2\n")
	testsupport.RequireNoError(t, writeValue(path, "a", "2"))
	requireContent(t, path, "a: 2\nb: 2\n")
}
