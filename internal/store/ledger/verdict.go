package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Results of a verdict.
const (
	ResultPass = "pass"
	ResultFail = "fail"
)

// VerdictKey identifies a verdict by the content digests of its inputs.
type VerdictKey struct {
	Change   string `json:"change"`
	Snapshot string `json:"snapshot"`
	Scenario string `json:"scenario"`
}

func (k VerdictKey) encode() string {
	return k.Change + keySeparator + k.Snapshot + keySeparator + k.Scenario
}

// Verdict is the write-once result of one scenario.
type Verdict struct {
	Key VerdictKey `json:"key,omitzero"`
	// Result is ResultPass or ResultFail.
	Result string `json:"result"`
	// Canonical is the deterministic encoding of all pure fields. The ledger compares it bytewise.
	Canonical []byte `json:"canonical,omitempty"`
	// Stats and Reporter describe the execution that saved the verdict, and are not compared.
	Stats    json.RawMessage `json:"stats,omitempty"`
	Reporter string          `json:"reporter,omitempty"`
	// AlarmUnixNano is the RaisedAt of the latest alarm after which all runs of the verdict have been executed, or 0.
	// A later execution with an equal result raises it.
	AlarmUnixNano int64 `json:"alarm_unix_nano,omitempty"`
	// SavedAt is set by the ledger.
	SavedAt time.Time `json:"saved_at,omitzero"`
}

// verdictHeader is the first line of a stored verdict. The canonical bytes follow it, and
// compress better than their base64 form.
type verdictHeader struct {
	Result   string          `json:"result"`
	Stats    json.RawMessage `json:"stats,omitempty"`
	Reporter string          `json:"reporter,omitempty"`
	SavedAt  time.Time       `json:"saved_at"`
	// AlarmUnixNano is 0 before version4.
	AlarmUnixNano int64 `json:"alarm_unix_nano,omitempty"`
}

// SaveOutcome tells how a reported verdict relates to the saved one.
type SaveOutcome string

// Outcomes of SaveVerdicts.
const (
	// VerdictCreated means that the key had no verdict.
	VerdictCreated SaveOutcome = "created"
	// VerdictConfirmed means that an equal verdict was already saved, possibly by this same call.
	VerdictConfirmed SaveOutcome = "confirmed"
	// VerdictMismatch means that a different verdict stays saved, and that an Alarm was raised.
	VerdictMismatch SaveOutcome = "mismatch"
)

// Alarm records a result that differed from the saved verdict. It permanently closes the gate for
// Key.Change, and makes every earlier passing verdict suspect.
type Alarm struct {
	Key         VerdictKey `json:"key"`
	Conflicting Verdict    `json:"conflicting"`
	RaisedAt    time.Time  `json:"raised_at"`
}

// Earlier releases saved each verdict with one of these commands, which their logs still contain.
var (
	_ = defineCommand("save_verdict", version1, applySaveVerdict)
	_ = defineCommand("save_execution", version1, applyVerdictReport)
)

func applySaveVerdict(tx *transaction, verdict Verdict) (SaveOutcome, error) {
	key := verdict.Key
	if err := checkIdentifiers("verdict key digest", key.Change, key.Snapshot, key.Scenario); err != nil {
		return "", err
	}
	if verdict.Result != ResultPass && verdict.Result != ResultFail {
		return "", newRefusal(ErrInvalid, "verdict result %q must be %q or %q", verdict.Result, ResultPass, ResultFail)
	}
	if len(verdict.Canonical) == 0 {
		return "", newRefusal(ErrInvalid, "verdict has no canonical encoding")
	}
	if verdict.AlarmUnixNano != 0 && !tx.HasVersion4() {
		verdict.AlarmUnixNano = 0
	}
	reported := verdict
	verdict.SavedAt = tx.now
	encoded, err := encodeVerdict(&verdict)
	if err != nil {
		return "", err
	}
	saved, found := tx.GetVerdict(key)
	if !found {
		tx.batch.Set(TableVerdicts, key.encode(), encoded)
		return VerdictCreated, nil
	}
	if saved.Result == verdict.Result && bytes.Equal(saved.Canonical, verdict.Canonical) {
		if verdict.AlarmUnixNano > saved.AlarmUnixNano {
			saved.AlarmUnixNano = verdict.AlarmUnixNano
			encoded, _ = encodeVerdict(&saved) // It was encoded before.
			tx.batch.Set(TableVerdicts, key.encode(), encoded)
		}
		return VerdictConfirmed, nil
	}
	alarmKey := fmt.Sprintf("%s%s%s%x", key.encode(), keySeparator, verdict.Result, sha256.Sum256(verdict.Canonical))
	if _, raised := tx.batch.Get(TableAlarms, alarmKey); !raised {
		alarm := Alarm{Key: key, Conflicting: reported, RaisedAt: tx.now}
		// The times of commands are not ordered, and those of one batch are equal.
		if latest := tx.getLatestAlarmUnixNano(); latest >= tx.now.UnixNano() {
			alarm.RaisedAt = time.Unix(0, latest+1).UTC()
		}
		tx.putRecord(TableAlarms, alarmKey, alarm)
	}
	return VerdictMismatch, nil
}

