package mix

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

// Each change is committed before the next one is resolved.
func TestEditsFollowTheCommittedConfigAndInvert(t *testing.T) {
	f := newSmallFleet(t)
	for _, step := range []struct{ change, edits, inverse string }{
		{
			"edits: [{services: [api], zones: [east-1], multiply: {threads: 2}}]",
			"[threads of api in east-1 from 16 to 32]", "[threads of api in east-1 from 32 to 16]",
		},
		{
			"services: [api], multiply: {threads: 0.5}",
			"[threads of api from 16 to 8 threads of api in east-1 from 32 to 16]", "[threads of api from 8 to 16 threads of api in east-1 from 16 to 32]",
		},
		{"services: [web], set: {db: {pool: {max: 50}}}", "[db.pool.max of web from 10 to 50]", "[db.pool.max of web from 50 to 10]"},
		{"services: [web], set: {retries: 2}", "[retries of web from (not stated) to 2]", "[retries of web from 2 to (absent)]"},
		{"services: [web], multiply: {retries: 3}", "[retries of web from 2 to 6]", "[retries of web from 6 to 2]"},
		{"services: [web], unset: [threads]", "[threads of web from 16 to (absent)]", "[threads of web from (not stated) to 16]"},
		{`services: [web], set: {label: ""}`, `[label of web from (not stated) to ""]`, `[label of web from "" to (absent)]`},
		{"services: [web], set: {api_token: abc}", `[api_token of web from (not stated) to "(secret)"]`, `[api_token of web from "(secret)" to (absent)]`},
	} {
		change := parseChange(step.change)
		testsupport.RequireNoError(t, f.pinCommitted().NewChangeValidator().ValidateChange(change))
		testsupport.AssertEqual(t, step.change, fmt.Sprint(f.resolveEdits(change).Describe(&f.recording.Config)), step.edits)
		_, inverse, _ := f.pinRevert(f.commitChange(step.change))
		testsupport.AssertEqual(t, "inverse of "+step.change, fmt.Sprint(f.resolveEdits(inverse).Describe(&f.recording.Config)), step.inverse)
	}
}

func TestStartNoticesThatAZoneHasLostItsOwnOldValue(t *testing.T) {
	f, change := newSmallFleet(t), parseChange("services: [api], multiply: {threads: 2}")
	id := f.commitChange("services: [api], zones: [east-1], set: {threads: 4}")
	rehearsed := f.resolveEdits(change)
	f.revertRollout(id)
	testsupport.AssertEqual(t, "error", fmt.Sprint(rehearsed.CheckUnchanged(&spec.FleetConfig{}, f.resolveEdits(change), false)),
		"it was rehearsed as threads of api in east-1 from 4 to 8, and would now be threads of api in east-1 from 16 to 32")
}

func TestStartNoticesANewerSecret(t *testing.T) {
	f, change := newSmallFleet(t), parseChange("services: [api], set: {api_token: c}")
	f.commitChange("services: [api], set: {api_token: a}")
	rehearsed := f.resolveEdits(change)
	f.commitChange("services: [api], set: {api_token: b}")
	testsupport.AssertEqual(t, "the start is refused", rehearsed.CheckUnchanged(&spec.FleetConfig{}, f.resolveEdits(change), false) != nil, true)
	testsupport.AssertEqual(t, "the pinned value is a reference", IsSecretReference(resolveValue(f.pinCommitted(), nil, nil, "api_token")), true)
}
