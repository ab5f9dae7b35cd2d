package snapshot

import "github.com/kobaltline/twin/api/spec"

// CheckModelVersion rejects a snapshot whose pinnedVersion is not ModelVersion, because runs on it would
// give other results than its saved verdicts. process names the caller in the error, such as "this worker".
func CheckModelVersion(snapshotID string, pinnedVersion int, process string) error {
	if pinnedVersion == ModelVersion {
		return nil
	}
	return spec.Errorf("", 0, "snapshot %.12s pins model version %d, and %s runs version %d: "+
		"create a snapshot with a release of model version %[4]d, or run a release of model version %[2]d",
		snapshotID, pinnedVersion, process, ModelVersion)
}
