package configfile

import (
	"strconv"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestCheckEditRefusesATemplateThatQuotingWouldChange(t *testing.T) {
	for spelling, expectsRefusal := range map[string]bool{
		`<%= 2 %>`: true, `'<%= ENV["A"] %>'`: true, `"<%= 2 %>"`: false, `'<%= 2 %>'`: false,
		`<% if a %>1<% end %>`: true, `<%-if a-%>1<%end%>`: true,
		`<%PRI%>%msg%`: false, `'<%-5level> "%msg" <%d>'`: false, `a <% b`: false,
	} {
		const unedited = "other: <%= ENV[\"B\"] %>\npool: "
		err := CheckEdit([]byte(unedited+"1\n"), []byte(unedited+spelling+"\n"), map[string]string{"pool": strconv.Quote(strings.Trim(spelling, `"'`))})
		if (err != nil) != expectsRefusal || err != nil && !strings.Contains(err.Error(), "ERB template") {
			t.Errorf("the error for %s is %v; expectsRefusal is %t", spelling, err, expectsRefusal)
		}
	}
}

func TestTemplateKeepsItsQuotesOrIsRefused(t *testing.T) {
	for _, test := range []struct {
		oldText, newText, value string
		expectsRefusal          bool
	}{
		{"\n  - limit: ${A}\n    host: a", "\n  - limit: ${A}\n    host: b", `[{"host":"b","limit":"${A}"}]`, false},
		{"\n  - ${A}\n  - '${B}'", "\n  - ${A}\n  - '${C}'\n  - ${A}", `["${A}","${C}","${A}"]`, false},
		{"${PORT:-80}", "${PORT:-81}", `"${PORT:-81}"`, false},
		{":debug", ":info", `":info"`, false},
		{`<%= ENV["A"] %>`, `<%= ENV["B"] %>`, `"<%= ENV[\"B\"] %>"`, true},
		{"${A}", `"${B}"`, `"${B}"`, false},
		{"${A}", "${B}", `"${B}"`, true},
		{"${A}", `"${A:-1}"`, `"${A:-1}"`, true},
		{"80", "${PORT}", `"${PORT}"`, true},
		{"80", `"${PORT}"`, `"${PORT}"`, false},
		{"80", "${PORT:80}", `"${PORT:80}"`, false},
		{"a", "http://${HOST}/a", `"http://${HOST}/a"`, false},
		{"a", ":8080", `":8080"`, false},
	} {
		err := CheckEdit([]byte("key: "+test.oldText), []byte("key: "+test.newText), map[string]string{"key": test.value})
		if (err != nil) != test.expectsRefusal {
			t.Errorf("the error for %q is %v; expectsRefusal is %t", test.newText, err, test.expectsRefusal)
		}
	}
	document := testsupport.RequireValue(Read(createFile(t, "a.yaml", "a:\n  - ${A}\n")))
	testsupport.RequireNoError(t, document.WriteValues(map[string]string{"a": `["${A}","b"]`}))
	testsupport.AssertEqual(t, "content", string(document.content), "a:\n  - ${A}\n  - \"b\"\n")
}

func TestTemplateCannotReturnInOtherQuotes(t *testing.T) {
	for _, test := range []struct {
		first, replacedKey, current, value string
		expectsRefusal                     bool
	}{
		{"a: {code: '${A}'}", "a.code", "a: {code: 1}", `"${A}"`, false},
		{"a:\n  code: ${A}", "a.code", "a: {code: 1}", `"${A}"`, true},
		{"a:\n  code: ${A}", "a.code", "a: {code: 1}", `"${A:-1}"`, true},
		{"a:\n  code: ${A}", "a.code", "a: {code: 1}", `"${B}"`, false},
		{"a:\n  code: ${A}", "a.code", "a:\n  code: ${A:-1}", `"${A}"`, false},
		{"a:\n  code: ${A}", "a.code", `a: {code: "${A:-1}"}`, `"${A}"`, false},
		{"a:\n  code: ${A}", "a", "b: 1", `"${A}"`, true},
		{"a:\n  other: ${A}", "a", "b: 1", `"${A}"`, false},
		{"a:\n  code:\n    - ${A}", "a.code", "a: {code: [x]}", `["x","${A}"]`, true},
		{"a:\n  code: <%= 2 %>", "a.code", "a: {code: 1}", `"\u003c%= 2 %\u003e"`, true},
	} {
		originals := testsupport.RequireValue(testsupport.RequireValue(parseContent("a.yaml", []byte(test.first))).AddOriginal(nil, test.replacedKey, "api"))
		err := testsupport.RequireValue(parseContent("a.yaml", []byte(test.current))).CheckTemplateQuotes("a.code", test.value, originals)
		if (err != nil) != test.expectsRefusal {
			t.Errorf("the error for %+v is %v", test, err)
		}
	}
}
