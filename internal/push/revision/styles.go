package revision

import (
	"slices"
	"strings"
)

// Styles says how a YAML file spells the parts of a leaf whose JSON text does not give their type, such as the plain no, a tagged value
// or a placeholder. Each field is INDEX=STYLE, where INDEX counts the leaf's nodes in preorder, with names sorted. It has no part of the value.
// It is empty for JSON files and for agents of earlier releases.
type Styles string

// TemplateStylePrefix starts the styles of a placeholder, symbol or ERB template, which a push leaves as the file has them.
const TemplateStylePrefix = "template-"

// HasOtherType reports whether some reader takes a part of the leaf for another type than a push of its JSON text would give it.
func (s Styles) HasOtherType() bool {
	return strings.Count(string(s), "="+TemplateStylePrefix) < len(strings.Fields(string(s)))
}

// Contradicts reports whether a file with s differs from those to which a push has given the same value with the styles pushed.
func (s Styles) Contradicts(pushed Styles) bool {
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

// CaptureStyles returns r in which each value of paths has the styles with which most of the files that have this value spell it.
func (r Revision) CaptureStyles(paths Paths, files []Values) Revision {
	styles := map[Leaf]Styles{}
	var styledPaths Paths
	for _, file := range files {
		for _, leaf := range file {
			if leaf.Styles != "" && paths.Covers(leaf.Path) {
				styledPaths = styledPaths.Add(leaf.Path)
			}
		}
	}
	if len(styledPaths) == 0 {
		return r
	}
	counts := map[Leaf]int{}
	for _, file := range files {
		for _, leaf := range file.Select(styledPaths.Has) {
			value := Leaf{Path: leaf.Path, Value: leaf.Value}
			leaf.DottedNames = 0
			if counts[leaf]++; counts[leaf] > counts[Leaf{Path: leaf.Path, Value: leaf.Value, Styles: styles[value]}] {
				styles[value] = leaf.Styles
			}
		}
	}
	return r.MapConfigs(func(_ Scope, config Config) Config {
		config = slices.Clone(config)
		for index, setting := range config {
			if style, isHeld := styles[Leaf{Path: setting.Path, Value: setting.Value}]; isHeld {
				config[index].Styles = style
			}
		}
		return config
	})
}
