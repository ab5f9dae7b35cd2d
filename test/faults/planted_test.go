package faults

import "testing"

func TestEachPlantedBugMatchesTheSource(t *testing.T) {
	for _, bug := range PlantedBugs {
		if _, err := bug.writeOverlay("../..", t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}
