package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/kobaltline/twin/api/spec"
	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/configfile"
	"github.com/kobaltline/twin/internal/push/revision"
)

// Keys of the store.
const (
	reloadFailedKey = "reload_failed"
	// activationKey holds the stages of the last permit.
	activationKey = "activation"
	// writtenDigestKey holds the digest of the config file after the last write.
	writtenDigestKey = "written_digest"
)

const (
	// maxOutputBytes bounds the logged output of a failed health command.
	maxOutputBytes = 2048
	// outputTimeout bounds the wait for a background process that keeps a command's output open.
	outputTimeout = time.Second
)

// FileOptions configures the agent of a real host. The commands run in sh, and may be empty.
type FileOptions struct {
	ConfigPath     string
	ReloadCommand  string
	HealthCommand  string
	CommandTimeout time.Duration
	// HealthAttemptCount is the number of consecutive failures that make the host unhealthy.
	HealthAttemptCount int
	// CgroupDirectory is where the service's CPU is measured. If it is empty, that of the host is.
	CgroupDirectory string
}

// fileTarget is a real host: a config file and the commands that control its service.
type fileTarget struct {
	options     FileOptions
	file        configfile.File
	service     string
	environment []string
	store       *store
	logger      *slog.Logger
	cpu         cpuMeter
	cpuWarnings rate.Sometimes
	// edit is the result of prepareWrite for editPermit, until its write.
	edit       *configfile.Edit
	editPermit *twinv1.Permit
	spelling   atomic.Pointer[fileSpelling]
	// isReloadFailed makes the host unhealthy until the next successful reload.
	isReloadFailed, isCheckFailed atomic.Bool
	// ownValuesMutex guards storedOwnValues, which mirrors ownValuesKey.
	ownValuesMutex  sync.Mutex
	storedOwnValues string
	// listAddedKeys returns the keys that only the agent's writes have put into the file. It is nil before trackOwnValues.
	listAddedKeys func() []string
	// checkNotHalted is the configfile.Edit.CheckAllowed of every write.
	checkNotHalted func() error
	// reloadLockPath is the argument of lockReload, or empty.
	reloadLockPath string
}

func newFileTarget(config Config, states *store) (*fileTarget, error) {
	path := config.File.ConfigPath
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return nil, spec.Errorf(path, 0, "the config file's directory is not accessible: %v", err)
	}
	t := &fileTarget{
		options: *config.File, file: configfile.File{Path: path}, service: config.Hosts[0].Service, store: states, logger: config.Logger,
		environment: append(os.Environ(), "TWIN_HOST="+config.Hosts[0].Name, "TWIN_HOST_CONFIG="+path),
		cpu:         cpuMeter{cgroupDirectory: config.File.CgroupDirectory}, cpuWarnings: rate.Sometimes{Interval: 10 * time.Minute},
	}
	t.reloadLockPath = filepath.Join(config.DataDirectory, reloadLockName)
	if !t.hasHealthCheck() && !config.IsController {
		t.logger.Warn("no --health-command: stages will see only failed reloads and lost heartbeats on this host")
	}
	stored, err := states.getValue(reloadFailedKey)
	t.isReloadFailed.Store(string(stored) == "true")
	digest, digestError := states.getValue(writtenDigestKey)
	t.file.SetDigest(digest)
	return t, errors.Join(err, digestError)
}

func (t *fileTarget) readValues(keys []string) (map[string]string, error) {
	document, err := t.readDocument()
	values := map[string]string{}
	for _, key := range keys {
		if err == nil {
			values[key], err = document.GetValue(key)
		}
	}
	if err == nil {
		t.spelling.Store(newFileSpelling(document, keys))
	}
	return values, err
}

func (t *fileTarget) getSpelling() fileSpelling { return *cmp.Or(t.spelling.Load(), &fileSpelling{}) }

func (t *fileTarget) writeValues(values map[string]string) error {
	edit := t.edit
	if t.edit, t.editPermit = nil, nil; edit == nil {
		document, err := t.readDocument()
		if err != nil {
			return err
		}
		edit = document.PrepareEdit(values)
	}
	edit.CheckAllowed = t.checkNotHalted
	if err := t.file.WriteEdit(edit); err != nil {
		return err
	}
	// The next request has the written values, and may precede the next read.
	t.spelling.Store(newFileSpelling(edit.Document, t.getSpelling().keys))
	if err := t.store.bufferValue(writtenDigestKey, t.file.GetDigest()); err != nil {
		t.logger.Error("cannot store the digest of the config file", "error", err)
	}
	return nil
}

