package wire

import (
	"io"
	"os"
	"time"
)

// pollTimeout limits the wait, during which no other goroutine can use the caller's processor. The runtime's
// preemption signal also ends it.
const pollTimeout = 10 * time.Millisecond

type pipeReader struct{ file *os.File }

// NewPipeReader returns a reader that waits briefly for data without notifying the Go scheduler. A worker and its
// controller take turns thousands of times a second, and an ordinary read would wake the runtime's other threads each time.
func NewPipeReader(file *os.File) io.Reader { return pipeReader{file} }

func (r pipeReader) Read(buffer []byte) (int, error) {
	// After a timeout or an error, the read blocks or fails as usual.
	if connection, err := r.file.SyscallConn(); err == nil {
		_ = connection.Control(waitUntilReadable)
	}
	return r.file.Read(buffer)
}
