package configfile

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kobaltline/twin/test/testsupport"
)

func createFile(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o640); err != nil {
		t.Fatal(err)
	}
	return path
}

func writeValue(path, key, value string) error {
	document, err := Read(path)
	if err != nil {
		return err
	}
	return document.WriteValues(map[string]string{key: value})
}

func TestWriteValuesChangesOnlyItsKey(t *testing.T) {
	for _, test := range []struct{ name, content, key, value, expected string }{
		{"nested.json", `{"z":1.50,"db":{"pool":10,"b":"<"}}`, "db.pool", "20", `{"z":1.50,"db":{"pool":20,"b":"<"}}`},
		{"dotted.json", `{"db.pool":10}`, "db.pool", "20", `{"db.pool":20}`},
		{"mixed.json", `{"a":{"b.c":{"d":1}}}`, "a.b.c.d", "[1,null]", `{"a":{"b.c":{"d":[1,null]}}}`},
		{"empty.json", "", "a.b", "12345678901234567890123", `{"a":{"b":12345678901234567890123}}`},
		{"null.json", `{"a":null}`, "a.b", `"1"`, `{"a":{"b":"1"}}`},
		{"remove.json", `{"a":{"b":{"c":1}},"d":{}}`, "a.b.c", "", `{"d":{}}`},
		{"absent.json", `{"d":{}}`, "d.e", "", `{"d":{}}`},
		{"comments.yaml", "# head\nz: 0x10\ndb:\n  pool: 10 # why\n", "db.pool", "20", "# head\nz: 0x10\ndb:\n  pool: 20 # why\n"},
		{"string.YML", "# none\n", "on", `"no"`, "# none\n\n\"on\": \"no\"\n"},
		{"anchor.yaml", "a: &x\n  k: 1\nb: *x\n", "a.k", "2", "a:\n  k: 2\nb:\n  k: 1\n"},
		{"alias.yaml", "a: &x\n  k: 1\nb: *x\n", "b.k", "2", "a: &x\n  k: 1\nb:\n  k: 2\n"},
		{"merge.yaml", "a: &x\n  k: 1\nb:\n  <<: *x\n", "b.k", "2", "a: &x\n  k: 1\nb:\n  <<: *x\n  k: 2\n"},
	} {
		path := createFile(t, test.name, test.content)
		if err := writeValue(path, test.key, test.value); err != nil {
			t.Fatalf("%s: %v", test.name, err)
		}
		content := testsupport.RequireValue(os.ReadFile(path))
		if compact := new(bytes.Buffer); json.Compact(compact, content) == nil {
			content = compact.Bytes()
		}
		value := testsupport.RequireValue(testsupport.RequireValue(Read(path)).GetValue(test.key))
		if string(content) != test.expected || value != test.value {
			t.Errorf("%s has %q and the value %q; expected %q and %q", test.name, content, value, test.expected, test.value)
		}
	}
}

func TestWriteValuesKeepsFileThatItCannotEdit(t *testing.T) {
	for _, test := range []struct{ name, content, value, expected string }{
		{"a.json", "{broken", "1", "invalid literal"},
		{"a.json", "[]", "1", "expected a mapping"},
		{"a.json", `{"b":5}`, "1", `"b" is not a mapping`},
		{"a.json", `{"a":1,"a":2}`, "1", "occurs twice"},
		{"a.json", "{\"a\":\"\xff\"}", "1", "UTF-8"},
		{"a.yaml", "a: 1\n---\nb: 2\n", "1", "one YAML document"},
		{"a.yaml", "a: &x {b: *x}\n", "1", "contains itself"},
	} {
		path := createFile(t, test.name, test.content)
		err := writeValue(path, "b.k", test.value)
		content := string(testsupport.RequireValue(os.ReadFile(path)))
		if err == nil || !strings.Contains(err.Error(), test.expected) || content != test.content {
			t.Errorf("%q became %q with error %v; expected no change and %q", test.content, content, err, test.expected)
		}
	}
}

func TestWriteValuesKeepsLinksAndIsAtomicThroughThem(t *testing.T) {
	path := createFile(t, "a.json", "{}")
	hardLink, symbolicLink := path+".hard", path+".symbolic"
	if os.Link(path, hardLink) != nil || os.Symlink(path, symbolicLink) != nil {
		t.Fatal("cannot create the links")
	}
	var readers sync.WaitGroup
	var isDone atomic.Bool
	for _, name := range []string{path, hardLink} {
		readers.Go(func() {
			for ; !isDone.Load(); _ = unix.Nanosleep(&unix.Timespec{Nsec: 1e5}, nil) {
				if content, err := os.ReadFile(name); err != nil || !json.Valid(content) {
					t.Errorf("read %d bytes of invalid JSON from %s: %v", len(content), name, err)
				}
			}
		})
	}
	for index := range 20 {
		if err := writeValue(symbolicLink, "a", `"`+strings.Repeat("x", index%2*20_000)+`"`); err != nil {
			t.Error(err)
		}
	}
	isDone.Store(true)
	readers.Wait()
	info := testsupport.RequireValue(os.Stat(symbolicLink))
	entries := testsupport.RequireValue(os.ReadDir(filepath.Dir(path)))
	if !os.SameFile(info, testsupport.RequireValue(os.Stat(hardLink))) || info.Size() < 20_000 || len(entries) != 3 {
		t.Errorf("the links differ or lack the value: size %d, entries %v", info.Size(), entries)
	}
}

func TestTemporaryCopyHasTheAccessRights(t *testing.T) {
	path := createFile(t, "a.json", "{}")
	hasAttribute := unix.Setxattr(path, "user.label", []byte("x"), 0) == nil
	if err := installCopy(path, testsupport.RequireValue(os.ReadFile(path)), []byte("{ }"), nil); err != nil {
		t.Fatal(err)
	}
	_, err := unix.Getxattr(path, "user.label", nil)
	if mode := testsupport.RequireValue(os.Stat(path)).Mode(); mode != 0o640 || hasAttribute && err != nil {
		t.Errorf("mode %v and attribute error %v; expected 0640 and the attribute", mode, err)
	}
}
