package search

import (
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestASuggestionKeepsThePublicValueOfAKeyThatIsSecretElsewhere(t *testing.T) {
	change := testsupport.RequireValue(spec.ParseChange("change", []byte(`edits:
- {services: [api], set: {database: "postgres://api:hunter2@db/main", mode: fast}}
- {services: [web], set: {database: "postgres://db/public"}}`)))
	redacted := RedactSuggestions(&spec.FleetConfig{}, api.Suggestions{Suggestions: []api.Suggestion{{Change: &change}}}).Suggestions[0]
	testsupport.AssertEqual(t, "values of api", redacted.Change.GetEdit("api", "").Set, spec.Settings{"mode": "fast"})
	testsupport.AssertEqual(t, "value of web", redacted.Change.GetEdit("web", "").Set["database"], "postgres://db/public")
	testsupport.AssertEqual(t, "description", redacted.Description, secretKeysNotice+"database")
}
