package model

import (
	"fmt"
	"maps"
	"math/bits"

	"github.com/kobaltline/twin/internal/fleet/spec"
)

// maxOverlappingBadValues limits the bad_value faults that are active on one service at once,
// because an epoch has a config for every subset of them.
const maxOverlappingBadValues = 6

// badValueResolver resolves the configs of one plan under bad values, once per distinct sequence of values.
type badValueResolver struct {
	source       *configSource
	versionEdits [versionCount]spec.Edit
	root         badValueNode
}

// badValueNode is a node of a trie over sequences of bad values.
type badValueNode struct {
	edits    []spec.Edit
	configs  [versionCount]*hostConfig
	children []*badValueNode
}

func (n *badValueNode) endsWith(values spec.Settings) bool {
	return len(n.edits) > 0 && maps.Equal(n.edits[len(n.edits)-1].Set, values)
}

// extendConfigs extends e.configs by every non-empty subset of the active bad values.
func (r *badValueResolver) extendConfigs(e *epoch) (err error) {
	if len(e.badValues) > maxOverlappingBadValues {
		return fmt.Errorf("%d bad_value faults overlap on service %q: the limit is %d", len(e.badValues), r.source.name, maxOverlappingBadValues)
	}
	copy(r.root.configs[:], e.configs)
	nodes := [1 << maxOverlappingBadValues]*badValueNode{&r.root}
	for subset := uint(1); subset < 1<<len(e.badValues); subset++ {
		lastBit := bits.Len(subset) - 1
		if nodes[subset], err = r.resolveChild(nodes[subset&^(1<<lastBit)], e.badValues[lastBit].Set); err != nil {
			return err
		}
		e.configs = append(e.configs, nodes[subset].configs[:]...)
	}
	return nil
}

// resolveChild returns the node for the sequence of parent followed by values. Repeating the last
// values has no effect.
func (r *badValueResolver) resolveChild(parent *badValueNode, values spec.Settings) (_ *badValueNode, err error) {
	if parent.endsWith(values) {
		return parent, nil
	}
	for _, child := range parent.children {
		if child.endsWith(values) {
			return child, nil
		}
	}
	edits := append(append([]spec.Edit{{}}, parent.edits...), spec.Edit{Set: values})
	child := &badValueNode{edits: edits[1:]}
	parent.children = append(parent.children, child)
	for version := range versionCount {
		if version == versionNew && r.root.configs[versionOld] == r.root.configs[versionNew] {
			child.configs[versionNew] = child.configs[versionOld]
			break
		}
		edits[0] = r.versionEdits[version]
		if child.configs[version], err = r.source.resolveConfig(edits...); err != nil {
			return nil, err
		}
	}
	return child, nil
}
