package agent

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestOutputOfCommandsKeepsTheLogValid(t *testing.T) {
	logFile := testsupport.RequireValue(os.Create(filepath.Join(t.TempDir(), "log")))
	defer logFile.Close()
	defer func(previous *os.File) { os.Stderr = previous }(os.Stderr)
	os.Stderr = logFile
	target := fileTarget{logger: slog.New(slog.NewJSONHandler(logFile, nil)), options: FileOptions{ReloadCommand: "echo reloaded >&2", CommandTimeout: time.Minute}}
	target.reloadService(t.Context())
	// The background process keeps the output open.
	target.options.HealthCommand = "printf ok; sleep 2 &"
	testsupport.AssertEqual(t, "the first check passes", target.checkHealth(t.Context()), true)
	target.options.HealthCommand = "printf refused >&2; exit 1"
	testsupport.AssertEqual(t, "the second check passes", target.checkHealth(t.Context()), false)
	var record struct{ Output string }
	testsupport.RequireNoError(t, json.Unmarshal(testsupport.RequireValue(os.ReadFile(logFile.Name())), &record))
	testsupport.AssertEqual(t, "output in the only record", record.Output, "refused")
}

func TestBackgroundProcessOfAHealthCommandCanKeepWriting(t *testing.T) {
	path := filepath.Join(t.TempDir(), "marker")
	testsupport.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	target := fileTarget{logger: slog.New(slog.DiscardHandler), environment: append(os.Environ(), "f="+path), options: FileOptions{
		HealthCommand: `(while [ -e "$f" ]; do sleep 0.1; done; head -c 200000 /dev/zero && touch "$f.written") &`, CommandTimeout: time.Minute,
	}}
	testsupport.AssertEqual(t, "the check passes", target.checkHealth(t.Context()), true)
	testsupport.RequireNoError(t, os.Remove(path))
	testsupport.WaitUntil(t, "the background process has written", func() bool {
		_, err := os.Stat(path + ".written")
		return err == nil
	})
}

// newReloadTarget returns the target of an agent process whose commands find the data directory in $d.
func newReloadTarget(directory, command string, timeout time.Duration) *fileTarget {
	return &fileTarget{
		logger: slog.New(slog.DiscardHandler), environment: append(os.Environ(), "d="+directory), reloadLockPath: filepath.Join(directory, reloadLockName),
		options: FileOptions{ReloadCommand: command, CommandTimeout: timeout},
	}
}

// startOrphanedReload returns once a command runs that no agent waits for. It ends when the file "release" exists.
func startOrphanedReload(t *testing.T, directory string) <-chan error {
	killed := newReloadTarget(directory, `touch "$d/started"; until [ -e "$d/release" ]; do sleep 0.05; done; echo old >>"$d/log"`, time.Hour)
	lock, result := killed.lockReload(), make(chan error, 1)
	descriptor := int(lock.Fd())
	go func() {
		defer lock.Close()
		result <- killed.runCommand(t.Context(), killed.options.ReloadCommand, os.Stdout, lock)
	}()
	testsupport.WaitUntil(t, "the command has started", func() bool {
		_, err := os.Stat(filepath.Join(directory, "started"))
		return err == nil
	})
	// This ends the agent's share of the lock. A call of lock.Close would race with the start of the command.
	testsupport.RequireNoError(t, unix.Dup2(unix.Stderr, descriptor))
	return result
}

func TestReloadFollowsThatOfAKilledAgent(t *testing.T) {
	directory := t.TempDir()
	result := startOrphanedReload(t, directory)
	time.AfterFunc(300*time.Millisecond, func() { _ = os.WriteFile(filepath.Join(directory, "release"), nil, 0o600) })
	newReloadTarget(directory, `echo new >>"$d/log"`, time.Minute).reloadService(t.Context())
	testsupport.RequireNoError(t, <-result)
	testsupport.AssertEqual(t, "log", string(testsupport.RequireValue(os.ReadFile(filepath.Join(directory, "log")))), "old\nnew\n")
}

func TestReloadOfAKilledAgentHasATimeout(t *testing.T) {
	directory := t.TempDir()
	result := startOrphanedReload(t, directory)
	if lock := newReloadTarget(directory, "true", time.Millisecond).lockReload(); lock != nil {
		defer lock.Close()
	}
	// A command that is still alive now succeeds, before its own timeout kills it.
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, "release"), nil, 0o600))
	if err := <-result; err == nil || err.Error() != "signal: killed" {
		t.Errorf("the earlier command ended with %v; expected it to be killed", err)
	}
}

func TestTimeoutOfAnOrphanedReloadCountsFromItsStart(t *testing.T) {
	const timeout = 24 * time.Hour
	directory := t.TempDir()
	result, target, startedAt := startOrphanedReload(t, directory), newReloadTarget(directory, "true", timeout), time.Now().Add(-timeout)
	testsupport.RequireNoError(t, os.Chtimes(target.reloadLockPath, startedAt, startedAt))
	locks := make(chan *os.File, 1)
	go func() { locks <- target.lockReload() }()
	testsupport.WaitUntil(t, "the earlier command was killed", func() bool { return len(result) > 0 })
	if lock := <-locks; lock != nil {
		defer lock.Close()
	}
}

func TestDaemonOfAReloadDelaysNoLaterOne(t *testing.T) {
	directory := t.TempDir()
	target := newReloadTarget(directory, `(while [ -d "$d" ]; do sleep 0.1; done) >/dev/null 2>&1 &`, time.Hour)
	for range 2 {
		target.reloadService(t.Context())
	}
}
