// Package durable creates files and directories that survive a power loss. A new or renamed entry
// is durable only once its directory is synced, which neither os.MkdirAll nor renameio does.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
)

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(filesystem vfs.FS, path string) error {
	directory, err := filesystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// MkdirAll is os.MkdirAll that syncs the parent of each directory that it creates.
func MkdirAll(filesystem vfs.FS, path string, permissions fs.FileMode) error {
	parent := filesystem.PathDir(filepath.Clean(path))
	if _, err := filesystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := MkdirAll(filesystem, parent, permissions); err != nil {
		return err
	}
	if err := filesystem.MkdirAll(path, permissions); err != nil {
		return err
	}
	return SyncDirectory(filesystem, parent)
}

// MkdirPrivate is MkdirAll for a directory that only its owner may read. It also restricts an existing one that the process owns.
func MkdirPrivate(filesystem vfs.FS, path string) error {
	if filesystem == vfs.Default {
		_ = os.Chmod(path, 0o700) // It fails for a missing directory, and for another owner's.
	}
	return MkdirAll(filesystem, path, 0o700)
}

// WriteFile atomically and durably replaces the file at path, or the target if path is a symbolic
// link. An existing file keeps its permissions, and its owner and group where the process may set them.
func WriteFile(path string, data []byte, permissions fs.FileMode) (err error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	file, err := renameio.NewPendingFile(path,
		renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(permissions), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	if err := copyOwner(path, file.File); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	if _, err := file.Write(data); err != nil {
		return err
	}
	return CommitFile(file)
}

// copyOwner sets the group first, because that may need no privilege.
func copyOwner(sourcePath string, file *os.File) error {
	var source syscall.Stat_t
	if err := syscall.Stat(sourcePath, &source); err != nil {
		return err
	}
	if err := file.Chown(-1, int(source.Gid)); err != nil {
		return err
	}
	return file.Chown(int(source.Uid), -1)
}

// CommitFile durably renames file, which must be in the directory of its destination.
func CommitFile(file *renameio.PendingFile) error {
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDirectory(vfs.Default, filepath.Dir(file.Name()))
}
