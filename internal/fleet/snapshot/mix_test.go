package snapshot_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

func setRetries(count int) spec.Edit {
	return spec.Edit{Set: spec.Settings{"max_retries": spec.Value(fmt.Sprint(count))}}
}

// reopenDerived returns the snapshot of mix as a worker that holds base opens it.
func reopenDerived(t *testing.T, base *snapshot.Snapshot, mix snapshot.Mix) *snapshot.Snapshot {
	derived := testsupport.RequireValue(base.DeriveMix(mix))
	manifest := testsupport.RequireValue(snapshot.OpenManifest(t.Context(), derived.ID, derived.FetchChunk))
	opened := testsupport.RequireValue(base.OpenDerived(t.Context(), derived.ID, manifest, derived.FetchChunk))
	whole := testsupport.RequireValue(snapshot.OpenTopology(t.Context(), derived.ID, derived.FetchChunk))
	testsupport.AssertEqual(t, "mix without the base", whole.Mix, opened.Mix)
	return opened
}

// listRetries returns max_retries of each recorded host of web, and then of a new host.
func listRetries(source *snapshot.Snapshot, listEdits func(*snapshot.Host) []spec.Edit) (counts []int) {
	slots := source.Services[0].Slots
	for _, host := range []*snapshot.Host{&slots[0].Host, &slots[1].Host, &slots[2].Host, nil} {
		counts = append(counts, testsupport.RequireValue(source.Config.Resolve("web", spec.Inferred{}, listEdits(host)...)).MaxRetries)
	}
	return counts
}

func TestRecordingReflectsAPushFromItsApplication(t *testing.T) {
	base := createTinySnapshot(t)
	derived := reopenDerived(t, base, snapshot.Mix{Pushes: []snapshot.Push{
		{Edit: setRetries(4), Previous: setRetries(3), AppliedUnixMilli: base.SampleTime(99).UnixMilli() + 1},
		{Service: "web", Edit: setRetries(5), Previous: setRetries(4), AppliedUnixMilli: base.SampleTime(200).UnixMilli()},
		{Service: "web", Hosts: []string{base.Services[0].Slots[1].Name}, Edit: setRetries(6), Previous: setRetries(5)},
	}})
	testsupport.AssertEqual(t, "samples", derived.ListPushSamples("web"), []int{100, 200})
	for sample, expected := range map[int]int{99: 3, 100: 4, 199: 4, 200: 5, base.SampleCount - 1: 5} {
		actual := listRetries(derived, func(host *snapshot.Host) []spec.Edit { return derived.ListRecordedEdits("web", host, sample) })
		testsupport.AssertEqual(t, fmt.Sprint("recorded values at sample ", sample), actual, []int{expected, expected, expected, expected})
	}
	current := listRetries(derived, func(host *snapshot.Host) []spec.Edit { return derived.ListCurrentEdits("web", host) })
	testsupport.AssertEqual(t, "current values", current, []int{5, 6, 5, 5})
	testsupport.AssertEqual(t, "is uniform", derived.HasUniformConfig("web", nil), false)
	testsupport.AssertEqual(t, "ID without the mix", testsupport.RequireValue(derived.DeriveMix(snapshot.Mix{})).ID, base.ID)
}

func TestStageLimitsTheChangeAndFixesItsProducts(t *testing.T) {
	base := createTinySnapshot(t)
	slots := base.Services[0].Slots
	change := spec.NewChange(spec.ServiceSet{}, spec.Edit{Multiply: map[string]spec.Ratio{"max_retries": 2 * spec.One}})
	listCandidateRetries := func(source *snapshot.Snapshot) []int {
		return listRetries(source, func(host *snapshot.Host) []spec.Edit {
			edit, _ := source.GetChangeEdit(change, "web", host)
			return []spec.Edit{edit}
		})
	}
	testsupport.AssertEqual(t, "without a stage", listCandidateRetries(base), []int{4, 4, 4, 4})
	staged := reopenDerived(t, base, snapshot.Mix{Stage: []snapshot.Push{
		{Service: "web", Hosts: []string{slots[2].Name, slots[0].Name}, Edit: setRetries(9)},
	}})
	testsupport.AssertEqual(t, "with a stage", listCandidateRetries(staged), []int{9, 2, 9, 2})
}

func TestSnapshotsHoldNoSecretValue(t *testing.T) {
	fleet := createTinySnapshot(t).Fleet
	secret := spec.Edit{Set: spec.Settings{"db.password": "hunter2"}}
	fleet.Config = spec.FleetConfig{Defaults: secret.Set, Services: map[string]spec.Settings{"web": secret.Set}}
	pushes := []snapshot.Push{{Service: "web", Edit: secret, Previous: secret}}
	derived := testsupport.RequireValue(testsupport.RequireValue(snapshot.New(fleet, nil)).DeriveMix(snapshot.Mix{Pushes: pushes, Stage: pushes}))
	opened := testsupport.RequireValue(snapshot.OpenTopology(t.Context(), derived.ID, derived.FetchChunk))
	text := string(testsupport.RequireValue(json.Marshal([]any{opened.Config, opened.Mix})))
	if strings.Contains(text, "hunter2") || strings.Count(text, string(spec.RedactedValue)) != 6 {
		t.Errorf("expected six redacted values in %s", text)
	}
	testsupport.AssertEqual(t, "the caller's value", secret.Set["db.password"], "hunter2")
}

func TestSuccessiveMixesShareMostChunks(t *testing.T) {
	base := createTinySnapshot(t)
	var mix snapshot.Mix
	for index := range 20_000 {
		mix.Pushes = append(mix.Pushes, snapshot.Push{Service: fmt.Sprint("service-", index), Edit: setRetries(index % 97), AppliedUnixMilli: 1})
	}
	first := testsupport.RequireValue(base.DeriveMix(mix))
	mix.Pushes = append(mix.Pushes, snapshot.Push{Service: "web", Edit: setRetries(1)})
	if totalBytes, newBytes := measureUpload(first, testsupport.RequireValue(base.DeriveMix(mix))); newBytes*4 > totalBytes {
		t.Errorf("%d of %d bytes are new; expected at most a quarter", newBytes, totalBytes)
	}
}
