package configfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// reserveSpace allocates the blocks that the file at path needs for byteCount bytes, without changing its content.
func reserveSpace(path string, byteCount int) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrPermission) {
		return nil // restoreInode makes a read-only file writable only while a copy has its name.
	}
	if err != nil {
		return err
	}
	defer file.Close()
	err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, int64(byteCount))
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("reserve %d bytes for %s: %w", byteCount, path, err)
	}
	return nil
}
