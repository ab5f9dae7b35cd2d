package release

import (
	"os"
	"regexp"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestPackageStartsNothingDeletesNothingAndRunsOnlyTheAgentAsRoot(t *testing.T) {
	findMatches := func(path, expression string) []string {
		return regexp.MustCompile(expression).FindAllString(string(testsupport.RequireValue(os.ReadFile("../../packaging/"+path))), -1)
	}
	testsupport.AssertEqual(t, "postinst", findMatches("debian/postinst", `systemctl.*`), []string{"systemctl daemon-reload"})
	for _, entry := range testsupport.RequireValue(os.ReadDir("../../packaging/debian")) {
		testsupport.AssertEqual(t, "deletions in "+entry.Name(), len(findMatches("debian/"+entry.Name(), `\b(rm|deluser|userdel)\b`)), 0)
	}
	for _, role := range []string{"server", "worker", "relay", "importer"} {
		testsupport.AssertEqual(t, role, findMatches("systemd/twin-"+role+".service", `(?m)^User=.*`), []string{"User=twin"})
	}
}
