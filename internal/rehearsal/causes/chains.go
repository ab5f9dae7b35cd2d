package causes

import (
	"slices"
	"strings"
)

const maxChainLength = 4

// Chain is a sequence of distinct kinds, one byte each, from cause to effect.
type Chain string

// ParseChain is the inverse of Chain.ListNames. It skips unknown names.
func ParseChain(names []string) Chain {
	var kinds []byte
	for _, name := range names {
		for kind := range kindCount {
			if kind.String() == name {
				kinds = append(kinds, byte(kind))
			}
		}
	}
	return Chain(kinds)
}

// ListNames returns the names of the chain's kinds.
func (c Chain) ListNames() (names []string) {
	for _, kind := range []byte(c) {
		names = append(names, Kind(kind).String())
	}
	return names
}

// ListControllers returns the sorted controllers that act in the chain.
func (c Chain) ListControllers() (controllers []string) {
	for _, kind := range []byte(c) {
		if controller, _, _ := strings.Cut(Kind(kind).String(), "."); Kind(kind) < Overload || Kind(kind) == Consolidation {
			controllers = append(controllers, controller)
		}
	}
	slices.Sort(controllers)
	return slices.Compact(controllers)
}

// ChainCount counts the nodes that end a chain, and those among them whose chain began with the effect of a node of their own kind.
type ChainCount struct{ Total, Cyclic int }

// CountChains counts the chains that end in a node of service.
func (g *Graph) CountChains(service int) map[Chain]ChainCount {
	counts := map[Chain]ChainCount{}
	// kinds[start:] is the chain from first to the last node.
	var kinds [maxChainLength]byte
	var visitNode func(first *Node, start int)
	visitNode = func(first *Node, start int) {
		kinds[start] = byte(first.Kind)
		isCyclic := g.findCause(first, Kind(kinds[maxChainLength-1])) != nil
		if isCyclic || start < maxChainLength-1 {
			count := counts[Chain(kinds[start:])]
			count.Total++
			if isCyclic {
				count.Cyclic++
			}
			counts[Chain(kinds[start:])] = count
		}
		for kind := Kind(0); kind < kindCount && start > 0; kind++ {
			if cause := g.findCause(first, kind); cause != nil && !slices.Contains(kinds[start:], byte(kind)) {
				visitNode(cause, start-1)
			}
		}
	}
	for _, last := range g.getHistory(service).nodes {
		visitNode(last, maxChainLength-1)
	}
	return counts
}

// TraceChain returns one occurrence of a chain that ends in one of services. Each node caused the next. It repeats
// the chain for up to maxNodeCount nodes, and returns the earliest of the longest paths.
func (g *Graph) TraceChain(chain Chain, services []int, maxNodeCount int) (longest []*Node) {
	kinds := []byte(chain)
	slices.Reverse(kinds)
	for index := 0; index < len(services) && len(kinds) > 0; index++ {
		for _, current := range g.getHistory(services[index]).nodes {
			var path []*Node
			for current != nil && len(path) < maxNodeCount && current.Kind == Kind(kinds[len(path)%len(kinds)]) {
				path = append(path, current)
				current = g.findCause(current, Kind(kinds[len(path)%len(kinds)]))
			}
			if len(path) > len(longest) {
				longest = path
			}
		}
	}
	slices.Reverse(longest)
	return longest
}

// MeasureWeakestLink returns how much a loop drives itself in services: for the kind in it that depends least on its
// predecessor, the percentage of the hosts in its actions that the predecessor accounts for. Actions that only
// repeat one of their own kind, as in a crash loop, do not count.
func (g *Graph) MeasureWeakestLink(loop Chain, services []int) (percent int) {
	var linked, total [kindCount]int
	for _, service := range services {
		for _, node := range g.getHistory(service).nodes {
			position := strings.IndexByte(string(loop), byte(node.Kind))
			if position < 0 {
				continue
			}
			predecessor, hostCount := Kind(loop[(position+len(loop)-1)%len(loop)]), max(node.Activity.HostCount, 1)
			isLinked, count := g.findCause(node, predecessor) != nil, max(int(node.contributionCount), 1)
			total[node.Kind] += 100 * hostCount * (count - int(node.causeCounts[node.Kind])) / count
			if isLinked {
				linked[node.Kind] += 100 * hostCount * int(node.causeCounts[predecessor]) / count
			}
		}
	}
	percent = 100
	for _, kind := range []byte(loop) {
		if total[kind] > 0 {
			percent = min(percent, 100*linked[kind]/total[kind])
		}
	}
	return percent
}
