package agent

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// Keys of the store.
const (
	// spellingKeyPrefix precedes a config key, whose configfile.Original values it holds.
	spellingKeyPrefix = "spelling/"
	outlineKey        = "outline"
)

// fileSpelling is what a request says about keys beside their values.
type fileSpelling struct {
	keys        []string
	dottedNames map[string]uint64
	styles      map[string]string
}

func newFileSpelling(document *configfile.Document, keys []string) *fileSpelling {
	return &fileSpelling{keys, document.IndexDottedNames(keys), document.IndexStyles(keys)}
}

// SpellingStore is the part of a data directory that holds how the config file has spelled its keys.
type SpellingStore struct {
	// GetValue returns nil if the key does not exist.
	GetValue func(key string) ([]byte, error)
	PutValue func(key string, value []byte) error
	// ListKeys returns the keys that start with prefix, in order.
	ListKeys func(prefix string) ([]string, error)
}

// PrepareDocument saves the spellings that the write of permit replaces, and configures document for it.
// It returns the originals that the write may restore. service is that of the host.
func (s SpellingStore) PrepareDocument(document *configfile.Document, permit *twinv1.Permit, service string) (restored []configfile.Original, err error) {
	document.IsRevert, document.Styles = rollout.IsRevert(permit), permit.GetStyles()
	document.NestedKeys, document.DottedNames, document.Order = permit.GetNestedKeys(), permit.GetDottedNames(), map[string][]string{}
	for pointer, names := range permit.GetOrders() {
		document.Order[pointer] = names.GetNames()
	}
	keys := slices.Sorted(maps.Keys(permit.GetValues()))
	if err := s.saveOutline(document, keys); err != nil {
		return nil, fmt.Errorf("save the order of names and the anchors: %w", err)
	}
	for _, key := range configfile.ListOriginalKeys(keys...) {
		originals, err := s.saveOriginal(document, permit, key, service)
		if err != nil {
			return nil, fmt.Errorf("save the value of key %q: %w", key, err)
		}
		// Once a mapping is managed, its permit restores members whose own permits have saved them.
		memberOriginals, err := s.loadMemberOriginals(key)
		if err != nil {
			return nil, fmt.Errorf("load the values of the members of key %q: %w", key, err)
		}
		for _, original := range append(originals, memberOriginals...) {
			// A host that has moved gets back what it had before its previous service's rollouts.
			if document.IsRevert || original.IsEmptySection() || original.Service != service {
				restored = append(restored, original)
			}
		}
	}
	// A write of a mapping may have replaced the member that this one restores.
	for index := 0; document.IsRevert && index < len(keys); index++ {
		parents, err := s.loadParentOriginals(keys[index])
		extracted, extractError := document.ExtractOriginal(keys[index], permit.GetValues()[keys[index]], restored, parents)
		if err := cmp.Or(err, extractError); err != nil {
			return nil, fmt.Errorf("load the values of the parents of key %q: %w", keys[index], err)
		}
		restored = append(restored, extracted...)
	}
	return restored, s.checkTemplateQuotes(document, permit)
}

// checkTemplateQuotes applies only to a forward stage, which the refusal reverses. Any other permit has values that hosts already hold.
func (s SpellingStore) checkTemplateQuotes(document *configfile.Document, permit *twinv1.Permit) error {
	if !slices.ContainsFunc(permit.GetStages(), func(stage *twinv1.PermitStage) bool { return !stage.GetReverse() && !stage.GetCatchUp() }) {
		return nil
	}
	for key, value := range permit.GetValues() {
		parents, err := s.loadParentOriginals(key)
		originals, ownError := s.loadOriginals(key)
		if err := cmp.Or(err, ownError, document.CheckTemplateQuotes(key, value, append(parents, originals...))); err != nil {
			return err
		}
	}
	return nil
}

// loadJSON leaves value as it is if storeKey does not exist.
func (s SpellingStore) loadJSON(storeKey string, value any) error {
	encoded, err := s.GetValue(storeKey)
	if encoded != nil {
		err = json.Unmarshal(encoded, value)
	}
	return err
}

func (s SpellingStore) saveJSON(storeKey string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.PutValue(storeKey, encoded)
}

func (s SpellingStore) saveOutline(document *configfile.Document, keys []string) error {
	document.Outline = configfile.Outline{}
	if err := s.loadJSON(outlineKey, &document.Outline); err != nil {
		return err
	}
	document.UpdateOutline(keys)
	return s.saveJSON(outlineKey, document.Outline)
}

func (s SpellingStore) loadOriginals(key string) (originals []configfile.Original, err error) {
	err = s.loadJSON(spellingKeyPrefix+key, &originals)
	return originals, err
}

// loadParentOriginals returns those of the outermost parent first.
func (s SpellingStore) loadParentOriginals(key string) (originals []configfile.Original, err error) {
	for end := strings.LastIndexByte(key, '.'); end > 0; end = strings.LastIndexByte(key[:end], '.') {
		loaded, loadError := s.loadOriginals(key[:end])
		originals, err = append(loaded, originals...), cmp.Or(err, loadError)
	}
	return originals, err
}

func (s SpellingStore) loadMemberOriginals(key string) (originals []configfile.Original, err error) {
	storeKeys, err := s.ListKeys(spellingKeyPrefix + key + ".")
	for _, storeKey := range storeKeys {
		loaded, loadError := s.loadOriginals(strings.TrimPrefix(storeKey, spellingKeyPrefix))
		originals, err = append(originals, loaded...), cmp.Or(err, loadError)
	}
	return originals, err
}

// saveOriginal adds the current spelling of key to the stored ones, and returns them all.
func (s SpellingStore) saveOriginal(document *configfile.Document, permit *twinv1.Permit, key, service string) ([]configfile.Original, error) {
	originals, err := s.loadOriginals(key)
	if err != nil {
		return nil, err
	}
	if originals, err = document.AddOriginal(originals, key, service); err != nil {
		return nil, err
	}
	if next, isWritten := permit.GetValues()[key]; isWritten {
		var pushedIDs, revertedIDs []string
		for _, stage := range permit.GetStages() {
			if stage.GetReverse() {
				revertedIDs = append(revertedIDs, stage.GetRollout())
			} else {
				pushedIDs = append(pushedIDs, stage.GetRollout())
			}
		}
		originals = document.RecordReplacement(originals, key, next, pushedIDs, revertedIDs)
	}
	return originals, s.saveJSON(spellingKeyPrefix+key, originals)
}
