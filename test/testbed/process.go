package testbed

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const (
	startTimeout = time.Minute
	pollInterval = 50 * time.Millisecond
)

// process is a child process that ends with the testbed, also if that is killed.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// startProcess appends the command's stderr to the file at logPath.
func startProcess(command *exec.Cmd, logPath string) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stderr = logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return nil, err
	}
	started := &process{command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // the cause of an exit is in the log
		close(started.exited)
	}()
	return started, nil
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) sendSignal(signal syscall.Signal) {
	if p != nil {
		_ = p.command.Process.Signal(signal) // it fails only after the exit
	}
}

// stop sends signal and waits for the exit. A nil process has already exited.
func (p *process) stop(signal syscall.Signal) {
	if p != nil {
		p.sendSignal(signal)
		<-p.exited
	}
}

// RunCommand returns the stdout of a command, also if it fails. The error includes its output.
func RunCommand(command *exec.Cmd) ([]byte, error) {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("%s: %w: %s%.4000s", command, err, stderr.Bytes(), output)
	}
	return output, nil
}

// waitUntil polls isDone for at most startTimeout.
func waitUntil(ctx context.Context, description string, isDone func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for !isDone() {
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait until %s: %w", description, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// WriteJSON replaces the file at path atomically. It does not sync, which would stall the control loop.
func WriteJSON(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(encoded, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
