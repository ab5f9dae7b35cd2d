package configfile

import (
	"cmp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/kobaltline/twin/internal/push/revision"
)

// A spelling belongs to a value from one source: the host itself, or one rollout. A write restores the one that was saved for the source
// of its value. A saved leaf with an equal value from another source is foreign, and gives the write its position and comments, but not its type.

// indexHeldSources returns Original.Sources for the current value of key.
func (d *Document) indexHeldSources(key, value string) map[revision.Path]string {
	if d.FindHeldSource == nil {
		return nil
	}
	leaves, _ := revision.ParseValues(revision.Path(key), value) // It is a result of GetValue.
	sources := map[revision.Path]string{}
	for _, leaf := range leaves {
		id, isKnown := d.FindHeldSource(leaf)
		if !isKnown {
			return nil
		}
		if id != "" {
			sources[leaf.Path] = id
		}
	}
	return sources
}

// comparedOriginal has the paths of those leaves of an Original whose values a write sets.
type comparedOriginal struct {
	Original
	matchingPaths, foreignPaths []revision.Path
}

func (d *Document) compareOriginal(original Original, next revision.Values) comparedOriginal {
	compared := comparedOriginal{Original: original}
	leaves, _ := revision.ParseValues(revision.Path(original.Key), original.Value) // It is a result of GetValue.
	for _, leaf := range leaves {
		switch id, isKnown := d.FindNextSource(leaf); {
		case next.GetValue(leaf.Path) != leaf.Value:
		case isKnown && original.Sources != nil && original.Sources[leaf.Path] != id:
			compared.foreignPaths = append(compared.foreignPaths, leaf.Path)
		default:
			compared.matchingPaths = append(compared.matchingPaths, leaf.Path)
		}
	}
	return compared
}

// MatchOriginals returns originals for a write of values: those with the fewest foreign leaves come last, and so take precedence.
// Each foreign leaf has the styles that another of originals has for its source, or else those of d.Styles.
func (d *Document) MatchOriginals(values map[string]string, originals []Original) ([]Original, error) {
	if d.FindNextSource == nil || len(originals) == 0 {
		return originals, nil
	}
	var next revision.Values
	for key, text := range values {
		leaves, _ := revision.ParseValues(revision.Path(key), text) // The write fails for invalid text.
		next = append(next, leaves...)
	}
	next = revision.NewValues(next...)
	var compared []comparedOriginal
	for _, original := range originals {
		compared = append(compared, d.compareOriginal(original, next))
	}
	slices.SortStableFunc(compared, func(a, b comparedOriginal) int { return cmp.Compare(len(b.foreignPaths), len(a.foreignPaths)) })
	styles, err := d.indexForeignStyles(compared, next)
	matched := make([]Original, len(compared))
	for index, original := range compared {
		if matched[index] = original.Original; err == nil && len(styles) > 0 && len(original.foreignPaths) > 0 {
			matched[index].Entries, err = original.restyleEntries(styles, d.FindNextSource)
		}
	}
	return matched, err
}

// indexForeignStyles returns the styles that the write gives to the foreign leaves of originals. It omits those that the write leaves as they are.
func (d *Document) indexForeignStyles(originals []comparedOriginal, next revision.Values) (map[revision.Path]string, error) {
	styles, isForeign := map[revision.Path]string{}, map[revision.Path]bool{}
	for _, original := range originals {
		for _, path := range original.foreignPaths {
			if !d.isYAML() || isForeign[path] {
				continue
			}
			current, err := d.GetValue(string(path))
			if style, isListed := d.Styles[string(path)]; isListed || err != nil || !isEqualValue(current, string(next.GetValue(path))) {
				styles[path] = style
			}
			isForeign[path] = true
		}
	}
	for _, original := range originals {
		paths := slices.DeleteFunc(original.matchingPaths, func(path revision.Path) bool { return !isForeign[path] })
		if len(paths) == 0 {
			continue
		}
		earlier := &Document{path: d.path, root: newDocumentNode()}
		if err := earlier.restoreOriginal(original.Original); err != nil {
			return nil, err
		}
		saved := earlier.IndexStyles([]string{original.Key})
		for _, path := range paths {
			styles[path] = saved[string(path)]
		}
	}
	return styles, nil
}

// restyleEntries returns o.Entries in which the foreign leaves have styles.
func (o comparedOriginal) restyleEntries(styles map[revision.Path]string, findNextSource revision.SourceLookup) ([]originalEntry, error) {
	entries, foreignStyles := slices.Clone(o.Entries), map[string]string{}
	for _, path := range o.foreignPaths {
		// An older release has captured no styles, so an image has the better ones of such a value.
		id, _ := findNextSource(revision.Leaf{Path: path})
		if style, found := styles[path]; found && (style != "" || id != "" || o.Sources[path] != revision.ImageSource) {
			foreignStyles[string(path)] = style
		}
	}
	for index, entry := range entries {
		if entry.IsJSON {
			continue
		}
		parsed, err := entry.parseText()
		if err != nil {
			return nil, err
		}
		if tags := restyleNode(parsed.Content[0].Content[1], strings.Join(entry.Path, "."), foreignStyles); tags != nil {
			entries[index].ParentTags = nil
			for depth := 1; depth < len(entry.Path); depth++ {
				entries[index].ParentTags = append(entries[index].ParentTags, tags[formatParentIndex(strings.Join(entry.Path[:depth], "."))])
			}
		}
		text, err := formatYAML(parsed)
		if err != nil {
			return nil, err
		}
		entries[index].Text = string(text)
	}
	return entries, nil
}

// restyleNode gives the leaves within node, which is that of key, their entries of styles. If each has one,
// it also gives node its tag, and returns the parsed styles of the last leaf.
func restyleNode(node *yaml.Node, key string, styles map[string]string) (parsed map[string]string) {
	if node.Kind != yaml.MappingNode || len(node.Content) == 0 {
		expected, found := styles[key]
		if !found {
			return nil
		}
		held := revision.Styles(strings.Join(listStyleFields(node), " "))
		if held.Contradicts(revision.Styles(expected)) || revision.Styles(expected).Contradicts(held) {
			replaceStyles(node, parseStyles(expected))
		}
		return parseStyles(expected)
	}
	isForeign := true
	for _, entry := range listMembers(node) {
		parsed = restyleNode(entry.value, key+"."+entry.name, styles)
		isForeign = isForeign && parsed != nil
	}
	if !isForeign || parsed == nil {
		return nil
	}
	replaceStyle(node, parsed[formatParentIndex(key)], false)
	return parsed
}

// restyleEqualLeaves gives d.Styles to those leaves of value that previous has too. The write changes only their type.
func (d *Document) restyleEqualLeaves(key string, value, previous *yaml.Node) {
	if len(d.Styles) == 0 || !d.isYAML() {
		return
	}
	previousLeaves, styles := map[string]*yaml.Node{}, map[string]string{}
	visitLeaves(copyNode(previous), key, nil, func(key string, leaf *yaml.Node, _ []string) { previousLeaves[key] = leaf })
	visitLeaves(value, key, nil, func(key string, leaf *yaml.Node, _ []string) {
		if style, isListed := d.Styles[key]; isListed && previousLeaves[key] != nil && hasEqualJSON(leaf, previousLeaves[key]) {
			styles[key] = style
		}
	})
	restyleNode(value, key, styles)
}
