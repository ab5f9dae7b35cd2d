package web

import (
	"strings"
	"testing"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestScriptCannotReadTheToken(t *testing.T) {
	c := startConsole(t, generateSmallFleet(t), localcluster.Options{ServerCount: 1})
	c.waitForText("nav", "operator")
	stored := c.MustEval("() => JSON.stringify([{...localStorage}, {...sessionStorage}])").Str()
	knownbug.Expect(t, "console-token-is-in-local-storage", strings.Contains(stored, `"twin_`), "a script of the page reads the token")
}
