package configfile

import (
	"fmt"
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

func TestAllocationsOfARevertAreLinearInTheNumberOfAliases(t *testing.T) {
	countAllocations := func(aliasCount int) float64 {
		content := "defaults: &defaults\n  timeout: 5\ntenants:\n"
		for index := range aliasCount {
			content += fmt.Sprintf("  tenant%d:\n    <<: *defaults\n    database: a\n", index)
		}
		path := createFile(t, "a.yaml", content)
		defer requireContent(t, path, content)
		return testing.AllocsPerRun(1, func() {
			var outline Outline
			for _, value := range []string{"6", "5"} {
				document := testsupport.RequireValue(Read(path))
				document.Outline, document.IsRevert = outline, value == "5"
				document.UpdateOutline([]string{"defaults.timeout"})
				outline = document.Outline
				testsupport.RequireNoError(t, document.WriteValues(map[string]string{"defaults.timeout": value}))
			}
		})
	}
	if small, large := countAllocations(40), countAllocations(160); large > 5*small {
		t.Errorf("40 aliases need %.0f allocations, and 160 need %.0f", small, large)
	}
}
