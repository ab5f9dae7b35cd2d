package process

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/controller"
	"github.com/kobaltline/twin/controller/wire"
	"github.com/kobaltline/twin/internal/model/controllers/sandbox"
)

const (
	readBufferBytes = 64 << 10
	// stderrTailBytes is how much of a process's stderr a fault quotes.
	stderrTailBytes = 1024
	// exitGrace is how long a process that closed stdout may take to exit, and
	// how long its descendants may keep stderr open.
	exitGrace = time.Second
	// cancellationGrace lets the batch of a canceled run finish, which costs less than starting another process.
	cancellationGrace = 50 * time.Millisecond
	// pendingOutputTimeout limits a read of output that is already in the pipe.
	pendingOutputTimeout = 50 * time.Millisecond
)

// inheritedVariables lists the only environment variables that a controller
// receives: enough to find an interpreter, and no credentials.
var inheritedVariables = []string{"PATH", "HOME", "LANG", "TMPDIR"}

// program describes how to start the processes of one controller.
type program struct {
	role         controller.Role
	name, digest string
	command      []string
	// directory is the working directory; empty inherits it.
	directory   string
	codec       wire.Codec
	timeout     time.Duration
	declaration spec.ControllerProcess
	// readablePaths holds what the sandbox lets the program read, beyond its runtime.
	readablePaths []string
	// fileHash is the SHA-256 of a pinned executable.
	fileHash string
	// isDamaged is set once the installed file has had another hash.
	isDamaged atomic.Bool
}

// child is one controller process. It handles one batch at a time.
type child struct {
	*program
	process *exec.Cmd
	// killGroup signals no other group, although the ID of a reaped process may belong to one.
	killGroup     func()
	stdin, stdout *os.File
	reader        *bufio.Reader
	// stderr may be read once exited is closed.
	stderr tailBuffer
	exited chan struct{}
	// limitFault is set before the process is killed for exceeding a limit of the sandbox.
	limitFault atomic.Pointer[Fault]

	batchID      int64
	frame        []byte
	accountedCPU time.Duration
}

// startChild starts a sandboxed process in its own process group.
func (p *program) startChild(identity machineIdentity) (*child, error) {
	if err := p.verifyExecutable(); err != nil {
		return nil, err
	}
	childStdin, stdin, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create stdin of the %s controller: %w", p.role, err)
	}
	defer closeFiles(childStdin)
	stdout, childStdout, err := os.Pipe()
	if err != nil {
		closeFiles(stdin)
		return nil, fmt.Errorf("create stdout of the %s controller: %w", p.role, err)
	}
	defer closeFiles(childStdout)

	c := &child{
		program: p, process: sandbox.NewCommand(p.command, p.readablePaths), stdin: stdin, stdout: stdout,
		reader: bufio.NewReaderSize(wire.NewPipeReader(stdout), readBufferBytes), exited: make(chan struct{}),
	}
	c.process.Dir, c.process.Env, c.process.SysProcAttr = p.directory, buildEnvironment(identity), newProcessAttributes()
	c.process.Stdin, c.process.Stdout, c.process.Stderr = childStdin, childStdout, &c.stderr
	c.process.WaitDelay = exitGrace
	ctx, cancel := context.WithCancel(context.Background())
	if err := sandbox.StartWithIdentity(ctx, c.process, sandbox.Identity{HostName: identity.hostName, ClockOffset: identity.clockOffset}); err != nil {
		cancel()
		closeFiles(stdin, stdout)
		return nil, p.newFault(FaultCrash, "it could not be started: %v", err)
	}
	killGroup, err := newGroupKiller(c.process.Process.Pid)
	if err != nil {
		_, _ = c.process.Process.Kill(), c.process.Wait()
		cancel()
		closeFiles(stdin, stdout)
		return nil, fmt.Errorf("set up the termination of the %s controller's process group: %w", p.role, err)
	}
	c.killGroup = sync.OnceFunc(killGroup)
	sandbox.MonitorGroup(ctx, c.process.Process.Pid, func(excess error) {
		c.limitFault.CompareAndSwap(nil, p.newFault(FaultCrash, "%v", excess))
		c.killGroup()
	})
	go func() {
		_ = c.process.Wait() // The exit status is in ProcessState.
		c.killGroup()
		cancel()
		close(c.exited)
	}()
	return c, nil
}

func buildEnvironment(identity machineIdentity) []string {
	// A controller is single-threaded, and idle Go scheduler threads spin.
	environment := []string{"GOMAXPROCS=1", "TZ=" + identity.timeZone}
	for _, name := range inheritedVariables {
		if value, isSet := os.LookupEnv(name); isSet {
			environment = append(environment, name+"="+value)
		}
	}
	return environment
}

// exchangeBatch sends requests and returns one reply for each. After an error
// the process has been stopped.
func (c *child) exchangeBatch(ctx context.Context, requests [][]byte, timeout time.Duration) ([][]byte, error) {
	return c.runWithTimeout(ctx, timeout, func() ([][]byte, error) {
		if err := c.writeBatch(requests); err != nil {
			return nil, err
		}
		return c.readBatch(len(requests))
	})
}

