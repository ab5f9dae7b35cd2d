package configfile

import (
	"encoding/json"
	"maps"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

// pushAndRevert returns the content after a write of values, and after their revert.
func pushAndRevert(t *testing.T, name, content string, values map[string]string) (pushed, reverted string) {
	t.Helper()
	path := createFile(t, name, content)
	document, oldValues := testsupport.RequireValue(Read(path)), maps.Clone(values)
	var originals []Original
	for key := range values {
		oldValues[key] = testsupport.RequireValue(document.GetValue(key))
		originals = append(originals, testsupport.RequireValue(document.AddOriginal(nil, key, "api"))...)
	}
	testsupport.RequireNoError(t, document.WriteValues(values))
	pushed, document = string(document.content), testsupport.RequireValue(Read(path))
	testsupport.RequireNoError(t, document.WriteValues(oldValues, originals...))
	return pushed, string(document.content)
}

// The escapes are those of section 5.7 of the YAML 1.2.2 specification.
func TestEveryYAMLEscapeIsReadPushedAndReverted(t *testing.T) {
	for escape, character := range map[string]string{
		`\0`: "\x00", `\a`: "\a", `\b`: "\b", `\t`: "\t", "\\\t": "\t", `\n`: "\n", `\v`: "\v", `\f`: "\f", `\r`: "\r", `\e`: "\x1b",
		`\ `: " ", `\"`: `"`, `\/`: "/", `\\`: `\`, `\N`: "\u0085", `\_`: "\u00a0", `\L`: "\u2028", `\P`: "\u2029",
		`\x41`: "A", `\u00e9`: "é", `\U0001F600`: "😀", "\\\n  ": "",
	} {
		expected := "a" + character + "b"
		encoded := string(testsupport.RequireValue(json.Marshal(expected)))
		content := `other: "a` + escape + "b\"\nkey: \"a" + escape + "b\"\n"
		pushed, reverted := pushAndRevert(t, "a.yaml", content, map[string]string{"key": "1", "added": encoded})
		for text, keys := range map[string][]string{content: {"other", "key"}, pushed: {"other", "added"}, reverted: {"other", "key"}} {
			for _, key := range keys {
				var actual string
				value := testsupport.RequireValue(testsupport.RequireValue(parseContent("a.yaml", []byte(text))).GetValue(key))
				if err := json.Unmarshal([]byte(value), &actual); err != nil || actual != expected {
					t.Errorf("%s of %q is %s; expected %q", key, text, value, expected)
				}
			}
		}
	}
}

func TestLongYAMLLinesAreNotFolded(t *testing.T) {
	words := strings.Repeat("word ", 40)
	content := "plain: <%= " + words + "%>\nquoted: \"" + words + "\"\nlist: [" + strings.ReplaceAll(words, " ", ", ") + "last]\n"
	pushed, _ := pushAndRevert(t, "a.yaml", content, map[string]string{"a": "1"})
	testsupport.AssertEqual(t, "content", pushed, content+"a: 1\n")
}

const commentedJSON = `// Header
/* of two
   lines */
{
  // Connections for each host.
  "Pool": {
    "Size": 10, // "ten" # é
    /* Seconds */
    "Timeout": 5 /* a */ // b
    // Nothing else yet.
  }, // End of Pool
  "Url": "http://host/*path*/",
  "Hosts": [
    // Primary
    "a", // first
    {
      "name": "b" // second
    }
    // "c"
  ],
  "Empty": {
    // "Size": 1
  },
  // Logs
  "Logging": {
    // Levels
    "Level": {
      // The only member
      "Default": "warn" // or error
    }
  }, // End of Logging
  // Last
  "Level": "info"
}
// Footer
`

func TestJSONKeepsItsComments(t *testing.T) {
	pushed, _ := pushAndRevert(t, "a.json", commentedJSON, map[string]string{"Pool.Size": "20", "Level": `"debug"`})
	testsupport.AssertEqual(t, "content", pushed, strings.NewReplacer("10", "20", "info", "debug").Replace(commentedJSON))
	for _, key := range []string{"Pool", "Pool.Size", "Pool.Timeout", "Pool.New", "Url", "Hosts", "Empty", "Logging", "Logging.Level", "Logging.Level.Default", "Level", "New.Member"} {
		for _, value := range []string{"", "1", `["a","d"]`, `{"k":true}`} {
			if _, reverted := pushAndRevert(t, "a.json", commentedJSON, map[string]string{key: value}); reverted != commentedJSON {
				t.Errorf("the revert of %s = %q gives:\n%s", key, value, reverted)
			}
		}
	}
}

func TestJSONMayHaveCommentsAnywhereAndTrailingCommas(t *testing.T) {
	for content, expected := range map[string]string{
		`{"a": 1, "b": [1,],}`:                       "{\n  \"a\": 2,\n  \"b\": [\n    1\n  ]\n}\n",
		`{"a" /* 1 */ : /* 2 */ 1 /* 3 */ } // 4`:    "{\n  /* 1 */\n  /* 2 */\n  \"a\": 2 /* 3 */\n}\n// 4\n",
		"{ // 1\r\n\"a\": 1 // 2\r\n, \"b\": 3}\r\n": "{\n  // 1\n  \"a\": 2, // 2\n  \"b\": 3\n}\n",
		"\ufeff{\n// none yet\n}":                    "\ufeff{\n  \"a\": 2\n  // none yet\n}\n",
	} {
		pushed, _ := pushAndRevert(t, "a.json", content, map[string]string{"a": "2"})
		testsupport.AssertEqual(t, "content after a write to "+content, pushed, expected)
	}
}
