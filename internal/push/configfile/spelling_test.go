package configfile

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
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

func TestStylesTellAScalarOfAnotherTypeFromItsString(t *testing.T) {
	document := testsupport.RequireValue(parseContent("a.yaml", []byte("a: NO\nb: \"NO\"\nc:\n  d.e: !ENV X\n  f: [1, true, x, {z: on, 5: $X}]\ng: !!str 1\n")))
	expected := map[string]string{"a": "0=plain", "c.d.e": "0=!ENV", "c.f": "5=plain 6=template-plain 8=plain"}
	testsupport.AssertEqual(t, "styles", document.IndexStyles([]string{"a", "b", "c", "g"}), expected)
}

func TestCheckEditRequiresTheNamesOfANewBuiltInKey(t *testing.T) {
	values := map[string]string{"autoscaler.max_hosts": "80"}
	for _, test := range []struct {
		oldText, newText         string
		isNested, expectsRefusal bool
	}{
		{"mode: old\n", "autoscaler: {max_hosts: 80}\n", true, false},
		{"", "autoscaler: {max_hosts: 80}\n", true, false},
		{"mode: old\n", "autoscaler.max_hosts: 80\n", false, false},
		{"autoscaler: {own: 1}\n", "autoscaler.max_hosts: 80\n", false, true},
	} {
		oldContent, newContent := []byte(test.oldText), []byte(test.oldText+test.newText)
		testsupport.AssertEqual(t, "refusal of "+string(newContent), CheckEdit(oldContent, newContent, values) != nil, test.expectsRefusal)
		testsupport.AssertEqual(t, "nesting of "+string(newContent), IsNestedInOrder(ListOrder(oldContent, newContent), "autoscaler.max_hosts"), test.isNested)
	}
}

func TestRevertKeepsEditsOfADottedNameBesideItsKey(t *testing.T) {
	document := testsupport.RequireValue(parseContent("a.yaml", []byte("log:\n  org.a: info\n  org.a.sql: debug\n")))
	originals := testsupport.RequireValue(document.AddOriginal(nil, "log.org.a", "api"))
	document = testsupport.RequireValue(parseContent("a.yaml", []byte("log:\n  org.a: warn\n  org.a.sql: edited\n  org.a.type: added\n")))
	reverted := testsupport.RequireValue(document.applyValues(map[string]string{"log.org.a": `"info"`}, originals))
	testsupport.AssertEqual(t, "content", string(reverted), "log:\n  org.a: info\n  org.a.sql: edited\n  org.a.type: added\n")
}

func TestRevertOfANewKeyKeepsTheDottedNamesBesideIt(t *testing.T) {
	for _, content := range []string{"root: info\nshop.db: info\n", "root: info\n"} {
		document := testsupport.RequireValue(parseContent("a.yaml", []byte(content)))
		old, originals := testsupport.RequireValue(document.GetValue("shop")), testsupport.RequireValue(document.AddOriginal(nil, "shop", "api"))
		document = testsupport.RequireValue(parseContent("a.yaml", []byte("root: info\nshop.db: edited\nshop: warn\nshop.web: added\n")))
		document.IsRevert = true
		reverted := testsupport.RequireValue(document.applyValues(map[string]string{"shop": old}, originals))
		testsupport.AssertEqual(t, "content", string(reverted), "root: info\nshop.db: edited\nshop.web: added\n")
	}
}

func TestRevertOfAMappingRestoresTheOriginalsOfItsMembers(t *testing.T) {
	const content = "sites:\n  public: off # never on\n  mode: 0640\n  url: !ENV URL\n  www.example.com: 80\nlast: 1\n"
	document := testsupport.RequireValue(parseContent("a.yaml", []byte(content)))
	var originals []Original
	for _, key := range []string{"sites.mode", "sites.public", "sites.url", "sites.www.example.com"} {
		originals = append(originals, testsupport.RequireValue(document.AddOriginal(nil, key, "api"))...)
	}
	document = testsupport.RequireValue(parseContent("a.yaml", []byte("last: 1\n")))
	values := map[string]string{"sites": `{"mode":416,"public":"off","url":"URL","www":{"example":{"com":80}}}`}
	testsupport.AssertEqual(t, "content", string(testsupport.RequireValue(document.applyValues(values, originals))), content)
}

func TestRevertWritesNoCommentOfAnotherFormat(t *testing.T) {
	originals := testsupport.RequireValue(testsupport.RequireValue(parseContent("a.yaml", []byte("# \"Pool\"\npool: # \"x\"\n  size: 5 # see \"Sizing\"\n"))).AddOriginal(nil, "pool.size", "api"))
	reverted := testsupport.RequireValue(testsupport.RequireValue(parseContent("a.json", nil)).applyValues(map[string]string{"pool.size": "5"}, originals))
	testsupport.AssertEqual(t, "content", string(reverted), "{\n  \"pool\": {\n    \"size\": 5\n  }\n}\n")
}
