package sandbox

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func runPython(t *testing.T, statement string) string {
	script := filepath.Join(t.TempDir(), "controller")
	content := "#!/usr/bin/env python3\nimport json, mmap, os, socket\n" + statement + "\nprint('succeeded')\n"
	testsupport.RequireNoError(t, os.WriteFile(script, []byte(content), 0o700))
	output, _ := NewCommand([]string{script}, nil).CombinedOutput()
	return string(output)
}

func TestSandboxDeniesWhatSucceedsWithoutIt(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	credentials := filepath.Join(t.TempDir(), "identity.pem")
	testsupport.RequireNoError(t, os.WriteFile(credentials, nil, 0o600))
	listener := testsupport.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	readCredentials := fmt.Sprintf("open(%q).read()", credentials)
	for statement, expected := range map[string]string{
		"json.dumps({})": "succeeded",
		readCredentials:  "PermissionError",
		fmt.Sprintf("open(%q, 'w')", credentials+".new"):                                                "PermissionError",
		fmt.Sprintf("os.chmod(%q, 0o600)", credentials):                                                 "PermissionError",
		"socket.socket(type=socket.SOCK_DGRAM)":                                                         "PermissionError",
		fmt.Sprintf("os.kill(%d, 0)", os.Getpid()):                                                      "PermissionError",
		fmt.Sprintf("open('/proc/%d/environ')", os.Getpid()):                                            "PermissionError",
		fmt.Sprintf("mmap.mmap(-1, %d, mmap.MAP_PRIVATE)", 2*MaxMemoryBytes):                            "Cannot allocate memory",
		fmt.Sprintf("socket.create_connection(('127.0.0.1', %d))", listener.Addr().(*net.TCPAddr).Port): "PermissionError",
	} {
		t.Setenv(ModeVariable, "off")
		if output := runPython(t, statement); output != "succeeded\n" {
			t.Errorf("without the sandbox, %s prints %q", statement, output)
		}
		t.Setenv(ModeVariable, "")
		if output := runPython(t, statement); !strings.Contains(output, expected) {
			t.Errorf("%s prints %q; expected %q", statement, output, expected)
		}
	}
	t.Setenv(PathsVariable, credentials)
	testsupport.AssertEqual(t, "output with "+PathsVariable, runPython(t, readCredentials), "succeeded\n")
}
