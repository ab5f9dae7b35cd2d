package agent

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
)

const reloadFailedKey = "reload_failed"

// FileOptions configures the agent of a real host. The commands run in sh, and may be empty.
type FileOptions struct {
	ConfigPath     string
	ReloadCommand  string
	HealthCommand  string
	CommandTimeout time.Duration
	// HealthAttemptCount is the number of consecutive failures that make the host unhealthy.
	HealthAttemptCount int
}

// fileTarget is a real host: a config file and the commands that control its service.
type fileTarget struct {
	*configFile
	store       *store
	options     FileOptions
	environment []string
	retryDelay  time.Duration
	logger      *slog.Logger
	// hasReloadFailed makes the host unhealthy until the next successful reload.
	hasReloadFailed, hasCheckFailed atomic.Bool
}

func newFileTarget(config Config, states *store) (*fileTarget, error) {
	file, err := openConfigFile(config.File.ConfigPath)
	if err != nil {
		return nil, err
	}
	t := &fileTarget{
		configFile: file, store: states, options: *config.File, retryDelay: config.HealthInterval, logger: config.Logger,
		environment: append(os.Environ(), "TWIN_HOST="+config.Hosts[0].Name, "TWIN_HOST_CONFIG="+config.File.ConfigPath),
	}
	hasReloadFailed, err := states.getValue(reloadFailedKey)
	t.hasReloadFailed.Store(string(hasReloadFailed) == "true")
	return t, err
}

func (t *fileTarget) wasHealthy() bool { return !t.hasCheckFailed.Load() }

func (t *fileTarget) reloadService(ctx context.Context) {
	hasFailed := !t.runCommand(ctx, t.options.ReloadCommand)
	if t.hasReloadFailed.Swap(hasFailed) == hasFailed {
		return
	}
	if err := t.store.putValue(reloadFailedKey, strconv.AppendBool(nil, hasFailed)); err != nil {
		t.logger.Error("cannot store the result of the reload", "error", err)
	}
}

func (t *fileTarget) checkHealth(ctx context.Context) bool {
	hasPassed := t.runCommand(ctx, t.options.HealthCommand)
	for attempt := 1; attempt < t.options.HealthAttemptCount && !hasPassed && ctx.Err() == nil; attempt++ {
		time.Sleep(t.retryDelay)
		hasPassed = t.runCommand(ctx, t.options.HealthCommand)
	}
	t.hasCheckFailed.Store(!hasPassed)
	return hasPassed && !t.hasReloadFailed.Load()
}

// runCommand reports whether a command exits with 0 in time. Its output goes to the agent's stderr.
func (t *fileTarget) runCommand(ctx context.Context, commandLine string) bool {
	if commandLine == "" {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, t.options.CommandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "/bin/sh", "-c", commandLine)
	command.Env, command.Stdout, command.Stderr = t.environment, os.Stderr, os.Stderr
	// A timeout also ends the shell's children.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	err := command.Run()
	if err != nil {
		t.logger.Warn("command failed", "command", commandLine, "error", err)
	}
	return err == nil
}
