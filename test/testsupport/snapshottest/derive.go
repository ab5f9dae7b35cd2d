package snapshottest

import (
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

// CommitChange returns base with a change, which must have no zones, pushed after its recording.
func CommitChange(t testsupport.Failer, base *snapshot.Snapshot, change *spec.Change) *snapshot.Snapshot {
	t.Helper()
	var mix snapshot.Mix
	for _, service := range base.ServiceNames() {
		if change.TargetsService(service) {
			mix.Pushes = append(mix.Pushes, snapshot.Push{Service: service, Edit: change.GetEdit(service, "")})
		}
	}
	derived, err := base.DeriveMix(mix)
	testsupport.RequireNoError(t, err)
	return derived
}
