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

func TestTreesBoundUploadsAndDepth(t *testing.T) {
	const machineCount = 1000
	addresses := buildAddresses(machineCount, 4)
	tree := New(addresses)
	uploadsByHost := map[string]int{}
	for stripe := range StripeCount {
		rootCount := 0
		for _, address := range addresses {
			ancestors := tree.ListAncestors(address, stripe)
			if len(ancestors) == 0 {
				rootCount++
				continue
			}
			if len(ancestors) > 5 {
				t.Fatalf("%s has %d ancestors, expected at most 5", address, len(ancestors))
			}
			if expected := tree.ListAncestors(ancestors[0], stripe); !slices.Equal(ancestors[1:], expected) {
				t.Fatalf("ancestors of %s continue with %v, expected %v", address, ancestors[1:], expected)
			}
			if !IsSameMachine(address, ancestors[0]) {
				uploadsByHost[parseHost(ancestors[0])]++
			}
		}
		if rootCount != maxRootCount {
			t.Errorf("%d workers fetch stripe %d from the servers, expected %d", rootCount, stripe, maxRootCount)
		}
	}
	if len(uploadsByHost) < machineCount*9/10 {
		t.Errorf("%d of %d machines upload, expected at least nine tenths", len(uploadsByHost), machineCount)
	}
	for host, uploadCount := range uploadsByHost {
		if uploadCount > 2*StripeCount {
			t.Errorf("%s uploads %d stripes, expected at most two snapshots", host, uploadCount)
		}
	}
}

func TestTreesOfDifferentMembershipsHaveNoMutualAncestors(t *testing.T) {
	addresses := buildAddresses(30, 2)
	full, partial := New(addresses), New(addresses[7:41])
	for stripe := range StripeCount {
		for _, address := range addresses {
			for _, ancestor := range full.ListAncestors(address, stripe) {
				if slices.Contains(partial.ListAncestors(ancestor, stripe), address) {
					t.Fatalf("%s and %s are ancestors of each other in stripe %d", address, ancestor, stripe)
				}
			}
		}
	}
}
