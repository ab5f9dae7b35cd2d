package plan

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestANewHostKeepsItsOwnValueAfterManyPushesOfAnotherKeyWithoutADefault(t *testing.T) {
	service := &serviceState{Service: &Service{HostSpecific: revision.Paths{"node_id", "version"}}}
	var pushed revision.Values
	for version := range 2 * maxPushedDigestCount {
		pushed = revision.Values{{Path: "version", Value: revision.Value(fmt.Sprint(version))}}
		service.AddPushedValues(pushed)
	}
	own := revision.Leaf{Path: "node_id", Value: "7"}
	testsupport.AssertEqual(t, "own values", service.listImageValues(pushed.SetLeaves(own), nil, nil), []revision.Leaf{own})
	testsupport.AssertEqual(t, "number of digests", len(service.PushedDigests), maxPushedDigestCount)
}
