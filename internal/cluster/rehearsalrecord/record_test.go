package rehearsalrecord

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/scenarioset"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestBuiltInScenarioHasTheDescriptionOfItsRelease(t *testing.T) {
	const releasedText = "The controllers see no metrics during the push."
	for modelVersion, expected := range map[int]bool{0: false, 4: true, 5: false} {
		var record Record
		hasReleasedText := false
		for _, builtIn := range scenarioset.GetBuiltIn() {
			definition := testsupport.RequireValue(record.GetScenarioDefinition(ledger.ScenarioReference{Digest: builtIn.Digest}, modelVersion))
			hasReleasedText = hasReleasedText || strings.Contains(string(definition), releasedText)
		}
		if hasReleasedText != expected {
			t.Errorf("model version %d has the description of bc927a7: %t; expected %t", modelVersion, hasReleasedText, expected)
		}
	}
}
