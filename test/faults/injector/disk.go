package injector

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/kobaltline/twin/api"
)

const (
	tmpfsBytes = 4 << 30
	// blockBytes is the size of a zeroed region of a corrupt file.
	blockBytes = 4096
)

func (n *node) getImagePath() string { return n.DataDirectory + ".image" }

// prepareDisk saves the first disk image, and moves the data to a tmpfs if the options say so.
func (c *Cluster) prepareDisk(target *node) error {
	if err := os.MkdirAll(target.DataDirectory, 0o700); err != nil {
		return err
	}
	if err := target.saveImage(); err != nil || !c.options.UseTmpfs {
		return err
	}
	if err := unix.Mount("tmpfs", target.DataDirectory, "tmpfs", 0, fmt.Sprint("size=", tmpfsBytes)); err != nil {
		return fmt.Errorf("mount a tmpfs on %s: %w", target.DataDirectory, err)
	}
	return target.restoreImage()
}

// saveImage copies the data directory of a stopped process.
func (n *node) saveImage() error {
	image := n.getImagePath()
	return errors.Join(os.RemoveAll(image), os.CopyFS(image, os.DirFS(n.DataDirectory)), os.RemoveAll(filepath.Join(image, api.AgentEventsFile)))
}

func (n *node) restoreImage() error {
	return errors.Join(n.eraseDisk(), os.CopyFS(n.DataDirectory, os.DirFS(n.getImagePath())))
}

// eraseDisk keeps the directory itself, which may be a mount point, and an agent's event log, which
// the checker needs.
func (n *node) eraseDisk() error {
	entries, err := os.ReadDir(n.DataDirectory)
	for _, entry := range entries {
		if entry.Name() != api.AgentEventsFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(n.DataDirectory, entry.Name())))
		}
	}
	return err
}

// corruptDisk damages about a third of the files.
func (n *node) corruptDisk(seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	return filepath.WalkDir(n.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || random.IntN(3) != 0 {
			return err
		}
		return corruptFile(path, random)
	})
}

// corruptFile flips a bit, zeroes a block, truncates the file or removes it.
func corruptFile(path string, random *rand.Rand) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	switch offset := random.IntN(len(content)); random.IntN(4) {
	case 0:
		content[offset] ^= 1 << random.IntN(8)
	case 1:
		clear(content[offset:min(offset+blockBytes, len(content))])
	case 2:
		content = content[:offset]
	default:
		return os.Remove(path)
	}
	return os.WriteFile(path, content, 0o600)
}

// limitFreeSpace shrinks the tmpfs until about freeBytes are left.
func (n *node) limitFreeSpace(freeBytes uint64) (err error) {
	// The kernel refuses a size below the usage, which the process may raise between the two calls.
	for range 100 {
		var usage unix.Statfs_t
		if err := unix.Statfs(n.DataDirectory, &usage); err != nil {
			return err
		}
		usedBytes := (usage.Blocks - usage.Bfree) * uint64(usage.Bsize)
		if err = n.resizeDisk(max(usedBytes+freeBytes, 1)); !errors.Is(err, unix.EINVAL) { // A size of 0 is unlimited.
			break
		}
	}
	return err
}

func (n *node) resizeDisk(sizeBytes uint64) error {
	return unix.Mount("", n.DataDirectory, "", unix.MS_REMOUNT, fmt.Sprint("size=", sizeBytes))
}

// limitFileSize makes each write of the process beyond maxBytes fail. It ignores an exited process.
func (n *node) limitFileSize(maxBytes uint64) error {
	if n.CheckRunning() != nil {
		return nil
	}
	err := unix.Prlimit(n.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxBytes, Max: unix.RLIM_INFINITY}, nil)
	if errors.Is(err, unix.ESRCH) {
		return nil
	}
	return err
}
