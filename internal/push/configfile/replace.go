package configfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/kobaltline/twin/internal/base/durable"
)

// maxAttributeBytes is the limit of Linux on the list of a file's extended attributes, and on each value.
const maxAttributeBytes = 64 << 10

const ownerWrite fs.FileMode = 0o200

// exchangeSuffix follows the result of getInodePath in the temporary name that replaceCopy uses.
const exchangeSuffix = "~"

// ErrIncompleteWrite marks a failed write that may have changed the file.
var ErrIncompleteWrite = errors.New("the write is incomplete")

var errConcurrentEdit = errors.New("another program has changed the config file during the write")

// replaceContent changes the content of the file at path, or of a symbolic link's target. Whoever opens
// path sees the old or the new content, also after a crash. The file keeps its inode, and so its owner, ACL,
// hard links and bind mounts: a copy takes its name while the inode is rewritten under a temporary one.
// It refuses an existing file whose content is no longer previous. checkAllowed is Edit.CheckAllowed.
func replaceContent(path string, previous, data []byte, checkAllowed func() error) error {
	target, err := filepath.EvalSymlinks(path)
	if _, linkError := os.Lstat(path); errors.Is(linkError, fs.ErrNotExist) {
		return durable.WriteFile(path, data, 0o644)
	}
	if err != nil {
		return err
	}
	if err := restoreInode(target, nil); err != nil {
		return err
	}
	if err := checkWritable(target); err != nil {
		return err
	}
	if err := reserveSpace(target, len(data)); err != nil {
		return err
	}
	checkUnchanged := func(current []byte) error { return compareContent(current, previous) }
	switch err := os.Link(target, getInodePath(target)); {
	case errors.Is(err, unix.EXDEV):
		// The file is a mount point, which no rename can replace.
		err = overwriteFile(target, func(current []byte) ([]byte, error) { return data, checkUnchanged(current) })
		return classifyWriteError(err, target, previous)
	case err != nil && !isLinkUnsupported(err):
		return err
	}
	if err := installCopy(target, previous, data, checkAllowed); err != nil {
		return classifyWriteError(errors.Join(err, restoreInode(target, nil)), target, previous)
	}
	return classifyWriteError(restoreInode(target, checkUnchanged), target, previous)
}

func isLinkUnsupported(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported)
}

// checkWritable refuses a file that the process neither owns nor may write. A copy could take its name, but would have
// another owner, and the file's hard links and bind mounts would keep the old content.
func checkWritable(path string) error {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil || int(status.Uid) == os.Geteuid() {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return fmt.Errorf("user %d needs write access to the config file of user %d: %w", os.Geteuid(), status.Uid, err)
	}
	return file.Close()
}

func checkContent(path string, expected []byte) error {
	current, err := os.ReadFile(path)
	return cmp.Or(err, compareContent(current, expected))
}

func compareContent(current, expected []byte) error {
	if !bytes.Equal(current, expected) {
		return errConcurrentEdit
	}
	return nil
}

// classifyWriteError adds ErrIncompleteWrite to an error unless the file at path still has its previous content.
func classifyWriteError(err error, path string, previous []byte) error {
	if err == nil || errors.Is(err, errConcurrentEdit) || checkContent(path, previous) == nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrIncompleteWrite, err)
}

// getInodePath returns the name of target's inode while a copy has the name target.
func getInodePath(target string) string {
	return filepath.Join(filepath.Dir(target), "."+filepath.Base(target)+".twin-original")
}

// FinishWrite completes a write of the file at path that a crash or an error interrupted, if there is one.
func FinishWrite(path string) error {
	target, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return restoreInode(target, nil)
}

