package agent

import (
	"os"
	"path/filepath"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestMovedHostGetsItsOwnSpellingBack(t *testing.T) {
	config := newConfig(t)
	config.File.ConfigPath = filepath.Join(t.TempDir(), "config.yaml")
	testsupport.RequireNoError(t, os.WriteFile(config.File.ConfigPath, []byte("tls: off\n"), 0o600))
	states := testsupport.RequireValue(openStore(config.DataDirectory))
	t.Cleanup(func() { testsupport.RequireNoError(t, states.close()) })
	for _, write := range []struct{ service, value, expected string }{
		{"web", "true", "tls: true\n"}, {"api", `"off"`, "tls: off\n"},
	} {
		config.Hosts[0].Service = write.service
		target, values := testsupport.RequireValue(newFileTarget(config, states)), map[string]string{"tls": write.value}
		testsupport.RequireNoError(t, target.prepareWrite(&twinv1.Permit{Values: values}, nil))
		testsupport.RequireNoError(t, target.writeValues(values))
		testsupport.AssertEqual(t, "content in "+write.service, string(testsupport.RequireValue(os.ReadFile(config.File.ConfigPath))), write.expected)
	}
}

func TestRestartedAgentKnowsItsOwnWriteOfAnOpenFile(t *testing.T) {
	config := newConfig(t)
	a := testsupport.RequireValue(Open(config))
	testsupport.RequireNoError(t, a.hosts[0].target.writeValues(map[string]string{"key": "1"}))
	testsupport.RequireNoError(t, a.Close())
	defer testsupport.RequireValue(os.OpenFile(config.File.ConfigPath, os.O_RDWR, 0)).Close()
	restarted := testsupport.RequireValue(Open(config))
	defer restarted.Close()
	_, err := restarted.hosts[0].target.readValues([]string{"key"})
	testsupport.RequireNoError(t, err)
}
