package ledger

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kobaltline/twin/internal/store/ledger/replication"
	"github.com/kobaltline/twin/internal/store/ledger/schema"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
)

// WriteState streams everything in the view to output, with a version and a checksum.
func (v *View) WriteState(output io.Writer) error { return v.reader.WriteState(output) }

// VerifyState checks a stream from View.WriteState without storing it, and returns its View.ListChunks.
func VerifyState(input io.Reader) ([]string, error) {
	referenced := map[string]bool{}
	err := storage.VerifyState(input, tableSnapshotChunks, func(value []byte) error {
		var chunks []string
		err := json.Unmarshal(value, &chunks)
		for _, digest := range chunks {
			referenced[digest] = true
		}
		return err
	})
	return slices.Sorted(maps.Keys(referenced)), err
}

// ReadStopped calls read with the state in the data directory of a stopped server, which it does not change.
// The state includes the whole log: an entry that the server has not applied may have been acknowledged.
func ReadStopped(dataDirectory string, read func(*View) error) error {
	return replication.ReadStopped(getStorageOptions(dataDirectory), applyEntry, func(reader *storage.Reader) error {
		return read(&View{reader: reader})
	})
}

// Restore is Bootstrap with the content of a stream from View.WriteState. Replicas restored from
// the same stream form a new cluster, which ignores the replicas of the original one. It starts
// with a fleet-wide halt, because the stream lacks the halts and reverts that followed it.
// Each of operatorSecrets becomes an operator token, and must be the same for all replicas.
func Restore(dataDirectory string, input io.Reader, operatorSecrets ...string) error {
	return storage.Restore(getStorageOptions(dataDirectory), input, strings.Join(operatorSecrets, " "), func(batch *storage.Batch, clusterID storage.ClusterID) error {
		// Each replica is restored by itself, so the halt takes its ID and its time from the stream.
		tx := newTransaction(batch, time.Time{})
		recording, _ := tx.GetLatestRecording()
		tx.now = recording.CreatedAt
		if event, found := getRecord[Event](tx.View, TableHistory, formatIndexKey(tx.getCounter(eventCounter))); found && event.Time.After(tx.now) {
			tx.now = event.Time
		}
		for _, secret := range operatorSecrets {
			if err := tx.addRestoredOperator(secret); err != nil {
				return err
			}
		}
		tx.renewHaltIDs(clusterID)
		tx.awaitArchive()
		tx.putRecord(tableCounters, pendingRestoreCounter, 1)
		_, err := applyHalt(tx, HaltRecord{ID: fmt.Sprintf("%s%x", schema.RestoreHaltPrefix, clusterID[:8]), CreatedBy: restoreActor})
		return err
	})
}

// restoredOperatorName is the name of a token that Restore adds.
const restoredOperatorName = "restored-operator"

// tokenSecretPattern matches a result of NewTokenSecret.
var tokenSecretPattern = regexp.MustCompile(`^twin_[A-Z2-7]{26,}$`)

// addRestoredOperator gives access to a ledger whose operator tokens have all been replaced since its backup.
// It neither renews nor promotes a token that the backup has.
func (tx *transaction) addRestoredOperator(secret string) error {
	if !tokenSecretPattern.MatchString(secret) {
		return newRefusal(ErrInvalid, "the operator token must be `twin_` followed by at least 26 random characters of A-Z and 2-7")
	}
	hash := hashSecret(secret)
	if id, isKnown := getRecord[string](tx.View, tableTokenHashes, hash); isKnown {
		if token, isValid := tx.AuthenticateToken(secret); !isValid || token.Role != RoleOperator || !token.ExpiresAt.IsZero() {
			return newRefusal(ErrInvalid, "the backup has the operator token as token %s, which is revoked, expires or has another role; use a new one", id)
		}
		return nil
	}
	_, err := applyCreateToken(tx, createTokenInput{ID: hashSecret(hash)[:tokenIDLength], Name: restoredOperatorName, Role: RoleOperator, Hash: hash})
	return err
}

// renewHaltIDs replaces each halt in force by a copy with a new ID. It may have been resumed after the backup,
// and relays and agents ignore the ID of a halt whose resume they have seen.
func (tx *transaction) renewHaltIDs(clusterID storage.ClusterID) {
	for index, halt := range tx.ListHalts() {
		renewed := halt
		renewed.ID, halt.IsCleared = fmt.Sprintf("%s%x-%d", schema.RestoreHaltPrefix, clusterID[:8], index), true
		renewed.IncidentRollouts = nil
		tx.putHalt(renewed)
		tx.putHalt(halt)
	}
}

// CheckNotBootstrapped returns ErrAlreadyBootstrapped if dataDirectory contains a ledger.
func CheckNotBootstrapped(dataDirectory string) error {
	return storage.CheckNotExists(getStorageOptions(dataDirectory))
}
