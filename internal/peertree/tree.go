// Package peertree arranges workers in the tree along which snapshot chunks are
// distributed. A worker requests a chunk from its parent, which fetches it from
// its own parent if necessary, so the servers send each chunk once per root and no machine
// sends it more than fanOut times, whatever the cluster's size.
package peertree

import (
	"cmp"
	"net"
	"slices"
)

// fanOut is the number of machines that one machine supplies. Chunks are
// pipelined, so distribution time grows with fanOut and hardly with depth.
const fanOut = 2

// A slow machine slows all below it, so a large cluster has a root for every
// machinesPerRoot machines, up to maxRootCount.
const (
	machinesPerRoot = 16
	maxRootCount    = 24
)

// Tree is an immutable distribution tree over a set of worker addresses.
//
// An ancestor always sorts before its descendants by (host, address). Trees built
// from different memberships therefore never make two workers wait for each other.
type Tree struct {
	// gateways holds the first worker of each machine, as an implicit heap with rootCount roots.
	gateways           []string
	gatewayIndexByHost map[string]int
	rootCount          int
}

// New builds the tree for the given "host:port" addresses, in any order.
func New(addresses []string) *Tree {
	sorted := slices.Clone(addresses)
	slices.SortFunc(sorted, func(left, right string) int {
		return cmp.Or(cmp.Compare(parseHost(left), parseHost(right)), cmp.Compare(left, right))
	})
	tree := &Tree{gatewayIndexByHost: map[string]int{}}
	for _, address := range sorted {
		host := parseHost(address)
		if _, exists := tree.gatewayIndexByHost[host]; !exists {
			tree.gatewayIndexByHost[host] = len(tree.gateways)
			tree.gateways = append(tree.gateways, address)
		}
	}
	tree.rootCount = min(1+(len(tree.gateways)-1)/machinesPerRoot, maxRootCount)
	return tree
}

// ListAncestors returns the path from the parent of address to its root. It is
// empty for a root and for an address on an unknown machine.
func (t *Tree) ListAncestors(address string) []string {
	index, exists := t.gatewayIndexByHost[parseHost(address)]
	if !exists {
		return nil
	}
	var ancestors []string
	if t.gateways[index] < address {
		ancestors = append(ancestors, t.gateways[index])
	}
	for index >= t.rootCount {
		index = (index - t.rootCount) / fanOut
		ancestors = append(ancestors, t.gateways[index])
	}
	return ancestors
}

// IsSameMachine reports whether two "host:port" addresses have the same host.
func IsSameMachine(left, right string) bool {
	return parseHost(left) == parseHost(right)
}

func parseHost(address string) string {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return address
	}
	return host
}
