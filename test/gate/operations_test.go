package gate

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestStoresWithSecretsArePrivateInAPublicDataDirectory(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	for name, process := range map[string]*localcluster.Process{"ledger": c.ListProcesses(pki.RoleServer)[0], "state": c.agents["api-0000"]} {
		path := filepath.Join(process.DataDirectory, name)
		isPrivate := func() bool { return testsupport.RequireValue(os.Stat(path)).Mode().Perm() == 0o700 }
		if !isPrivate() {
			t.Fatalf("other users can read the new directory %s", path)
		}
		process.Stop()
		testsupport.RequireNoError(t, os.Chmod(path, 0o755))
		testsupport.RequireNoError(t, process.Start())
		c.waitUntil("the existing directory is private", isPrivate)
	}
}

func TestTokenCannotHaveTheNameOfAnInternalActor(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	for _, name := range []string{"the gate", "the restore of a backup", "the gate ", "The  Gate", "the\u00a0gate", "the gate\u200b", "\uff54he gate", "twin", "Twin"} {
		if _, err := c.Client.CreateToken(t.Context(), name, api.RoleProposer); !api.HasCode(err, api.CodeInvalidInput) {
			t.Errorf("token %q: error %v; expected %s", name, err, api.CodeInvalidInput)
		}
	}
}

func TestUploadOfALostRecordingRepairsItsDerivedSnapshot(t *testing.T) {
	c := startCluster(t, localcluster.Options{}, "api")
	c.completeChange("set: {mode: fast}")
	derivedID := c.rehearseChange("services: [api], set: {threads: 12}").Snapshot
	for _, path := range testsupport.RequireValue(filepath.Glob(c.ListProcesses(pki.RoleServer)[0].DataDirectory + "/blobs/v1/chunks/*")) {
		testsupport.RequireNoError(t, os.Remove(path))
	}
	c.recordingEnd = c.recordingEnd.Add(-30 * time.Second) // The same recording.
	c.storeRecording(fleetConfig)
	testsupport.AssertEqual(t, "snapshot", c.rehearseChange("services: [api], set: {threads: 13}").Snapshot, derivedID)
	_, err := snapshot.Open(t.Context(), derivedID, c.Client.FetchChunk)
	testsupport.RequireNoError(t, err)
}
