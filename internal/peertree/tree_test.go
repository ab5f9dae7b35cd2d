package peertree

import (
	"fmt"
	"slices"
	"testing"
)

func buildAddresses(machineCount, workersPerMachine int) []string {
	var addresses []string
	for machine := range machineCount {
		for worker := range workersPerMachine {
			addresses = append(addresses, fmt.Sprintf("node%d:%d", machine, 7000+worker))
		}
	}
	return addresses
}

func TestTreeBoundsUploadsAndDepth(t *testing.T) {
	addresses := buildAddresses(1000, 4)
	tree := New(addresses)
	rootCount := 0
	uploadsByHost := map[string]int{}
	for _, address := range addresses {
		ancestors := tree.ListAncestors(address)
		if len(ancestors) == 0 {
			rootCount++
			continue
		}
		if len(ancestors) > 6 {
			t.Fatalf("%s has %d ancestors, expected at most 6", address, len(ancestors))
		}
		if expected := tree.ListAncestors(ancestors[0]); !slices.Equal(ancestors[1:], expected) {
			t.Fatalf("ancestors of %s continue with %v, expected %v", address, ancestors[1:], expected)
		}
		if !IsSameMachine(address, ancestors[0]) {
			uploadsByHost[parseHost(ancestors[0])]++
		}
	}
	if rootCount != maxRootCount {
		t.Errorf("%d workers fetch from the servers, expected %d", rootCount, maxRootCount)
	}
	for host, uploadCount := range uploadsByHost {
		if uploadCount > fanOut {
			t.Errorf("%s supplies %d machines, expected at most %d", host, uploadCount, fanOut)
		}
	}
}

func TestTreesOfDifferentMembershipsHaveNoMutualAncestors(t *testing.T) {
	addresses := buildAddresses(30, 2)
	full, partial := New(addresses), New(addresses[7:41])
	for _, address := range addresses {
		for _, ancestor := range full.ListAncestors(address) {
			if slices.Contains(partial.ListAncestors(ancestor), address) {
				t.Fatalf("%s and %s are ancestors of each other", address, ancestor)
			}
		}
	}
}
