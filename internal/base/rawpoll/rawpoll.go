// Package rawpoll waits briefly for a file descriptor without notifying the Go scheduler. It suits two processes
// that take turns on one core thousands of times a second. An ordinary read would wake the runtime's other
// threads each time, and resume the goroutine on another core, with a cold cache.
package rawpoll

import (
	"io"
	"os"
	"time"
)

// timeout limits the wait, during which no other goroutine can use the caller's processor. The runtime's
// preemption signal also ends it.
const timeout = 10 * time.Millisecond

type reader struct{ file *os.File }

// NewReader returns a reader of file that waits in this way before each read.
func NewReader(file *os.File) io.Reader { return reader{file} }

func (r reader) Read(buffer []byte) (int, error) {
	// After a timeout or an error, the read blocks or fails as usual.
	if connection, err := r.file.SyscallConn(); err == nil {
		_ = connection.Control(waitUntilReadable)
	}
	return r.file.Read(buffer)
}