// prepareWrite does not wait for the disk: the host's state is stored before the write, and that covers these values.
// It computes the new content, so that the last check of the permit follows that. If the permit expires meanwhile, an equal one reuses the content.
func (t *fileTarget) prepareWrite(permit *twinv1.Permit, findHeldSource revision.SourceLookup) error {
	document, err := t.readDocument()
	if err != nil {
		return err
	}
	undated := proto.CloneOf(permit)
	if undated.IssuedUnixMs = 0; t.edit == nil || !t.edit.IsBasedOn(document) || !proto.Equal(t.editPermit, undated) {
		t.edit, document.FindHeldSource = nil, findHeldSource
		spellings := SpellingStore{GetValue: t.store.getValue, PutValue: t.store.bufferValue, ListKeys: t.store.listKeys}
		originals, err := spellings.PrepareDocument(document, permit, t.service)
		if err != nil {
			return err
		}
		t.edit, t.editPermit = document.PrepareEdit(permit.GetValues(), originals...), undated
	}
	encoded, err := proto.Marshal(&twinv1.Permit{Stages: permit.GetStages()})
	if err != nil {
		return err
	}
	return t.store.bufferValue(activationKey, encoded)
}

func (t *fileTarget) readWriteConditions() configfile.WriteConditions {
	return t.file.ReadWriteConditions()
}

func (t *fileTarget) finishWrite() error { return configfile.FinishWrite(t.options.ConfigPath) }

func (t *fileTarget) wasHealthy(isHealthy bool) bool { return isHealthy }

func (t *fileTarget) reloadService(ctx context.Context) {
	// A daemon that the command starts keeps its output beyond the end of the agent, so that cannot be a pipe. stderr has the log.
	lock := t.lockReload()
	if lock != nil {
		defer lock.Close()
	}
	err := t.runCommand(ctx, t.options.ReloadCommand, os.Stdout, lock)
	if err != nil {
		t.logger.Warn("the reload command failed", "command", t.options.ReloadCommand, "error", err)
	}
	if t.isReloadFailed.Swap(err != nil) == (err != nil) {
		return
	}
	if err := t.store.putValue(reloadFailedKey, strconv.AppendBool(nil, err != nil)); err != nil {
		t.logger.Error("cannot store the result of the reload", "error", err)
	}
}

func (t *fileTarget) hasReloadFailed() bool { return t.isReloadFailed.Load() }

func (t *fileTarget) hasHealthCheck() bool { return t.options.HealthCommand != "" }

// checkHealth logs only the first of consecutive failures.
func (t *fileTarget) checkHealth(ctx context.Context) bool {
	prefixes, err := t.runHealthCommand(ctx)
	switch wasFailed := t.isCheckFailed.Swap(err != nil); {
	case err != nil && !wasFailed && ctx.Err() == nil:
		var output []byte
		select {
		case output = <-prefixes:
		case <-time.After(outputTimeout):
		}
		t.logger.Warn("the health command failed", "command", t.options.HealthCommand, "error", err, "output", string(output))
	case err == nil && wasFailed:
		t.logger.Info("the health command passes again")
	}
	return err == nil
}

func (t *fileTarget) readCPU() (time.Duration, bool) {
	used, err := t.cpu.readTotal()
	if err != nil {
		t.cpuWarnings.Do(func() { t.logger.Warn("cannot measure the service's CPU", "error", err) })
	}
	return used, err == nil
}

// runHealthCommand returns a channel that gets the first maxOutputBytes of the output. It discards the rest for as
// long as a background process keeps writing.
func (t *fileTarget) runHealthCommand(ctx context.Context) (<-chan []byte, error) {
	if !t.hasHealthCheck() {
		return nil, nil
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	prefixes := make(chan []byte, 1)
	go func() {
		defer reader.Close()
		prefix, _ := io.ReadAll(io.LimitReader(reader, maxOutputBytes)) // An error only shortens the logged output.
		prefixes <- prefix
		_, _ = io.Copy(io.Discard, reader)
	}()
	return prefixes, t.runCommand(ctx, t.options.HealthCommand, writer, nil)
}

// runCommand fails unless the command exits with 0 in time. output gets its stdout and stderr. lock is nil, or a result of lockReload.
func (t *fileTarget) runCommand(ctx context.Context, commandLine string, output, lock *os.File) error {
	if commandLine == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, t.options.CommandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "/bin/sh", "-c", commandLine)
	if lock != nil {
		command.Args, command.ExtraFiles = []string{"/bin/sh", "-c", lockHolderScript, "/bin/sh", commandLine}, []*os.File{lock}
	}
	command.Env = t.environment
	command.Stdout, command.Stderr = output, output
	// A timeout also ends the shell's children.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command.Run()
}
