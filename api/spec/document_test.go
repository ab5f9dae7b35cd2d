package spec

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestOrdinaryFilesAreRead(t *testing.T) {
	deep := strings.Repeat(`{"a":`, 200) + "1" + strings.Repeat("}", 200)
	for text, expected := range map[string]string{
		deep: deep,
		"// first\n{\"url\": \"http://a/*b*/\", /* second */ \"sizes\": [1, 2.0,],} // last": `{"sizes":[1,2.0],"url":"http://a/*b*/"}`,
		"labels:\n  app: web\n  tier: {a: [1]}\n  app: 'web'\n  tier: {a: [1]}":              `{"labels":{"app":"web","tier":{"a":[1]}}}`,
		// These are the escapes of section 5.7 of YAML 1.2.2.
		`a: "\0\a\b\t\` + "\t" + `\n\v\f\r\e\ \"\/\\\N\_\L\P\x41\u00e9\U0001F600"`: `{"a":"\u0000\u0007\b\t\t\n\u000b\f\r\u001b \"/\\` + "\u0085\u00a0" + `\u2028\u2029Aé😀"}`,
	} {
		documents := testsupport.RequireValue(ParseValues("file", []byte(text)))
		testsupport.AssertEqual(t, text, string(testsupport.RequireValue(json.Marshal(documents[0]))), expected)
	}
}

func TestAmbiguousOrUnboundedFileIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"a: 1\nb: 2\na: 3":                      `file:3: "a" appears twice in the document, with different values`,
		"{\n// comment\n\"a\": 1,\n\"a\": 2\n}": `file:4: "a" appears twice`,
		"a: &a [*a]":                            "1000 levels",
		strings.Repeat("[", 3_000_000):          "depth",
	} {
		if _, err := ParseValues("file", []byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q gives the error %v; expected %q", text, err, expected)
		}
	}
}
