package rollout

import (
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/revision"
)

func searchSources(sources []*twinv1.ValueSource, path string) int {
	return sort.Search(len(sources), func(index int) bool { return sources[index].GetPath() >= path })
}

// findSource returns the rollout of the longest entry that contains path. The paths of sources omit prefix.
func findSource(sources []*twinv1.ValueSource, prefix string, path revision.Path) (rolloutID string, found bool) {
	for ; path != "" && len(path) >= len(prefix); path = path.GetParent() {
		suffix := string(path[len(prefix):])
		if index := searchSources(sources, suffix); index < len(sources) && sources[index].GetPath() == suffix {
			return sources[index].GetRollout(), true
		}
	}
	return "", false
}

// NewPermitSourceLookup returns the sources of the leaves that permit writes.
func NewPermitSourceLookup(permit *twinv1.Permit) revision.SourceLookup {
	return func(leaf revision.Leaf) (string, bool) { return findSource(permit.GetSources(), "", leaf.Path) }
}

// NewHeldSourceLookup returns the sources of the leaves in a host's file. A value that the agent has not written is the host's own,
// and one that an older release has written has no known source. heldValues must not change afterwards.
func NewHeldSourceLookup(heldValues map[string]*twinv1.HeldValue) revision.SourceLookup {
	var writtenLeaves sync.Map
	hasWritten := func(key revision.Path, leaf revision.Leaf) bool {
		leaves, isParsed := writtenLeaves.Load(key)
		if !isParsed {
			leaves, _ = revision.ParseValues(key, heldValues[string(key)].GetWritten()) // Invalid text counts as no value.
			writtenLeaves.Store(key, leaves)
		}
		return leaves.(revision.Values).GetValue(leaf.Path) == leaf.Value
	}
	return func(leaf revision.Leaf) (rolloutID string, isKnown bool) {
		isKnown = true
		for key := leaf.Path; key != ""; key = key.GetParent() {
			switch held := heldValues[string(key)]; {
			case held.GetWritten() == "" || !hasWritten(key, leaf):
			case len(held.GetSources()) > 0:
				return findSource(held.GetSources(), string(key), leaf.Path)
			default:
				isKnown = false
			}
		}
		return "", isKnown
	}
}

// NewSourceLookup returns the sources of the host's values before the write of permit.
func (h *Host) NewSourceLookup(permit *twinv1.Permit) revision.SourceLookup {
	findHeldSource := NewHeldSourceLookup(maps.Clone(h.state.GetValues()))
	return func(leaf revision.Leaf) (string, bool) {
		if id, found := findSource(permit.GetReplacedSources(), "", leaf.Path); found {
			return id, true
		}
		return findHeldSource(leaf)
	}
}

// selectSources returns HeldValue.sources for a key of permit.
func selectSources(permit *twinv1.Permit, key string) (selected []*twinv1.ValueSource) {
	sources := permit.GetSources()
	for _, source := range sources[searchSources(sources, key):searchSources(sources, key+"/")] {
		if revision.Path(key).Contains(revision.Path(source.GetPath())) {
			selected = append(selected, &twinv1.ValueSource{Path: strings.TrimPrefix(source.GetPath(), key), Rollout: source.GetRollout()})
		}
	}
	return slices.Clip(selected)
}

// clearMemberSources removes the sources of the keys of heldValues whose parents permit writes.
func clearMemberSources(heldValues map[string]*twinv1.HeldValue, permit *twinv1.Permit) {
	for key, held := range heldValues {
		for parent := revision.Path(key).GetParent(); parent != "" && len(held.GetSources()) > 0; parent = parent.GetParent() {
			// A dotted name stays beside a value of its prefix.
			if value, isWritten := permit.GetValues()[string(parent)]; isWritten && (value == "" || strings.HasPrefix(value, "{")) {
				held = proto.CloneOf(held)
				held.Sources, heldValues[key] = nil, held
			}
		}
	}
}
