package configfile

import (
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestCommentAfterAnAnchorIsKept(t *testing.T) {
	for content, expected := range map[string]string{
		"a: &x # why\n  k: 1 # other\n":              "# why\na:\n  k: 2 # other\n",
		"b: &x # why\n  - 1 # other\na: {k: 1}\n":    "# why\nb: &x\n  - 1 # other\na: {k: 2}\n",
		"b: &x # why\n  c:\n    d: 1\na: {k: 1}\n":   "# why\nb: &x\n  c:\n    d: 1\na: {k: 2}\n",
		"b: &x # why\n  # head\n  c: 1\na: {k: 1}\n": "# why\nb: &x\n  # head\n  c: 1\na: {k: 2}\n",
	} {
		path := createFile(t, "a.yaml", content)
		testsupport.RequireNoError(t, writeValue(path, "a.k", "2"))
		requireContent(t, path, expected)
	}
}
