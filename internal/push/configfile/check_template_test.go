package configfile

import (
	"strconv"
	"strings"
	"testing"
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