// restoreInode gives the file's own inode the content and the name of the copy at target, if one has replaced it.
// If checkInode is not nil and rejects the inode's content, the inode gets its name back with that content.
func restoreInode(target string, checkInode func(content []byte) error) error {
	inodePath := getInodePath(target)
	// Only a crash leaves these.
	_, _ = os.Remove(inodePath+exchangeSuffix), os.Remove(inodePath+exchangeSuffix+exchangeSuffix)
	inode, err := os.Lstat(inodePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	current, statError := os.Stat(target)
	if err := errors.Join(err, statError); err != nil {
		return err
	}
	if os.SameFile(inode, current) || !inode.Mode().IsRegular() {
		return os.Remove(inodePath)
	}
	// The copy is read after the wait for readers, so an edit by another program during that wait is kept.
	var copied []byte
	readCopy := func(content []byte) (_ []byte, err error) {
		if copied, err = os.ReadFile(target); err == nil && checkInode != nil {
			err = checkInode(content)
		}
		return copied, err
	}
	err = overwriteFile(inodePath, readCopy)
	isReadOnly := current.Mode()&ownerWrite == 0
	if errors.Is(err, fs.ErrPermission) && isReadOnly {
		if err = os.Chmod(inodePath, inode.Mode()|ownerWrite); err == nil {
			err = overwriteFile(inodePath, readCopy)
		}
	}
	isEdited := errors.Is(err, errConcurrentEdit)
	if isEdited {
		err = nil
	}
	// The copy keeps the mode, in case the process is killed while the inode is writable.
	if written, statError := os.Lstat(inodePath); err == nil && statError == nil && isReadOnly && written.Mode()&ownerWrite != 0 {
		err = os.Chmod(inodePath, written.Mode()&^ownerWrite)
	}
	switch {
	case errors.Is(err, fs.ErrPermission):
		return os.Remove(inodePath) // The copy replaces a file that this process cannot make writable.
	case err != nil:
		return err
	case isEdited:
		return cmp.Or(os.Rename(inodePath, target), errConcurrentEdit)
	}
	return replaceCopy(target, copied)
}

// replaceCopy gives the name target back to the file's inode, which has the content copied. Linux has no conditional
// rename, so it exchanges the two files, and undoes that if another program has edited the copy.
func replaceCopy(target string, copied []byte) error {
	inodePath := getInodePath(target)
	exchangePath := inodePath + exchangeSuffix
	err := os.Link(inodePath, exchangePath)
	if isLinkUnsupported(err) {
		err = os.Rename(inodePath, exchangePath)
	}
	if err == nil {
		err = swapNames(exchangePath, target)
	}
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		err = os.Rename(exchangePath, target)
	case err != nil:
	case !waitForWriters(exchangePath):
		// The copy becomes the file, because whatever its writer has yet to write would otherwise be lost.
		err = errors.Join(os.Rename(exchangePath, target), os.RemoveAll(inodePath))
	case checkContent(exchangePath, copied) != nil:
		if err = swapNames(exchangePath, target); err == nil {
			err = os.Rename(exchangePath, inodePath)
		}
	}
	if err != nil {
		return err
	}
	return restoreInode(target, nil) // It removes the temporary names, or copies the edit.
}

// swapNames is exchangeFiles, which it emulates with a hard link where the file system lacks it. target always exists. The emulation
// loses only a file that another program renames to target between two consecutive system calls.
func swapNames(exchangePath, target string) error {
	err := exchangeFiles(exchangePath, target)
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	displacedPath := exchangePath + exchangeSuffix
	if linkError := os.Link(target, displacedPath); linkError != nil {
		return err
	}
	if err := os.Rename(exchangePath, target); err != nil {
		return errors.Join(err, os.Remove(displacedPath))
	}
	return os.Rename(displacedPath, exchangePath)
}

// installCopy durably replaces the file at path by one with the content data and the same access rights, if it still has previous.
// Where the file system can exchange files, the replaced inode gets the name from getInodePath.
func installCopy(path string, previous, data []byte, checkAllowed func() error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // It fails once the temporary name has been renamed.
	if err := copyAccessRights(path, file.File); err != nil {
		return fmt.Errorf("copy the access rights of %s: %w", path, err)
	}
	if _, err := file.Write(data); err != nil {
		return err
	}
	// The checks follow the slow sync, so that the rename follows them closely.
	if err = file.Sync(); err == nil && checkAllowed != nil {
		err = checkAllowed()
	}
	if err := cmp.Or(err, checkContent(path, previous)); err != nil {
		return err
	}
	if err := exchangeFiles(file.Name(), path); errors.Is(err, errors.ErrUnsupported) {
		return durable.CommitFile(file)
	} else if err != nil {
		return err
	}
	if err := checkContent(file.Name(), previous); err != nil {
		return cmp.Or(os.Rename(file.Name(), path), err)
	}
	return errors.Join(os.Rename(file.Name(), getInodePath(path)), durable.SyncDirectory(vfs.Default, filepath.Dir(path)))
}

// copyAccessRights copies the mode, and the owner and extended attributes as far as the process may set them.
// The attributes include the ACL and the SELinux label.
func copyAccessRights(sourcePath string, file *os.File) error {
	var source unix.Stat_t
	if err := unix.Stat(sourcePath, &source); err != nil {
		return err
	}
	// The group goes first, because that may need no privilege.
	failures := []error{file.Chown(-1, int(source.Gid)), file.Chown(int(source.Uid), -1)}
	buffer := make([]byte, maxAttributeBytes)
	size, err := unix.Listxattr(sourcePath, buffer)
	failures = append(failures, err)
	for name := range strings.FieldsFuncSeq(string(buffer[:max(0, size)]), func(r rune) bool { return r == 0 }) {
		size, err := unix.Getxattr(sourcePath, name, buffer)
		if err == nil {
			err = unix.Fsetxattr(int(file.Fd()), name, buffer[:size], 0)
		}
		failures = append(failures, err)
	}
	if err := file.Chmod(fs.FileMode(source.Mode).Perm()); err != nil {
		return err
	}
	for _, err := range append(failures, grantSourceOwners(&source, file)) {
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	return nil
}

// overwriteFile calls getContent with the current content, once it has excluded the file's other users.
func overwriteFile(path string, getContent func(current []byte) ([]byte, error)) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	excludeReaders(file)
	current, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	data, err := getContent(current)
	if err != nil {
		return err
	}
	// Newlines cover the rest of a longer file, which thus parses if the process is killed before the truncation.
	padding := bytes.Repeat([]byte("\n"), max(0, len(current)-len(data)))
	if _, err := file.WriteAt(slices.Concat(data, padding), 0); err != nil {
		return err
	}
	return errors.Join(file.Truncate(int64(len(data))), file.Sync())
}
