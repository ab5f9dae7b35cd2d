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
// It returns the originals that the write may restore. service is that of the host, and document has its FindHeldSource.
func (s SpellingStore) PrepareDocument(document *configfile.Document, permit *twinv1.Permit, service string) (restored []configfile.Original, err error) {
	document.IsRevert, document.Styles, document.FindNextSource = rollout.IsRevert(permit), permit.GetStyles(), rollout.NewPermitSourceLookup(permit)
	document.NestedKeys, document.DottedNames, document.Order = permit.GetNestedKeys(), permit.GetDottedNames(), map[string][]string{}
	for pointer, names := range permit.GetOrders() {
		document.Order[pointer] = names.GetNames()
	}
	keys := slices.Sorted(maps.Keys(permit.GetValues()))
	if err := s.saveOutline(document, keys); err != nil {
		return nil, fmt.Errorf("save the order of names and the anchors: %w", err)
	}
	for _, key := range configfile.ListOriginalKeys(keys...) {
		originals, err := s.saveOriginal(document, key, service)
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
	if restored, err = s.matchOriginals(document, permit.GetValues(), restored); err != nil {
		return nil, fmt.Errorf("select the saved spellings: %w", err)
	}
	return restored, s.checkTemplateQuotes(document, permit)
}

// matchOriginals returns the result of Document.MatchOriginals. A revert also gets the members that writes of their mappings have replaced.
func (s SpellingStore) matchOriginals(document *configfile.Document, values map[string]string, originals []configfile.Original) ([]configfile.Original, error) {
	if !document.IsRevert {
		return document.MatchOriginals(values, originals)
	}
	keys, isLoaded, isParent := slices.Sorted(maps.Keys(values)), map[string]bool{}, map[string]bool{}
	for _, original := range originals {
		isLoaded[original.Key] = true
	}
	for _, key := range keys {
		for _, parent := range listParentKeys(key) {
			if isLoaded[parent] || isParent[parent] {
				continue
			}
			loaded, err := s.loadOriginals(parent)
			if err != nil {
				return nil, err
			}
			originals, isParent[parent] = append(originals, loaded...), true
		}
	}
	matched, err := document.MatchOriginals(values, originals)
	if err != nil {
		return nil, err
	}
	restored := slices.DeleteFunc(slices.Clone(matched), func(original configfile.Original) bool { return isParent[original.Key] })
	matchedByKey := map[string][]configfile.Original{}
	for _, original := range matched {
		matchedByKey[original.Key] = append(matchedByKey[original.Key], original)
	}
	for _, key := range keys {
		var parents []configfile.Original
		for _, parent := range listParentKeys(key) {
			parents = append(parents, matchedByKey[parent]...)
		}
		extracted, err := document.ExtractOriginal(key, values[key], restored, parents)
		if err != nil {
			return nil, err
		}
		restored = append(restored, extracted...)
	}
	return restored, nil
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

// listParentKeys returns the outermost one first.
func listParentKeys(key string) (parents []string) {
	for end := strings.LastIndexByte(key, '.'); end > 0; end = strings.LastIndexByte(key[:end], '.') {
		parents = slices.Insert(parents, 0, key[:end])
	}
	return parents
}

func (s SpellingStore) loadParentOriginals(key string) (originals []configfile.Original, err error) {
	for _, parent := range listParentKeys(key) {
		loaded, loadError := s.loadOriginals(parent)
		originals, err = append(originals, loaded...), cmp.Or(err, loadError)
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
func (s SpellingStore) saveOriginal(document *configfile.Document, key, service string) ([]configfile.Original, error) {
	originals, err := s.loadOriginals(key)
	if err != nil {
		return nil, err
	}
	if originals, err = document.AddOriginal(originals, key, service); err != nil {
		return nil, err
	}
	return originals, s.saveJSON(spellingKeyPrefix+key, originals)
}
