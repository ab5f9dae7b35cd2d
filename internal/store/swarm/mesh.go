// Package swarm distributes the chunks of a snapshot among workers. Each machine fetches a small
// share of the chunks from the servers, and the others from whichever of its peers has them. So a
// slow or failed machine delays no other. See journal/snapshot-distribution.md.
package swarm

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
)

// ringCount is the number of pseudo-random rings of the machines. A machine's peers are its two
// neighbors in each, so they hardly change when other machines join or leave.
const ringCount = 4

// Mesh is the immutable graph of peers over a set of worker addresses.
type Mesh struct {
	machinesByHost map[string]*machine
}

type machine struct {
	// gateway is the lowest address on the machine. It supplies the others.
	gateway string
	sources *twinv1.ChunkSources
	// ringHash orders the ring that NewMesh is building.
	ringHash uint64
}

// NewMesh builds the mesh for the given "host:port" addresses, in any order.
func NewMesh(addresses []string) *Mesh {
	mesh := &Mesh{machinesByHost: map[string]*machine{}}
	for _, address := range slices.Sorted(slices.Values(addresses)) {
		if host := parseHost(address); mesh.machinesByHost[host] == nil {
			mesh.machinesByHost[host] = &machine{gateway: address, sources: &twinv1.ChunkSources{}}
		}
	}
	ring := slices.Collect(maps.Values(mesh.machinesByHost))
	for ringIndex := range ringCount {
		sortRing(ring, ringIndex)
		for index, member := range ring {
			next := ring[(index+1)%len(ring)]
			if next != member && !slices.Contains(member.sources.Addresses, next.gateway) {
				member.sources.Addresses = append(member.sources.Addresses, next.gateway)
				next.sources.Addresses = append(next.sources.Addresses, member.gateway)
			}
		}
	}
	// Consecutive indexes seed the same chunks, so they come from a ring whose neighbors are not peers.
	sortRing(ring, ringCount)
	for index, member := range ring {
		member.sources.MachineIndex, member.sources.MachineCount = uint32(index), uint32(len(ring))
	}
	return mesh
}

func sortRing(ring []*machine, ringIndex int) {
	for _, member := range ring {
		member.ringHash = xxhash.Sum64String(strconv.Itoa(ringIndex) + member.gateway)
	}
	slices.SortFunc(ring, func(left, right *machine) int {
		return cmp.Or(cmp.Compare(left.ringHash, right.ringHash), cmp.Compare(left.gateway, right.gateway))
	})
}

// GetSources returns the sources of the worker at address, which the caller must not modify. They
// are nil for an address on an unknown machine.
func (m *Mesh) GetSources(address string) *twinv1.ChunkSources {
	switch member := m.machinesByHost[parseHost(address)]; {
	case member == nil:
		return nil
	case member.gateway < address:
		return &twinv1.ChunkSources{Addresses: []string{member.gateway}}
	default:
		return member.sources
	}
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