// exchangeFinalBatch is exchangeBatch, except that it closes stdin before it
// reads. A process that expects another codec then exits instead of blocking.
func (c *child) exchangeFinalBatch(ctx context.Context, requests [][]byte) ([][]byte, error) {
	return c.runWithTimeout(ctx, c.timeout, func() ([][]byte, error) {
		if err := errors.Join(c.writeBatch(requests), c.stdin.Close()); err != nil {
			return nil, err
		}
		return c.readBatch(len(requests))
	})
}

// runWithTimeout runs exchange, interrupts its pipe I/O on a timeout or on
// cancellation, and converts its error into a Fault.
func (c *child) runWithTimeout(ctx context.Context, timeout time.Duration, exchange func() ([][]byte, error)) ([][]byte, error) {
	c.setDeadline(time.Now().Add(timeout))
	interrupted := make(chan struct{})
	unregister := context.AfterFunc(ctx, func() {
		c.setDeadline(time.Now().Add(cancellationGrace))
		close(interrupted)
	})
	replies, err := exchange()
	if !unregister() {
		<-interrupted // The shortened deadline must not apply to the next batch.
		if err != nil {
			c.stop()
			return nil, context.Cause(ctx)
		}
	}
	if err != nil {
		return nil, c.stopWithFault(err, timeout)
	}
	return replies, nil
}

func (c *child) setDeadline(deadline time.Time) {
	// SetDeadline fails only on a closed pipe, where I/O fails too.
	_, _ = c.stdin.SetDeadline(deadline), c.stdout.SetDeadline(deadline)
}

func (c *child) writeBatch(requests [][]byte) (err error) {
	c.batchID++
	if c.frame, err = c.codec.AppendRequests(c.frame[:0], wire.Batch{ID: c.batchID, Role: c.role, Messages: requests}); err != nil {
		return err
	}
	if _, err = c.stdin.Write(c.frame); errors.Is(err, syscall.EPIPE) {
		return nil // readBatch tells a crash from invalid output.
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// The process may have stopped reading because invalid output filled stdout.
		c.setDeadline(time.Now().Add(pendingOutputTimeout))
		if _, readError := c.readBatch(len(requests)); errors.Is(readError, wire.ErrInvalidFrame) {
			return readError
		}
	}
	return err
}

func (c *child) readBatch(expectedCount int) ([][]byte, error) {
	frame, err := c.codec.ReadFrame(c.reader)
	if err != nil {
		return nil, err
	}
	batch, err := c.codec.ParseResponses(frame)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w in %.80q", wire.ErrInvalidFrame, err, frame)
	case batch.ID != c.batchID || len(batch.Messages) != expectedCount:
		return nil, fmt.Errorf("%w: response has id %d and %d decisions, expected id %d and %d",
			wire.ErrInvalidFrame, batch.ID, len(batch.Messages), c.batchID, expectedCount)
	}
	return batch.Messages, nil
}

// stopWithFault stops the process and classifies the error of its last exchange.
func (c *child) stopWithFault(err error, timeout time.Duration) *Fault {
	var fault *Fault
	switch {
	case errors.Is(err, wire.ErrInvalidFrame):
		fault = c.newFault(FaultProtocol, "%s codec: %v", c.codec.Name(), err)
		fault.isResponseTooLarge = errors.Is(err, wire.ErrFrameTooLarge)
	case errors.Is(err, os.ErrDeadlineExceeded):
		fault = c.newFault(FaultHang, "no %s response within %v", c.codec.Name(), timeout)
	default:
		select {
		case <-c.exited:
			fault = c.newFault(FaultCrash, "%v", c.process.ProcessState)
			fault.IsKilled = isKilled(c.process.ProcessState)
		case <-time.After(exitGrace):
			fault = c.newFault(FaultCrash, "pipe failed: %v", err)
		}
	}
	c.stop()
	fault = cmp.Or(c.limitFault.Load(), fault)
	if tail := bytes.TrimSpace(c.stderr); len(tail) > 0 {
		fault.Detail += fmt.Sprintf("; stderr: %q", tail)
	}
	return fault
}

func isKilled(state *os.ProcessState) bool {
	if state == nil {
		return false
	}
	status, isWaitStatus := state.Sys().(syscall.WaitStatus)
	return isWaitStatus && status.Signal() == syscall.SIGKILL
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// stop kills the process group and waits for the process. It is idempotent.
func (c *child) stop() {
	closeFiles(c.stdin, c.stdout)
	c.killGroup()
	_ = c.process.Process.Kill() // The process may have left its group.
	<-c.exited
}

// collectCPUTime returns the CPU time used since the previous call. If the
// process's CPU clock is unavailable it returns elapsed, the last batch's duration.
func (c *child) collectCPUTime(elapsed time.Duration) time.Duration {
	total, err := readCPUClock(c.process.Process.Pid)
	if err != nil {
		return elapsed
	}
	used := total - c.accountedCPU
	c.accountedCPU = total
	return used
}

func closeFiles(files ...*os.File) {
	for _, file := range files {
		_ = file.Close()
	}
}

// tailBuffer is a writer that retains the last stderrTailBytes bytes.
type tailBuffer []byte

func (b *tailBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data...)
	*b = (*b)[max(0, len(*b)-stderrTailBytes):]
	return len(data), nil
}
