package configfile

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readerTimeout bounds the wait for a process that keeps the file open.
const readerTimeout = time.Second

// excludeReaders takes a write lease: the kernel grants it once no other process has the file open,
// and then delays every open until file is closed. Where that fails, the caller writes without one.
func excludeReaders(file *os.File) {
	for start := time.Now(); time.Since(start) < readerTimeout; time.Sleep(time.Millisecond) {
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); !errors.Is(err, unix.EAGAIN) {
			return
		}
	}
}
