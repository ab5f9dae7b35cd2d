package configfile

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// rewriteTimeout is the time without a modification after which a file that stays open for writing counts as complete.
// A service may keep its config open for as long as it runs.
const rewriteTimeout = time.Minute

// File is a config file that other programs may rewrite in place. Its methods fail during such a
// rewrite, in which the file lacks keys. It is safe for concurrent use.
type File struct {
	Path string

	mutex sync.Mutex
	// completeDigest is the result of computeDigest for the last successful read or write.
	completeDigest []byte
	// hadContent is true if the last successful read of this process gave any content.
	hadContent bool
}

// computeDigest returns nil for empty content.
func computeDigest(content []byte) []byte {
	if len(content) == 0 {
		return nil
	}
	digest := sha256.Sum256(content)
	return digest[:]
}

// GetDigest identifies the content of the last successful read or write.
func (f *File) GetDigest() []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.completeDigest
}

// SetDigest restores a result of GetDigest.
func (f *File) SetDigest(digest []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.completeDigest = digest
}

// ExpectContent makes a missing file unreadable, as a read of any content does.
func (f *File) ExpectContent() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hadContent = true
}

// ReadDocument is Read for the file.
func (f *File) ReadDocument() (*Document, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	data, err := os.ReadFile(f.Path)
	if err == nil && (len(data) == 0 || !bytes.Equal(computeDigest(data), f.completeDigest)) {
		data, err = f.readCompleteContent()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err != nil && f.hadContent {
		// A new file would have only the pushed keys, and a revert would take the host's own values for absent.
		return nil, fmt.Errorf("another program has removed the config file; restore it, or create an empty one: %w", err)
	}
	f.completeDigest, f.hadContent = computeDigest(data), len(data) > 0
	return parseContent(f.Path, data)
}

func (f *File) readCompleteContent() ([]byte, error) {
	file, err := os.Open(f.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hasWriter := !excludeWriters(file)
	data, err := io.ReadAll(file)
	info, statError := file.Stat()
	if err := errors.Join(err, statError); err != nil {
		return nil, err
	}
	isTruncated := len(data) == 0 && len(f.completeDigest) > 0
	if hasWriter && (isTruncated || time.Since(info.ModTime()).Abs() < rewriteTimeout) {
		return nil, fmt.Errorf("another program has modified %s, and still has it open for writing", f.Path)
	}
	return data, nil
}

// WriteEdit is Edit.WriteContent for an edit of a result of ReadDocument.
func (f *File) WriteEdit(edit *Edit) error {
	err := edit.WriteContent()
	f.SetDigest(computeDigest(edit.Document.content))
	return err
}

// WriteConditions is what a write depends on, as far as that shows without one.
type WriteConditions struct {
	modifiedUnixNano int64
	// isDenied is true if permissions, a read-only file system or a full one prevent a write.
	isDenied bool
}

// HaveImproved reports whether a write that failed under previous may now succeed.
func (c WriteConditions) HaveImproved(previous WriteConditions) bool {
	return !c.isDenied && c != previous
}

// ReadWriteConditions changes nothing.
func (f *File) ReadWriteConditions() (conditions WriteConditions) {
	directory := filepath.Dir(f.Path)
	if target, err := filepath.EvalSymlinks(f.Path); err == nil {
		directory = filepath.Dir(target)
	}
	var usage unix.Statfs_t
	conditions.isDenied = unix.Access(directory, unix.W_OK) != nil || unix.Statfs(directory, &usage) == nil && usage.Blocks > 0 && usage.Bavail == 0
	if info, err := os.Stat(f.Path); err == nil {
		conditions.modifiedUnixNano = info.ModTime().UnixNano()
		err = unix.Access(f.Path, unix.W_OK)
		// restoreInode overrides the mode of a file that the process owns.
		mayOverride := errors.Is(err, unix.EACCES) && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
		conditions.isDenied = conditions.isDenied || err != nil && !mayOverride
	}
	return conditions
}
