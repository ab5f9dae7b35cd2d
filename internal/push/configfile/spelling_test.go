package configfile

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestWriteKeepsTheQuotesOfOtherScalars(t *testing.T) {
	for _, entry := range []string{
		"[:day, :month]", "{:on: :timeout}", "\n  - [:critical, 2]", "[$PORT:80, http://a:80/b]", `<%= ENV["X"] || "😀" %>`, `'<%= "😀" + ''a'' %>'`, "scalar0x 😀",
	} {
		content := strings.ReplaceAll("other: "+entry+"\nkey: "+entry+"\n", ": \n", ":\n")
		pushed, reverted := pushAndRevert(t, "a.yaml", content, map[string]string{"key": "1"})
		testsupport.AssertEqual(t, "pushed content", pushed, content[:strings.Index(content, "key:")]+"key: 1\n")
		testsupport.AssertEqual(t, "reverted content", reverted, content)
	}
}

func TestWriteKeepsUnpairedSurrogates(t *testing.T) {
	const content = `{
  "pattern": "[\ud800-\udbff][\udc00-\udfff]",
  "\udc00": 1,
  "key": [
    "\uD800"
  ]
}
`
	pushed, reverted := pushAndRevert(t, "a.json", content, map[string]string{"key": "1"})
	testsupport.AssertEqual(t, "pushed content", pushed, content[:strings.Index(content, `"key"`)]+"\"key\": 1\n}\n")
	testsupport.AssertEqual(t, "reverted content", reverted, content)
	pushed, _ = pushAndRevert(t, "a.yaml", "key: 1\n", map[string]string{"key": `"\ud800"`})
	testsupport.AssertEqual(t, "YAML content", pushed, "key: \"\ufffd\"\n")
}

func TestCheckEditRefusesAnEditOfOnlyQuotesOrATag(t *testing.T) {
	for _, test := range []struct {
		oldText, newText, value string
		expectsRefusal          bool
	}{
		{"NO", `"NO"`, `"NO"`, true},
		{`"NO"`, "NO", `"NO"`, true},
		{"2024-01-01", `"2024-01-01"`, `"2024-01-01"`, true},
		{"[22:22]", `["22:22"]`, `["22:22"]`, true},
		{"!ENV DB", "DB", `"DB"`, true},
		{"{NO: 1}", `{"NO": 1}`, `{"NO":1}`, true},
		{"[22:22]", `["22:22", "80:80"]`, `["22:22","80:80"]`, false},
		{"SE", `"NO"`, `"NO"`, false},
		{"SE", `"SE"`, `"SE"`, false},
		{"'NO'", `"NO"`, `"NO"`, false},
		{"1", `"1"`, `"1"`, false},
	} {
		err := CheckEdit([]byte("key: "+test.oldText), []byte("key: "+test.newText), map[string]string{"key": test.value})
		if (err != nil) != test.expectsRefusal {
			t.Errorf("the error for %+v is %v", test, err)
		}
	}
}

func TestPlainScalarOfAnotherTypeDiffersFromItsString(t *testing.T) {
	value := testsupport.RequireValue(testsupport.RequireValue(parseContent("a.yaml", []byte("country: NO\n"))).GetValue("country"))
	knownbug.Expect(t, "pushed-string-stays-unquoted", value == `"NO"`, "a host with the plain NO reports the pushed string, so it gets no write")
}
