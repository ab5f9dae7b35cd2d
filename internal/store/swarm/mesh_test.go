package swarm

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func listAddresses(machineCount int) (addresses []string) {
	for index := range machineCount {
		addresses = append(addresses, fmt.Sprintf("machine-%d:7401", index))
	}
	return addresses
}

func TestMeshIsSymmetricAndHasShortPaths(t *testing.T) {
	const maxHopCount = 5
	for _, machineCount := range []int{1, 2, 3, 16, 1000} {
		addresses := listAddresses(machineCount)
		mesh, hopCounts, indexes := NewMesh(addresses), map[string]int{addresses[0]: 0}, map[uint32]bool{}
		for queue := []string{addresses[0]}; len(queue) > 0; queue = queue[1:] {
			address, sources := queue[0], mesh.GetSources(queue[0])
			indexes[sources.GetMachineIndex()%sources.GetMachineCount()] = true
			if len(sources.GetAddresses()) > 2*ringCount || hopCounts[address] > maxHopCount {
				t.Fatalf("%s has peers %v and is %d hops away", address, sources.GetAddresses(), hopCounts[address])
			}
			for _, other := range sources.GetAddresses() {
				if other == address || !slices.Contains(mesh.GetSources(other).GetAddresses(), address) {
					t.Fatalf("%s has peer %s, which is itself or does not list it", address, other)
				}
				if _, isVisited := hopCounts[other]; !isVisited {
					hopCounts[other], queue = hopCounts[address]+1, append(queue, other)
				}
			}
		}
		testsupport.AssertEqual(t, "reachable machine indexes", len(indexes), machineCount)
	}
}

func TestFurtherWorkersOfAMachineUseItsLowestAddress(t *testing.T) {
	mesh := NewMesh([]string{"a:2", "b:1", "a:1"})
	testsupport.AssertEqual(t, "peers of the second worker", mesh.GetSources("a:2").GetAddresses(), []string{"a:1"})
	testsupport.AssertEqual(t, "its machine count", mesh.GetSources("a:2").GetMachineCount(), 0)
	testsupport.AssertEqual(t, "peers of the other machine", mesh.GetSources("b:1").GetAddresses(), []string{"a:1"})
	testsupport.AssertEqual(t, "an unknown machine has no sources", mesh.GetSources("c:1") == nil, true)
}
