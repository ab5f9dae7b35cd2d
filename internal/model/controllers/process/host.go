// Package process runs controllers as child processes. It batches their
// decisions, validates them, and repeats each one in a second process to detect
// nondeterminism.
package process

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

// DefaultTimeout is how long a process may take to start and answer one batch.
const DefaultTimeout = 10 * time.Second

// idleTimeout is how long a controller's processes, executable and transition table outlive its
// last session.
const idleTimeout = 2 * time.Hour

// maxIdleCount bounds the controllers without a session, whose processes no memory limit covers.
const maxIdleCount = 16

// Host owns the controller processes of a worker or of a local rehearsal, and
// shares them between runs. The zero value is ready to use.
type Host struct {
	// Directory receives the pinned executables; empty means os.TempDir().
	Directory string
	// Timeout limits the wait for one batch; zero means DefaultTimeout.
	Timeout time.Duration
	// FetchTransitions returns another host's ExportTransitions for key. It may be nil.
	FetchTransitions func(ctx context.Context, key string) ([]byte, error)
	// sharingInterval separates two imports from peers; zero means defaultSharingInterval.
	sharingInterval time.Duration

	mutex         sync.Mutex
	installations map[string]*installation
	isClosed      bool
}

// installation is one pinned controller on this machine.
type installation struct {
	// Host.mutex guards sessionCount, releasedAt and idleTimer.
	sessionCount int
	releasedAt   time.Time
	idleTimer    *time.Timer

	mutex sync.Mutex
	// backend is nil until the executable is on disk.
	backend   *backend
	isRemoved bool
}

// OpenSession returns the caller for one run on a snapshot, fetching its
// executables if necessary. ctx must last as long as the run. If the snapshot
// has no process controller, the session is valid and does nothing.
func (h *Host) OpenSession(ctx context.Context, fleet *snapshot.Snapshot) (*Session, error) {
	return h.OpenUpgradedSession(ctx, fleet, nil)
}

// OpenUpgradedSession is OpenSession with the controllers that change replaces. change may be nil.
func (h *Host) OpenUpgradedSession(ctx context.Context, fleet *snapshot.Snapshot, change *spec.Change) (*Session, error) {
	session := &Session{ctx: ctx}
	processes := fleet.Config.UpgradeControllers(change).Controllers
	for role := range controller.Role(controller.RoleCount) {
		name := spec.ControllerName(role.String())
		config, isProcess := processes[name]
		if !isProcess {
			continue
		}
		if change == nil || change.Controllers[name].Executable == "" {
			config.Digest = fleet.ControllerDigests[name]
		}
		key := formatProgramKey(role, config)
		installation, err := h.retainInstallation(key)
		if err == nil {
			session.releases = append(session.releases, func() { h.releaseInstallation(installation) })
			session.backends[role], err = installation.getBackend(func() (*backend, error) {
				program, err := h.installProgram(ctx, fleet, role, config)
				if err != nil {
					return nil, err
				}
				h.RemoveIdleControllers(idleTimeout)
				installed := newBackend(program)
				h.startSharing(ctx, key, installed)
				return installed, nil
			})
		}
		if err != nil {
			session.Close()
			return nil, fmt.Errorf("install the %s controller: %w", role, err)
		}
	}
	return session, nil
}

// formatProgramKey identifies everything that a transition depends on, apart from its input.
func formatProgramKey(role controller.Role, config spec.ControllerProcess) string {
	return fmt.Sprintf("%v %s %s %q %s %t %v %v",
		snapshot.ModelVersion, role, config.Digest, config.Args, config.Codec, config.Polling, config.Resolution, config.Inputs)
}

// Close stops all processes and deletes the executables.
func (h *Host) Close() error {
	h.mutex.Lock()
	installations := h.installations
	h.installations, h.isClosed = nil, true
	h.mutex.Unlock()
	var err error
	for _, installation := range installations {
		err = errors.Join(err, installation.remove())
	}
	return err
}

func (h *Host) retainInstallation(key string) (*installation, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return nil, errHostClosed
	}
	if h.installations == nil {
		h.installations = map[string]*installation{}
	}
	if h.installations[key] == nil {
		h.installations[key] = new(installation)
	}
	h.installations[key].sessionCount++
	return h.installations[key], nil
}

func (h *Host) releaseInstallation(installation *installation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	installation.sessionCount--
	if installation.releasedAt = time.Now(); installation.idleTimer != nil {
		installation.idleTimer.Reset(idleTimeout)
		return
	}
	installation.idleTimer = time.AfterFunc(idleTimeout, func() { h.RemoveIdleControllers(idleTimeout) })
}

// RemoveIdleControllers stops and forgets the controllers that have had no session for minIdleTime, and the least recently used ones
// beyond maxIdleCount. Their next session installs them again.
func (h *Host) RemoveIdleControllers(minIdleTime time.Duration) {
	h.mutex.Lock()
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(h.installations)), func(key string) bool { return h.installations[key].sessionCount > 0 })
	slices.SortFunc(keys, func(a, b string) int { return h.installations[b].releasedAt.Compare(h.installations[a].releasedAt) })
	var removed []*installation
	for index, key := range keys {
		if idle := h.installations[key]; index >= maxIdleCount || time.Since(idle.releasedAt) >= minIdleTime {
			idle.idleTimer.Stop()
			removed = append(removed, idle)
			delete(h.installations, key)
		}
	}
	h.mutex.Unlock()
	for _, idle := range removed {
		_ = idle.remove() // A leftover file only wastes space.
	}
}

// installProgram writes a role's executable into a private directory that also is its working directory.
func (h *Host) installProgram(ctx context.Context, fleet *snapshot.Snapshot, role controller.Role, config spec.ControllerProcess) (*program, error) {
	codec, err := wire.ParseCodec(config.Codec)
	if err != nil {
		return nil, err
	}
	executable, err := fleet.ReadExecutable(ctx, config.Digest)
	if err != nil {
		return nil, err
	}
	directory, err := h.createDirectory()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, role.String())
	// A concurrent fork would inherit the open file and make exec fail with ETXTBSY.
	syscall.ForkLock.RLock()
	err = os.WriteFile(path, executable, 0o500)
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &program{
		role: role, name: config.Executable, digest: config.Digest, directory: directory,
		fileHash: fmt.Sprintf("%x", sha256.Sum256(executable)), declaration: config, readablePaths: []string{directory},
		command: append([]string{path}, config.Args...), codec: codec, timeout: cmp.Or(h.Timeout, DefaultTimeout),
	}, nil
}

// createDirectory returns the absolute path of a new private directory.
func (h *Host) createDirectory() (string, error) {
	parent, err := filepath.Abs(cmp.Or(h.Directory, os.TempDir()))
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "twin-controller-")
}

// getBackend returns the backend, calling install on first use or after a failure.
func (i *installation) getBackend(install func() (*backend, error)) (*backend, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isRemoved {
		return nil, errHostClosed
	}
	if i.backend != nil && i.backend.isDamaged.Load() {
		_ = i.removeBackend() // A leftover file only wastes space.
	}
	if i.backend == nil {
		installed, err := install()
		if err != nil {
			return nil, err
		}
		i.backend = installed
	}
	return i.backend, nil
}

func (i *installation) remove() error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isRemoved = true
	return i.removeBackend()
}

func (i *installation) removeBackend() error {
	if i.backend == nil {
		return nil
	}
	removed := i.backend
	i.backend = nil
	removed.close()
	return os.RemoveAll(removed.directory)
}
