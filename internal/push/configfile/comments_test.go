package configfile

import (
	"regexp"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestEditedListKeepsTheCommentsOfItsRemainingItems(t *testing.T) {
	for _, test := range []struct{ list, value, expected string }{
		{"\n  # 1\n  - a # 2\n  - b # 3\n  # 4\n", `["a","b","c"]`, "# 1,# 2,# 3,# 4"},
		{"\n  - a # 1\n  - b # 2\n", `["c","b"]`, "# 2"},
		{"\n  # 1\n  - name: a # 2\n    # 3\n    ports: # 4\n      - 1 # 5\n", `[{"name":"a","ports":[1,2]}]`, "# 1,# 2,# 3,# 4,# 5"},
		{"\n  - {name: a} # 1\n  - [b] # 2\n", `[{"name":"a"},["b"],"c"]`, "# 1,# 2"},
		{" [\n  a, # 1\n  b # 2\n]\n", `["a","b","c"]`, "# 1,# 2"},
	} {
		path := createFile(t, "a.yaml", "list:"+test.list+"other: 1\n")
		testsupport.RequireNoError(t, writeValue(path, "list", test.value))
		document := testsupport.RequireValue(Read(path))
		testsupport.AssertEqual(t, test.list, testsupport.RequireValue(document.GetValue("list")), test.value)
		testsupport.AssertEqual(t, test.list, strings.Join(regexp.MustCompile(`# \d`).FindAllString(string(document.content), -1), ","), test.expected)
	}
}
