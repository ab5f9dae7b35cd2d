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

func TestOpenSSLConfigIsReadable(t *testing.T) {
	// Node.js exits if the file exists and is unreadable.
	script := "for path in /etc/ssl/openssl.cnf /etc/pki/tls/openssl.cnf; do [ ! -e $path ] || cat $path >/dev/null; done"
	output, _ := NewCommand([]string{"/bin/sh", "-c", script}, nil).CombinedOutput()
	testsupport.AssertEqual(t, "output", string(output), "")
}

func TestOnlyTheInstallationOfAnInterpreterIsReadable(t *testing.T) {
	root := t.TempDir()
	files := map[string]bool{
		"linked/credentials/key": false, "linked/lib/module": false,
		"prefix/lib/module": true, "prefix/share/shell5/module": true, "prefix/share/keyrings/key": false, "prefix/credentials": false,
		"project/pyvenv.cfg": true, "project/lib/module": true, "project/credentials": false,
	}
	for name := range files {
		testsupport.RequireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700))
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(root, name), []byte("content\n"), 0o600))
	}
	for _, prefix := range []string{"linked", "prefix", "project"} {
		interpreter := filepath.Join(root, prefix, "bin", "shell5")
		testsupport.RequireNoError(t, os.Mkdir(filepath.Dir(interpreter), 0o700))
		if prefix == "prefix" {
			testsupport.RequireNoError(t, os.WriteFile(interpreter, testsupport.RequireValue(os.ReadFile("/bin/sh")), 0o700))
		} else {
			testsupport.RequireNoError(t, os.Symlink("/bin/sh", interpreter))
		}
	}
	for name, isReadable := range files {
		prefix, _, _ := strings.Cut(name, "/")
		script := filepath.Join(t.TempDir(), "controller")
		content := fmt.Sprintf("#!%s/%s/bin/shell5\necho started\nread -r line <%s/%s && echo $line\n", root, prefix, root, name)
		testsupport.RequireNoError(t, os.WriteFile(script, []byte(content), 0o700))
		output, _ := NewCommand([]string{script}, nil).Output()
		testsupport.AssertEqual(t, name, string(output), map[bool]string{true: "started\ncontent\n", false: "started\n"}[isReadable])
	}
}

func TestSandboxDeniesChangesToOtherProcesses(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	// The target is a sandboxed process too, so that only the filter, and not a missing capability, denies the calls.
	target := NewCommand([]string{"/bin/sh", "-c", "echo; read -r line"}, nil)
	input, output := testsupport.RequireValue(target.StdinPipe()), testsupport.RequireValue(target.StdoutPipe())
	testsupport.RequireNoError(t, target.Start())
	defer func() { _, _ = input.Close(), target.Wait() }()
	testsupport.RequireValue(output.Read(make([]byte, 1)))
	for _, statement := range []string{
		"import resource; resource.prlimit(%d, resource.RLIMIT_CORE, (0, 0))",
		"os.setpriority(os.PRIO_PROCESS, %d, 19)",
	} {
		if output := runPython(t, fmt.Sprintf(statement, target.Process.Pid)); !strings.Contains(output, "PermissionError") {
			t.Errorf("%s prints %q; expected PermissionError", statement, output)
		}
	}
	for _, statement := range []string{
		"import resource; resource.prlimit(0, resource.RLIMIT_CORE, (0, 0))",
		"import resource; resource.prlimit(os.getpid(), resource.RLIMIT_CORE, (0, 0))",
		"os.nice(1)",
		"os.setpriority(os.PRIO_PROCESS, os.getpid(), 19)",
		"import threading; thread = threading.Thread(target=lambda: os.sched_setaffinity(threading.get_native_id(), os.sched_getaffinity(0))); thread.start(); thread.join()",
	} {
		testsupport.AssertEqual(t, statement, runPython(t, statement), "succeeded\n")
	}
}
