package timewarp

import "golang.org/x/sys/unix"

// yieldCore lets the operating system run another thread on this core, if one waits for it.
func yieldCore() { unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
