package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kobaltline/twin/internal/rpc/pki"
)

const shutdownTimeout = 10 * time.Second

// Process is one child process of a cluster. Running Argv restarts it.
type Process struct {
	Role          pki.Role `json:"role"`
	PID           int      `json:"pid"`
	Address       string   `json:"address"`
	DataDirectory string   `json:"data_dir"`
	LogPath       string   `json:"log"`
	Argv          []string `json:"argv"`

	execution atomic.Pointer[execution]
}

// execution is one start of a Process.
type execution struct {
	command *exec.Cmd
	exited  chan struct{}
}

// Start starts the process, or starts it again after it has exited. The kernel
// kills it if this process dies first.
func (p *Process) Start() error {
	logFile, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	current := &execution{command: exec.Command(p.Argv[0], p.Argv[1:]...), exited: make(chan struct{})}
	current.command.Stdout, current.command.Stderr = logFile, logFile
	// A separate process group keeps a terminal's SIGINT from bypassing the shutdown order.
	current.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go func() {
		defer close(current.exited)
		runtime.LockOSThread() // Pdeathsig fires when the starting thread exits.
		defer runtime.UnlockOSThread()
		started <- current.command.Start()
		_ = current.command.Wait() // CheckRunning reports the exit status.
	}()
	if err := <-started; err != nil {
		return err
	}
	p.PID = current.command.Process.Pid
	p.execution.Store(current)
	return nil
}

// Signal sends a signal to the process unless it has exited.
func (p *Process) Signal(signal syscall.Signal) {
	if current := p.execution.Load(); current != nil {
		_ = current.command.Process.Signal(signal) // The only possible error is os.ErrProcessDone.
	}
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	p.waitForExit()
}

// Stop sends SIGTERM, then SIGKILL after a timeout, and waits for the exit.
func (p *Process) Stop() {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	defer time.AfterFunc(shutdownTimeout, p.Kill).Stop()
	p.waitForExit()
}

func (p *Process) waitForExit() {
	if current := p.execution.Load(); current != nil {
		<-current.exited
	}
}

// CheckRunning returns an error with the end of the log if the started process has exited.
func (p *Process) CheckRunning() error {
	current := p.execution.Load()
	select {
	case <-current.exited:
		return fmt.Errorf("%s %s ended (%s); end of %s:\n%s", p.Role, p.Address, current.command.ProcessState, p.LogPath, p.ReadLogTail())
	default:
		return nil
	}
}

// ReadLogTail returns the end of the process's log, or the reason why it is unreadable.
func (p *Process) ReadLogTail() string {
	const tailBytes = 3000
	content, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(content[max(0, len(content)-tailBytes):])
}