func encodeVerdict(verdict *Verdict) ([]byte, error) {
	header, err := json.Marshal(&verdictHeader{
		Result: verdict.Result, Stats: verdict.Stats, Reporter: verdict.Reporter, SavedAt: verdict.SavedAt, AlarmUnixNano: verdict.AlarmUnixNano,
	})
	if err != nil || bytes.ContainsRune(header, '\n') {
		return nil, newRefusal(ErrInvalid, "verdict statistics must be one line of JSON")
	}
	return slices.Concat(header, []byte{'\n'}, verdict.Canonical), nil
}

// getLatestAlarmUnixNano returns 0 without an alarm, and before version4.
func (v *View) getLatestAlarmUnixNano() (latest int64) {
	if !v.HasVersion4() {
		return 0
	}
	for _, alarm := range v.ListAlarms("") {
		latest = max(latest, alarm.RaisedAt.UnixNano())
	}
	return latest
}

// isSuspect reports whether a passing verdict may rest on a run from before the alarm at alarmUnixNano. Changes share
// runs, and nothing shows which run was wrong.
func (v *Verdict) isSuspect(alarmUnixNano int64) bool {
	return v.Result == ResultPass && v.AlarmUnixNano < alarmUnixNano
}

// RemoveSuspects deletes the verdicts that open no gate until an execution after the latest alarm has confirmed them.
// It returns its argument.
func (v *View) RemoveSuspects(verdicts map[string]Verdict) map[string]Verdict {
	alarmUnixNano := v.getLatestAlarmUnixNano()
	maps.DeleteFunc(verdicts, func(_ string, verdict Verdict) bool { return verdict.isSuspect(alarmUnixNano) })
	return verdicts
}

// GetVerdict returns the saved verdict for key.
func (v *View) GetVerdict(key VerdictKey) (Verdict, bool) {
	data, found := v.reader.Get(TableVerdicts, key.encode())
	if !found {
		return Verdict{}, false
	}
	return v.decodeVerdict(key, data), true
}

// GetVerdicts returns the saved verdicts of a change on a snapshot, by scenario digest.
func (v *View) GetVerdicts(change, snapshot string) map[string]Verdict {
	verdicts, key := map[string]Verdict{}, VerdictKey{Change: change, Snapshot: snapshot}
	prefix := key.encode()
	for encodedKey, data := range v.reader.Scan(TableVerdicts, prefix) {
		key.Scenario = encodedKey[len(prefix):]
		verdicts[key.Scenario] = v.decodeVerdict(key, bytes.Clone(data))
	}
	return verdicts
}

// anticipateVerdicts speeds up the saving of a new rehearsal's verdicts.
func (tx *transaction) anticipateVerdicts(rehearsal *Rehearsal) {
	scenarioDigests := make([]string, len(rehearsal.Scenarios))
	for index, scenario := range rehearsal.Scenarios {
		scenarioDigests[index] = scenario.Digest
	}
	tx.batch.AnticipateKeys(TableVerdicts, rehearsal.GetVerdictKey("").encode(), scenarioDigests)
}

// decodeVerdict retains data.
func (v *View) decodeVerdict(key VerdictKey, data []byte) Verdict {
	line, canonical, _ := bytes.Cut(data, []byte{'\n'})
	header := decodeRecord[verdictHeader](v, line)
	return Verdict{
		Key: key, Result: header.Result, Canonical: canonical, Stats: header.Stats, Reporter: header.Reporter,
		SavedAt: header.SavedAt, AlarmUnixNano: header.AlarmUnixNano,
	}
}

// ListAlarms returns the alarms of the change with digest change, or all alarms if it is empty.
func (v *View) ListAlarms(change string) []Alarm {
	if change != "" {
		change += keySeparator
	}
	return slices.Collect(scanRecords[Alarm](v, TableAlarms, change))
}
