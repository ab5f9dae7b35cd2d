package configfile

import (
	"strconv"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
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

func TestHostThatSkipsAVersionGetsTheQuotesOfTheLastOne(t *testing.T) {
	const first, second, third = "code: ${A}\n", "code: 1\n", "code: \"${A}\"\n"
	values := map[string]string{"code": `"${A}"`}
	testsupport.RequireNoError(t, CheckEdit([]byte(first), []byte(second), map[string]string{"code": "1"}))
	testsupport.RequireNoError(t, CheckEdit([]byte(second), []byte(third), values))
	document := testsupport.RequireValue(Read(createFile(t, "a.yaml", first)))
	testsupport.RequireNoError(t, document.WriteValues(values))
	knownbug.Expect(t, "catch-up-removes-quotes-of-placeholder", string(document.content) == first, "the variable has no quotes")
}
