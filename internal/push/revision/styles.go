package revision

import (
	"slices"
	"strings"
)

// Styles says how a YAML file spells the parts of a leaf whose JSON text does not give their type, such as the plain no, a tagged value
// or a placeholder. Each field is INDEX=STYLE, where INDEX counts the leaf's nodes in preorder, with names sorted. It has no part of the value.
// A field ^INDEX=TAG is the tag of the mapping whose key is the first INDEX segments of the leaf's path.
// It is empty for JSON files and for agents of earlier releases.
type Styles string

// TemplateStylePrefix starts the styles of a placeholder, symbol or ERB template, which a push leaves as the file has them.
const TemplateStylePrefix = "template-"

// ParentTagPrefix starts the fields of the tagged mappings that contain a leaf. They follow its own.
const ParentTagPrefix = "^"

func (s Styles) omitParentTags() Styles {
	own, _, _ := strings.Cut(" "+string(s), " "+ParentTagPrefix)
	return Styles(strings.TrimPrefix(own, " "))
}

// HasOtherParentTags reports whether the mappings that contain the leaf have other tags in other.
func (s Styles) HasOtherParentTags(other Styles) bool {
	_, tags, _ := strings.Cut(" "+string(s), " "+ParentTagPrefix)
	_, otherTags, _ := strings.Cut(" "+string(other), " "+ParentTagPrefix)
	return tags != otherTags
}

// HasOtherType reports whether some reader takes a part of the leaf for another type than a push of its JSON text would give it.
func (s Styles) HasOtherType() bool {
	s = s.omitParentTags()
	return strings.Count(string(s), "="+TemplateStylePrefix) < len(strings.Fields(string(s)))
}

// Contradicts reports whether a file with s differs from those to which a push has given the same value with the styles pushed.
func (s Styles) Contradicts(pushed Styles) bool {
	s, pushed = s.omitParentTags(), pushed.omitParentTags()
	return s != "" && s != pushed && (pushed != "" || s.HasOtherType())
}

// AddStyles returns v with the styles of its leaves, by their paths.
func (v Values) AddStyles(styles map[string]string) Values {
	if len(styles) == 0 {
		return v
	}
	styled := slices.Clone(v)
	for index := range styled {
		styled[index].Styles = Styles(styles[string(styled[index].Path)])
	}
	return styled
}

// SourceLookup returns the rollout that has given leaf its value, or "" for a host's own value. Equal JSON texts from two sources can differ in type.
type SourceLookup func(leaf Leaf) (rolloutID string, isKnown bool)

// ImageSource takes the place of a rollout for the value of a managed key in a new host's image. The image may have it from any earlier rollout.
const ImageSource = "(image)"

// HostFile holds the values that the host of Scope has reported.
type HostFile struct {
	Scope  Scope
	Values Values
}

// SelectPeerFiles returns the values of those of files that have the value of setting, and to whose hosts r gives its path from the same rollout.
// An equal JSON text from another source, such as the own value of another zone, can have another type.
func (r Revision) SelectPeerFiles(setting Setting, files []HostFile) (peers []Values) {
	for _, file := range files {
		if file.Values.GetValue(setting.Path) == setting.Value && r.SelectConfig(file.Scope).FindSource(setting.Path).Rollout == setting.Source.Rollout {
			peers = append(peers, file.Values)
		}
	}
	return peers
}

// FindCommonStyles returns the styles with which most of the files that have the value of leaf spell it, or those of leaf if none has it.
func FindCommonStyles(leaf Leaf, files []Values) Styles {
	counts, common := map[Styles]int{}, leaf.Styles
	for _, file := range files {
		if held := file.GetLeaf(leaf.Path); held.Value == leaf.Value && held.Value != "" {
			if counts[held.Styles]++; counts[held.Styles] > counts[common] {
				common = held.Styles
			}
		}
	}
	return common
}

// CaptureStyles returns r in which each value of paths has the result of FindCommonStyles for its peer files.
func (r Revision) CaptureStyles(paths Paths, files []HostFile) Revision {
	isStyled := map[Path]bool{}
	for _, file := range files {
		for _, leaf := range file.Values {
			if leaf.Styles != "" {
				isStyled[leaf.Path] = true
			}
		}
	}
	styles := map[Setting]Styles{}
	return r.MapConfigs(func(_ Scope, config Config) Config {
		captured := config
		for index, setting := range config {
			if setting.Styles == "" && !isStyled[setting.Path] || !paths.Covers(setting.Path) {
				continue
			}
			if _, isKnown := styles[setting]; !isKnown {
				styles[setting] = FindCommonStyles(setting.Leaf, r.SelectPeerFiles(setting, files))
			}
			if &captured[0] == &config[0] {
				captured = slices.Clone(config)
			}
			captured[index].Styles = styles[setting]
		}
		return captured
	})
}
