package ledger

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger/storage"
	"github.com/kobaltline/twin/test/testsupport"
)

const platformKey = "platform.provision_time"

// newMigratedStateMachine returns a ledger of version2 that had these rollouts in version1. Each sets key to its ID.
func newMigratedStateMachine(t *testing.T, key string, rollouts ...rolloutV1) *stateMachine {
	m := newEmptyStateMachine(t)
	m.wallTime = time.Unix(1_800_000_000, 0)
	m.updateState(func(tx *transaction) {
		for _, r := range rollouts {
			r.Sequence, r.Checkpoint = tx.advanceSequence(rolloutSequenceCounter), json.RawMessage("{}")
			r.Change = changeV1{Services: json.RawMessage(`"all"`), Set: map[string]json.RawMessage{key: fmt.Appendf(nil, "%q", r.ID)}}
			if r.Outcome == rollout.OutcomeComplete {
				r.CompletedAt = m.wallTime
			}
			tx.putRecord(tableRolloutIndex, formatIndexKey(r.Sequence), r.ID)
			tx.putRolloutV1(&r)
		}
	})
	m.requireError(commitCommand(m, upgradeCommand, upgradeInput{Services: []string{"api", "web"}}), nil)
	return m
}

func (m *stateMachine) updateState(update func(*transaction)) {
	m.requireError(m.store.Apply(storage.Position{}, &storage.TableSet{}, func(batch *storage.Batch) error {
		update(newTransaction(batch, m.wallTime))
		return nil
	}), nil)
}

func newRolloutV1(id string, outcome rollout.Outcome, reason string) rolloutV1 {
	return rolloutV1{definitionV1: definitionV1{ID: id}, Outcome: outcome, Reason: reason}
}

func TestUpgradeGivesMigratedPlatformValuesToThePlatform(t *testing.T) {
	m := newMigratedStateMachine(t, platformKey,
		newRolloutV1("10m", rollout.OutcomeComplete, ""), newRolloutV1("20m", rollout.OutcomeComplete, ""), newRolloutV1("30m", "", ""))
	m.requireError(commitCommand(m, upgradeToVersion3Command, version3Input{}), nil)
	getValue := func(view *View) rollout.Value {
		config := view.GetServiceConfig("")
		return config.ResolveHost("", "")[platformKey].Value
	}
	testsupport.AssertEqual(t, "value after the upgrade", readState(m, getValue), `"20m"`)
	m.updateState(func(tx *transaction) {
		r, _ := tx.GetRollout("30m")
		tx.endRollout(&r, rollout.OutcomeComplete, "")
		tx.putRollout(&r)
	})
	for _, step := range [][2]string{{"30m", `"20m"`}, {"20m", `"10m"`}} {
		testsupport.AssertEqual(t, "value before the revert", readState(m, getValue), rollout.Value(fmt.Sprintf("%q", step[0])))
		m.updateState(func(tx *transaction) {
			r, _ := tx.GetRollout(step[0])
			tx.reopenRolloutLayers(&r)
		})
		testsupport.AssertEqual(t, "value after the revert", readState(m, getValue), rollout.Value(step[1]))
	}
}

func TestRevertOfAMigratedRolloutShowsACopiedValueAsDrift(t *testing.T) {
	for _, isRevertFirst := range []bool{false, true} {
		m := newMigratedStateMachine(t, "startup_time", newRolloutV1("30s", rollout.OutcomeComplete, ""))
		if !isRevertFirst {
			m.requireError(commitCommand(m, upgradeToVersion3Command, version3Input{}), nil)
		}
		m.requireError(commitCommand(m, revertRolloutCommand, Intervention{Rollout: "30s"}), nil)
		m.requireError(commitCommand(m, upgradeToVersion3Command, version3Input{}), nil)
		var recording rollout.Recording
		testsupport.RequireNoError(t, json.Unmarshal([]byte(`{"defaults": {"startup_time": "30s"}}`), &recording.Config))
		desired := rollout.NewHostResolver(&recording, "api", readState(m, getAPIConfig)).ResolveHost(rollout.Member{Name: "api-0"})
		for _, held := range []rollout.Value{`"100s"`, "", `"30s"`} {
			host := rollout.HostConfig{Keys: map[string]rollout.KeyState{"startup_time": {Original: held, Held: "=" + string(held)}}}
			drifted, _ := desired.CompareHost(&host)
			testsupport.AssertEqual(t, "drift of a host with "+string(held), len(drifted) > 0, held != `"30s"`)
		}
	}
}

func TestUpgradeNamesTheOperatorsOfMigratedInterventions(t *testing.T) {
	m := newMigratedStateMachine(t, "label",
		newRolloutV1("a", rollout.OutcomeAborted, "aborted by alice"), newRolloutV1("b", rollout.OutcomeReverted, "reverted by bob"))
	m.requireError(commitCommand(m, upgradeToVersion3Command, version3Input{}), nil)
	var events []string
	for _, event := range readState(m, func(view *View) []Event { return slices.Collect(view.ScanHistory("")) }) {
		events = append(events, fmt.Sprint(event.Rollout, " ", event.Kind, " ", event.Actor))
	}
	testsupport.AssertEqual(t, "history", events, []string{"b revert_finished ", "b reverted bob", "b started ", "a aborted alice", "a started "})
}

func TestEventsOfVersion2KeepTheirWebhookID(t *testing.T) {
	m := newMigratedStateMachine(t, "label", newRolloutV1("a", "", ""))
	m.requireError(commitCommand(m, upgradeToVersion3Command, version3Input{}), nil)
	m.requireError(commitCommand(m, haltCommand, rollout.HaltRecord{ID: "halt", CreatedBy: "operator"}), nil)
	testsupport.AssertEqual(t, "PrecedesVersion3 of the halt and the start", readState(m, func(view *View) (results []bool) {
		for event := range view.ScanHistory("") {
			results = append(results, view.PrecedesVersion3(event))
		}
		return results
	}), []bool{false, true})
}

func TestCopyOfARecordingIsNoFurtherRecording(t *testing.T) {
	for _, source := range []string{"recording", ""} {
		m := newStateMachine(t, "{}")
		copied := Snapshot{ID: "copy", Source: source, CreatedBy: gateActor, RecordingEnd: m.wallTime}
		m.requireError(commitCommand(m, addSnapshotCommand, addSnapshotInput{Snapshot: copied}), nil)
		r := &rollout.Rollout{StageFailure: &rollout.StageFailure{Recordings: []string{"failed", "recording"}}}
		m.requireError(readState(m, func(view *View) error {
			_, err := view.CheckStageFailure(r)
			return err
		}), ErrGateRefused)
	}
}
