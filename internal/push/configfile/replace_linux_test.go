package configfile

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kobaltline/twin/test/testsupport"
)

// writeWithoutCapabilities calls writeValue on a thread to which file modes apply, also under root.
func writeWithoutCapabilities(path, key, value string) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		var none [2]unix.CapUserData
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0])
		result <- errors.Join(err, writeValue(path, key, value))
	}()
	return <-result
}

func TestReadOnlyFileKeepsItsInodeAndMode(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		path := createFile(t, "a.json", "{}")
		testsupport.RequireNoError(t, errors.Join(os.Chmod(path, 0o440), os.Link(path, path+".hard")))
		if isInterrupted {
			testsupport.RequireNoError(t, errors.Join(os.Link(path, getInodePath(path)), installCopy(path, testsupport.RequireValue(os.ReadFile(path)), []byte("{}"), nil)))
			testsupport.RequireNoError(t, os.Chmod(path+".hard", 0o640))
		}
		testsupport.RequireNoError(t, writeWithoutCapabilities(path, "a", "1"))
		requireContent(t, path+".hard", "{\n  \"a\": 1\n}\n")
		testsupport.AssertEqual(t, "mode", testsupport.RequireValue(os.Stat(path)).Mode(), 0o440)
	}
}

func TestFileOfAnotherOwnerKeepsItsInode(t *testing.T) {
	path := createFile(t, "a.json", "{}")
	if err := errors.Join(os.Chmod(path, 0o644), os.Chown(path, os.Getuid()+1, -1)); err != nil {
		t.Skipf("cannot change the owner: %v", err)
	}
	before := testsupport.RequireValue(os.Stat(path))
	if err := writeWithoutCapabilities(path, "a", "1"); !errors.Is(err, os.ErrPermission) {
		t.Errorf("error %v; expected a permission error", err)
	}
	requireContent(t, path, "{}")
	testsupport.RequireNoError(t, errors.Join(os.Chmod(path, 0o664), writeWithoutCapabilities(path, "a", "1")))
	requireContent(t, path, "{\n  \"a\": 1\n}\n")
	testsupport.AssertEqual(t, "the inode is the same", os.SameFile(before, testsupport.RequireValue(os.Stat(path))), true)
}

// runAsUser calls action on a thread that has the file system rights of one user and group.
func runAsUser(id int, action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		result <- errors.Join(unix.Setfsgid(id), unix.Setfsuid(id), action())
	}()
	return <-result
}

func TestOwnerCanUseTheCopyOfAnUnprivilegedAgent(t *testing.T) {
	const agentID, ownerID, otherID = 61001, 61002, 61003
	path := createFile(t, "a.json", "{}")
	if err := errors.Join(os.Chmod(path, 0o660), os.Chown(path, ownerID, agentID)); err != nil {
		t.Skipf("cannot change the owner: %v", err)
	}
	if _, err := unix.Getxattr(path, aclAttribute, nil); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the file system has no ACLs")
	}
	testsupport.RequireNoError(t, os.Chmod(filepath.Dir(path), 0o777))
	t.Chdir(filepath.Dir(path)) // Its parents are private.
	testsupport.RequireNoError(t, runAsUser(agentID, func() error { return installCopy("a.json", []byte("{}"), []byte("{ }"), nil) }))
	checkCopy := func() error { return checkContent("a.json", []byte("{ }")) }
	testsupport.RequireNoError(t, runAsUser(ownerID, checkCopy))
	if err := runAsUser(otherID, checkCopy); !errors.Is(err, os.ErrPermission) {
		t.Errorf("error %v for another user; expected a permission error", err)
	}
}

func TestFullDiskLeavesAMountedFileUnchanged(t *testing.T) {
	const directoryVariable = "TWIN_TEST_MOUNT_DIRECTORY"
	directory := os.Getenv(directoryVariable)
	if directory == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), directoryVariable+"="+t.TempDir())
		child.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		if output, err := child.CombinedOutput(); child.ProcessState == nil {
			t.Skipf("cannot create a user namespace: %v", err)
		} else if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=256k"); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	const content = `{"a": 1, "port": 80}`
	source, path := filepath.Join(directory, "source"), filepath.Join(directory, "a.json")
	testsupport.RequireNoError(t, errors.Join(os.WriteFile(source, []byte(content), 0o600), os.WriteFile(path, nil, 0o600)))
	testsupport.RequireNoError(t, unix.Mount(source, path, "", unix.MS_BIND, ""))
	if err := writeValue(path, "a", `"`+strings.Repeat("x", 512<<10)+`"`); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("error %v; expected ENOSPC", err)
	}
	requireContent(t, path, content)
}
