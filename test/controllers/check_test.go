package controllers_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
)

func TestControllerCheckSkipsNoNamedOrDeclaredRole(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	writeConfig := func(servedRole string) string {
		path := filepath.Join(t.TempDir(), "fleet.yaml")
		content := "controllers: {repair: {executable: " + executable + ", args: [controller, serve, " + servedRole + "]}}"
		testsupport.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	for name, test := range map[string]struct {
		flags    []string
		expected int
	}{
		"named":                        {[]string{"--role", "pusher,repair"}, exitFailed},
		"declared":                     {[]string{"--config", writeConfig("pusher")}, exitFailed},
		"declared for another command": {[]string{"--config", writeConfig("repair")}, 0},
	} {
		arguments := append(append([]string{"controller", "check"}, test.flags...), "--", executable, "controller", "serve", "pusher")
		testsupport.AssertEqual(t, name, clustertest.RunCommand(t, nil, arguments...).ExitCode, test.expected)
	}
}
