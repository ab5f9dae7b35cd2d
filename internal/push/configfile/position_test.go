package configfile

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestWriteGivesNewNamesThePositionsOfTheNewVersion(t *testing.T) {
	for _, test := range []struct {
		oldContent, newContent string
		values                 map[string]string
	}{
		{`{"steps":{"parse":1,"emit":3}}`, `{"steps":{"parse":1,"check":2,"emit":3}}`, map[string]string{"steps.check": "2"}},
		{`{"routes":{"/**":1}}`, `{"routes":{"/admin":2,"/**":1}}`, map[string]string{"routes./admin": "2"}},
		{`{"/a~":{"/b":1}}`, `{"/a~":{"/b/c":2,"/b":1}}`, map[string]string{"/a~./b/c": "2"}},
		{`{"indexes":[]}`, `{"indexes":[{"tenant":1,"created":-1}]}`, map[string]string{"indexes": `[{"created":-1,"tenant":1}]`}},
		{`{"jobs":[0,{"b":1,"a":2}]}`, `{"jobs":[{"a":3,"b":1},0]}`, map[string]string{"jobs": `[{"a":3,"b":1},0]`}},
		{`{"m":1}`, `{"z":{"y":1,"x":2},"m":1,"c":3,"b":4}`, map[string]string{"z.x": "2", "z.y": "1", "b": "4", "c": "3"}},
		{`{"a":1,"b":2,"c":3}`, `{"a":1,"z":2,"c":3}`, map[string]string{"b": "", "z": "2"}},
	} {
		document := testsupport.RequireValue(Read(createFile(t, "a.json", test.oldContent)))
		document.Order = ListOrder([]byte(test.oldContent), []byte(test.newContent))
		testsupport.RequireNoError(t, document.WriteValues(test.values))
		testsupport.AssertEqual(t, "content", strings.Join(strings.Fields(string(document.content)), ""), test.newContent)
	}
}

func TestOrderMovesNoExistingNameOfAHost(t *testing.T) {
	document := testsupport.RequireValue(Read(createFile(t, "a.yaml", "own: &x 1\n# Last\nemit: *x\nparse: 1\n")))
	document.Order = map[string][]string{"": {"parse", "check", "absent", "emit"}}
	testsupport.RequireNoError(t, document.WriteValues(map[string]string{"check": "2"}))
	testsupport.AssertEqual(t, "content", string(document.content), "own: &x 1\ncheck: 2\n# Last\nemit: *x\nparse: 1\n")
}

func TestEditWithoutNewNamesHasNoOrder(t *testing.T) {
	testsupport.AssertEqual(t, "mappings", len(ListOrder([]byte("{b: 1, a: [{d: 1, c: 2}], e: 1}"), []byte("{b: 2, a: [{d: 1, c: 2}]}"))), 0)
}
