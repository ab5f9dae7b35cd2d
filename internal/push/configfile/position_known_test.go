package configfile

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestHostThatSkipsTheRemovalOfANameGetsItsNewPosition(t *testing.T) {
	const first, second, third = "a: 1\nb: 2\n", "b: 2\n", "b: 2\na: 3\n"
	values := map[string]string{"a": "3"}
	testsupport.RequireNoError(t, CheckEdit([]byte(first), []byte(second), map[string]string{"a": ""}))
	testsupport.RequireNoError(t, CheckEdit([]byte(second), []byte(third), values))
	document := testsupport.RequireValue(Read(createFile(t, "a.yaml", first)))
	document.Order = ListOrder([]byte(second), []byte(third))
	testsupport.RequireNoError(t, document.WriteValues(values))
	knownbug.Expect(t, "catch-up-keeps-position-of-removed-name", string(document.content) == "a: 3\nb: 2\n", "a precedes b")
}
