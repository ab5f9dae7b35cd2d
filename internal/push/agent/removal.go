package agent

import (
	"maps"
	"slices"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/internal/push/revision"
)

// ownValuesKey holds the path of the config file if its last read gave a key that the agent did not add, and otherwise noOwnValues.
const (
	ownValuesKey = "own_values"
	noOwnValues  = "\x00"
)

// listAddedKeys returns the keys that the config file lacked before the agent's first write of them, or that had only such members.
func listAddedKeys(state *twinv1.HostState) (keys []string) {
	isOwn := func(leaf revision.Leaf) bool {
		return !slices.ContainsFunc(keys, func(added string) bool { return revision.Path(added).Contains(leaf.Path) })
	}
	// Members precede their mapping.
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(state.GetValues()))) {
		held := state.GetValues()[key]
		original, err := revision.ParseValues(revision.Path(key), held.GetOriginal())
		if held.Written != nil && err == nil && !slices.ContainsFunc(original, isOwn) {
			keys = append(keys, key)
		}
	}
	return keys
}

// trackOwnValues makes a missing file unreadable if it had the host's own values: a new one would lack them, and a revert would take
// them for absent. Any other file is created again, as a temporary file system needs after a boot. state is that of h.machine.
func (t *fileTarget) trackOwnValues(h *host, state *twinv1.HostState) error {
	t.listAddedKeys = func() []string {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return listAddedKeys(state)
	}
	stored, err := t.store.getValue(ownValuesKey)
	t.storedOwnValues = string(stored)
	hadOwnValues := t.storedOwnValues == t.options.ConfigPath
	if stored == nil { // An older release stored only the reported keys.
		addedKeys := listAddedKeys(state)
		for key, held := range state.GetValues() {
			isRelated := func(added string) bool { return revision.Path(added).Overlaps(revision.Path(key)) }
			hadOwnValues = hadOwnValues || held.GetValue() != "" && !slices.ContainsFunc(addedKeys, isRelated)
		}
	}
	if hadOwnValues {
		t.file.ExpectContent()
	}
	return err
}

// readDocument also updates ownValuesKey.
func (t *fileTarget) readDocument() (*configfile.Document, error) {
	t.ownValuesMutex.Lock()
	defer t.ownValuesMutex.Unlock()
	document, err := t.file.ReadDocument()
	if err != nil || t.listAddedKeys == nil {
		return document, err
	}
	ownValues := noOwnValues
	if document.HasOtherKey(t.listAddedKeys()) {
		ownValues = t.options.ConfigPath
	}
	if ownValues != t.storedOwnValues {
		if err := t.store.putValue(ownValuesKey, []byte(ownValues)); err != nil {
			return nil, err
		}
		t.storedOwnValues = ownValues
	}
	return document, nil
}
