package configfile

import (
	"errors"
	"os"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobaltline/twin/test/testsupport"
)

func openForWriting(t *testing.T, path string, flags int) *os.File {
	file := testsupport.RequireValue(os.OpenFile(path, os.O_WRONLY|flags, 0))
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func writeAndClose(t *testing.T, file *os.File, text string) {
	testsupport.RequireValue(file.WriteString(text))
	testsupport.RequireNoError(t, file.Close())
}

func hasInode(path string, inode os.FileInfo) bool {
	return os.SameFile(inode, testsupport.RequireValue(os.Stat(path)))
}

func TestEditDuringAWriteIsKept(t *testing.T) {
	defer func(previous time.Duration) { leaseTimeout = previous }(leaseTimeout)
	leaseTimeout = time.Hour
	for name, expected := range map[string]string{"inode": "a: 1\nb: 1\n", "copy": "a: 2\nb: 1\n"} {
		t.Run(name, func(t *testing.T) {
			path, result := createFile(t, "a.yaml", "a: 1\n"), make(chan error, 1)
			inode, editor := testsupport.RequireValue(os.Stat(path)), openForWriting(t, path, os.O_APPEND)
			go func() { result <- writeValue(path, "a", "2") }()
			testsupport.WaitUntil(t, "the copy has the name", func() bool { return !hasInode(path, inode) })
			if name == "copy" {
				blocker := editor
				editor = openForWriting(t, path, os.O_APPEND)
				testsupport.RequireNoError(t, blocker.Close())
				testsupport.WaitUntil(t, "the inode has the name", func() bool { return hasInode(path, inode) })
			}
			writeAndClose(t, editor, "b: 1\n")
			err := <-result
			requireContent(t, path, expected)
			testsupport.AssertEqual(t, "success and refusal", [2]bool{err == nil, errors.Is(err, errConcurrentEdit)}, [2]bool{name == "copy", name == "inode"})
			testsupport.AssertEqual(t, "the inode is the same", hasInode(path, inode), true)
		})
	}
}

func writeFileValue(file *File, key, value string) error {
	document, err := file.ReadDocument()
	if err != nil {
		return err
	}
	return file.WriteEdit(document.PrepareEdit(map[string]string{key: value}))
}

func TestFileIsNotWrittenDuringARewriteInPlace(t *testing.T) {
	const content = "a: 1\nb: 1\n"
	for _, writtenCount := range []int{0, 5} {
		file := File{Path: createFile(t, "a.yaml", content)}
		editor := openForWriting(t, file.Path, os.O_TRUNC)
		testsupport.RequireValue(editor.WriteString(content[:writtenCount]))
		if err := writeFileValue(&file, "a", "2"); err == nil {
			t.Errorf("a file with %d of its bytes was written", writtenCount)
		}
		writeAndClose(t, editor, content[writtenCount:])
		testsupport.RequireNoError(t, writeFileValue(&file, "a", "3"))
		requireContent(t, file.Path, "a: 3\nb: 1\n")
	}
}

func TestFileThatWasMovedAwayIsNotCreatedAgain(t *testing.T) {
	file := File{Path: createFile(t, "a.yaml", "a: 1\nb: 1\n")}
	testsupport.RequireValue(file.ReadDocument())
	testsupport.RequireNoError(t, os.Rename(file.Path, file.Path+".old"))
	for range 2 {
		testsupport.RequireError(t, writeFileValue(&file, "a", "2"), os.ErrNotExist)
	}
	testsupport.RequireNoError(t, os.Rename(file.Path+".old", file.Path))
	testsupport.RequireNoError(t, writeFileValue(&file, "a", "3"))
	requireContent(t, file.Path, "a: 3\nb: 1\n")

	// A file in a temporary file system is missing after each boot.
	testsupport.RequireNoError(t, os.Remove(file.Path))
	restarted := File{Path: file.Path}
	restarted.SetDigest(file.GetDigest())
	testsupport.RequireNoError(t, writeFileValue(&restarted, "a", "4"))
	requireContent(t, file.Path, "a: 4\n")
}

func TestFileThatTheServiceKeepsOpenIsWritten(t *testing.T) {
	file := File{Path: createFile(t, "a.yaml", "a: 1\n")}
	openForWriting(t, file.Path, 0)
	testsupport.RequireNoError(t, os.Chtimes(file.Path, time.Time{}, time.Now().Add(-rewriteTimeout)))
	for _, value := range []string{"2", "1"} {
		testsupport.RequireNoError(t, writeFileValue(&file, "a", value))
		requireContent(t, file.Path, "a: "+value+"\n")
	}
}

// denySystemCall makes the system call number fail with result on the calling goroutine's thread, as on a file system that lacks it.
func denySystemCall(t *testing.T, number uint32, result unix.Errno) {
	runtime.LockOSThread() // The thread ends with the goroutine.
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: number, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(result)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	testsupport.RequireNoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		t.Skipf("cannot install a seccomp filter: %v", errno)
	}
}

func TestFileKeepsItsInodeWithoutHardLinks(t *testing.T) {
	path := createFile(t, "a.yaml", "a: 1\n")
	testsupport.RequireNoError(t, os.Link(path, path+".mounted"))
	denySystemCall(t, unix.SYS_LINKAT, unix.EPERM)
	for _, value := range []string{"2", "3"} {
		testsupport.RequireNoError(t, writeValue(path, "a", value))
		requireContent(t, path+".mounted", "a: "+value+"\n")
	}
}

func TestEditOfTheCopyIsKeptWithoutRenameExchange(t *testing.T) {
	hasFilter := false
	if !t.Run("filter", func(t *testing.T) { denySystemCall(t, unix.SYS_RENAMEAT2, unix.EINVAL); hasFilter = true }) || !hasFilter {
		t.Skip("this test needs a seccomp filter")
	}
	defer func(previous time.Duration) { leaseTimeout = previous }(leaseTimeout)
	leaseTimeout = time.Hour
	path, done := createFile(t, "a.yaml", "a: 1\n"), make(chan struct{})
	inode, blocker := testsupport.RequireValue(os.Stat(path)), openForWriting(t, path, os.O_APPEND)
	go func() {
		defer close(done)
		t.Run("write", func(t *testing.T) {
			denySystemCall(t, unix.SYS_RENAMEAT2, unix.EINVAL)
			testsupport.RequireNoError(t, writeValue(path, "a", "2"))
		})
	}()
	testsupport.WaitUntil(t, "the copy has the name", func() bool { return !hasInode(path, inode) })
	editor := openForWriting(t, path, os.O_APPEND)
	testsupport.RequireNoError(t, blocker.Close())
	testsupport.WaitUntil(t, "the inode has the name", func() bool { return hasInode(path, inode) })
	writeAndClose(t, editor, "b: 1\n")
	<-done
	requireContent(t, path, "a: 2\nb: 1\n")
}
