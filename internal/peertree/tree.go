// Package peertree arranges workers in the trees along which snapshot chunks are
// distributed. A worker requests a chunk from its parent, which fetches it from
// its own parent if necessary, so the servers send each chunk once per root.
//
// The chunks are divided into stripes with one tree each. A machine has StripeCount
// children in about one tree and none in the others, so it uploads as much as it
// downloads, and a slow or failed parent delays only one stripe.
package peertree

import (
	"cmp"
	"net"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// StripeCount is the number of trees, and of machines that one machine supplies in a tree.
const StripeCount = 4

// A tree has a root for every machinesPerRoot machines. maxRootCount bounds the
// copies of a snapshot that the servers send.
const (
	machinesPerRoot = 16
	maxRootCount    = 6
)

// Tree holds the immutable distribution trees over a set of worker addresses.
//
// In each stripe an ancestor sorts before its descendants, in an order that depends only on
// their addresses. Trees built from different memberships therefore never make two workers
// wait for each other.
type Tree struct {
	machinesByHost map[string]*machine
	// heaps holds the machines of each stripe, as an implicit heap with rootCount roots.
	heaps     [StripeCount][]*machine
	rootCount int
}

type machine struct {
	// gateway is the lowest address on the machine. It supplies the others.
	gateway     string
	hostHash    uint64
	heapIndexes [StripeCount]int
}

// SelectStripe returns the stripe of the chunk with the given digest.
func SelectStripe(digest string) int { return int(xxhash.Sum64String(digest) % StripeCount) }

// New builds the trees for the given "host:port" addresses, in any order.
func New(addresses []string) *Tree {
	tree := &Tree{machinesByHost: map[string]*machine{}}
	var ring []*machine
	for _, address := range addresses {
		host := parseHost(address)
		if known := tree.machinesByHost[host]; known != nil {
			known.gateway = min(known.gateway, address)
		} else {
			ring = append(ring, &machine{gateway: address, hostHash: xxhash.Sum64String(host)})
			tree.machinesByHost[host] = ring[len(ring)-1]
		}
	}
	slices.SortFunc(ring, func(left, right *machine) int {
		return cmp.Or(cmp.Compare(left.hostHash, right.hostHash), cmp.Compare(left.gateway, right.gateway))
	})
	// Only the first part of a heap has children, and each stripe starts at another part of the ring.
	for stripe := range StripeCount {
		start, _ := slices.BinarySearchFunc(ring, uint64(stripe)*(1<<64/StripeCount), func(member *machine, hash uint64) int {
			return cmp.Compare(member.hostHash, hash)
		})
		tree.heaps[stripe] = slices.Concat(ring[start:], ring[:start])
		for index, member := range tree.heaps[stripe] {
			member.heapIndexes[stripe] = index
		}
	}
	tree.rootCount = min(1+(len(ring)-1)/machinesPerRoot, maxRootCount)
	return tree
}

// ListAncestors returns the path from the parent of address to its root in one stripe. It is
// empty for a root and for an address on an unknown machine.
func (t *Tree) ListAncestors(address string, stripe int) []string {
	member := t.machinesByHost[parseHost(address)]
	if member == nil {
		return nil
	}
	var ancestors []string
	if member.gateway < address {
		ancestors = append(ancestors, member.gateway)
	}
	for index := member.heapIndexes[stripe]; index >= t.rootCount; {
		index = (index - t.rootCount) / StripeCount
		ancestors = append(ancestors, t.heaps[stripe][index].gateway)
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
