package sdk

import (
	"io"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollTimeout exceeds the time between two batches of a run. Other goroutines wait at most that long.
const pollTimeout = 10 * time.Millisecond

// pollingReader waits briefly for stdin without notifying the Go scheduler. After an ordinary blocking read, the
// runtime's monitor thread wakes every 20 µs, which costs more than a small batch does.
type pollingReader struct{ io.Reader }

// wrapInput returns the reader with the lowest cost per batch.
func wrapInput(input io.Reader) io.Reader {
	if input != os.Stdin || runtime.GOMAXPROCS(0) > 1 {
		return input
	}
	return pollingReader{input}
}

func (r pollingReader) Read(buffer []byte) (int, error) {
	descriptor := unix.PollFd{Fd: int32(unix.Stdin), Events: unix.POLLIN}
	timeout := unix.NsecToTimespec(pollTimeout.Nanoseconds())
	// After a timeout or an error, the read blocks as usual.
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&descriptor)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return r.Reader.Read(buffer)
}
