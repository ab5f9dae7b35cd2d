package rehearsalrecord

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/verdict"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestDocumentEncodesAsTheAPIType(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text, seconds := rapid.StringMatching(`[a-z"\\\né]*`).Draw(t, "text"), rapid.Float64Range(1e-3, 1e6).Draw(t, "seconds")
		entry := api.Verdict{Verdict: verdict.Verdict{Scenario: text, Notes: []verdict.Note{{Message: text}}}, Saved: true, Stats: verdict.Stats{CPUSeconds: seconds}}
		expected := api.Rehearsal{
			RehearsalSummary: api.RehearsalSummary{ChangeName: text, SubmittedAt: time.Unix(1e9, 1).UTC(), ElapsedSeconds: seconds, Error: api.Errorf(api.CodeTimeout, "%s", text)},
			MissingRequired:  []string{text}, Verdicts: []api.Verdict{entry}, Pending: []api.PendingScenario{{Scenario: text}},
		}
		saved := ledger.Verdict{Canonical: testsupport.RequireValue(json.Marshal(entry.Verdict)), Stats: testsupport.RequireValue(json.Marshal(entry.Stats))}
		document := Document{expected.RehearsalSummary, expected.Assessment, expected.MissingRequired, nil, []json.RawMessage{encodeSavedVerdict(saved)}, expected.Pending, nil, nil}
		var actual bytes.Buffer
		testsupport.RequireNoError(t, document.WriteJSON(&actual))
		if encoded := testsupport.RequireValue(json.Marshal(expected)); !bytes.Equal(bytes.TrimSpace(actual.Bytes()), encoded) {
			t.Fatalf("document is %s\nexpected    %s", &actual, encoded)
		}
	})
}
