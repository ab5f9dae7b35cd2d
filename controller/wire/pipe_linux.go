package wire

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func waitUntilReadable(descriptor uintptr) {
	request, limit := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}, unix.NsecToTimespec(pollTimeout.Nanoseconds())
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&limit)), 0, 0, 0)
}
