package agent

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	reloadLockName         = "reload.lock"
	reloadLockPollInterval = 50 * time.Millisecond
	// lockHolderScript keeps the lock in descriptor 3 while the command in $1 runs, and writes its process group into the file.
	// The command does not inherit the lock, because a daemon that it starts would keep it.
	lockHolderScript = `echo $$ >&3 2>/dev/null; (exec /bin/sh -c "$1" 3>&-); exit $?`
)

// lockReload waits for a reload command that has outlived a killed agent, and that could otherwise load an older file after the next one.
// It kills that command after the timeout. It returns nil if there is no command, or if the lock is unavailable, which must not prevent a reload.
func (t *fileTarget) lockReload() *os.File {
	if t.options.ReloadCommand == "" || t.reloadLockPath == "" {
		return nil
	}
	lock, err := os.OpenFile(t.reloadLockPath, os.O_RDWR|os.O_CREATE, 0o600)
	if err == nil {
		if err = errors.Join(waitForLock(lock, t.options.CommandTimeout), lock.Truncate(0)); err == nil {
			return lock
		}
		_ = lock.Close() // Nothing was written.
	}
	t.logger.Warn("cannot exclude an earlier reload command", "error", err)
	return nil
}

// waitForLock kills the process group that the file names once that has run for timeout, and then waits for it once more.
func waitForLock(lock *os.File, timeout time.Duration) error {
	// The holder writes the file at its start.
	if info, err := lock.Stat(); err == nil && info.Size() > 0 {
		timeout -= max(0, time.Since(info.ModTime()))
	}
	for deadline, isKilled := time.Now().Add(timeout), false; ; time.Sleep(reloadLockPollInterval) {
		err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		isExpired := time.Now().After(deadline)
		if !errors.Is(err, syscall.EWOULDBLOCK) || isExpired && isKilled {
			return err
		}
		if isExpired {
			content, _ := os.ReadFile(lock.Name()) // An error gives no process group.
			if groupID, _ := strconv.Atoi(strings.TrimSpace(string(content))); groupID > 1 {
				_ = syscall.Kill(-groupID, syscall.SIGKILL) // It may have just ended.
			}
			deadline, isKilled = time.Now().Add(outputTimeout), true
		}
	}
}
