package verdict

import (
	"fmt"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestAFullListNamesEveryHarmedService(t *testing.T) {
	const serviceCount = 3 * maxUnverifiedServiceCount
	var unverified unverifiedList
	for index := range 2 * serviceCount {
		unverified.addHarm(fmt.Sprint("caller-", index/2), []string{"replicas"}, fmt.Sprint("check ", index%2))
	}
	isNamed := map[string]bool{}
	for _, key := range mergeUnverified([]*AssessmentPart{{Unverified: unverified}}) {
		isNamed[key.Service] = true
	}
	testsupport.AssertEqual(t, "count of named services", len(isNamed), serviceCount)
}
