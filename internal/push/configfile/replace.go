package configfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/kobaltline/twin/internal/base/durable"
)

// maxAttributeBytes is the limit of Linux on the list of a file's extended attributes, and on each value.
const maxAttributeBytes = 64 << 10

// replaceContent changes the content of the file at path, or of a symbolic link's target. Whoever opens
// path sees the old or the new content, also after a crash. The file keeps its inode, and so its owner, ACL,
// hard links and bind mounts: a copy takes its name while the inode is rewritten under a temporary one.
func replaceContent(path string, data []byte) error {
	target, err := filepath.EvalSymlinks(path)
	if _, linkError := os.Lstat(path); errors.Is(linkError, fs.ErrNotExist) {
		return durable.WriteFile(path, data, 0o644)
	}
	if err != nil {
		return err
	}
	original := filepath.Join(filepath.Dir(target), "."+filepath.Base(target)+".twin-original")
	_ = os.Remove(original) // A crash may have left it. Link reports any other problem.
	switch err := os.Link(target, original); {
	case errors.Is(err, unix.EXDEV):
		// The file is a mount point, which no rename can replace.
		return overwriteFile(target, data)
	case err != nil:
		return installCopy(target, data)
	}
	defer os.Remove(original)
	if err := installCopy(target, data); err != nil {
		return err
	}
	if err := overwriteFile(original, data); errors.Is(err, fs.ErrPermission) {
		return nil // The copy stays in the place of a read-only file.
	} else if err != nil {
		return err
	}
	return os.Rename(original, target)
}

// installCopy durably replaces the file at path by one with the given content and the same access rights.
func installCopy(path string, data []byte) (err error) {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	if err := copyAccessRights(path, file.File); err != nil {
		return fmt.Errorf("copy the access rights of %s: %w", path, err)
	}
	if _, err := file.Write(data); err != nil {
		return err
	}
	return durable.CommitFile(file)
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
	for _, err := range failures {
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	return file.Chmod(fs.FileMode(source.Mode).Perm())
}

func overwriteFile(path string, data []byte) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	excludeReaders(file)
	if _, err := file.Write(data); err != nil {
		return err
	}
	return errors.Join(file.Truncate(int64(len(data))), file.Sync())
}
