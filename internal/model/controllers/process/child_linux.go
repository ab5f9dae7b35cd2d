package process

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes makes a hung controller die with a killed worker.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// newGroupKiller returns a function, to be called once, that kills process group groupID. The kernel also kills
// the group when this process ends, even by SIGKILL: closing one end of a pipe signals the owner of the other end.
// The owner is a reference to the group, so a reused ID is never signaled.
func newGroupKiller(groupID int) (func(), error) {
	var descriptors [2]int
	if err := unix.Pipe2(descriptors[:], unix.O_CLOEXEC); err != nil {
		return nil, err
	}
	closePipe := func() { _, _ = unix.Close(descriptors[0]), unix.Close(descriptors[1]) }
	for _, descriptor := range descriptors {
		_, ownerErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETOWN, -groupID)
		_, signalErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETSIG, int(unix.SIGKILL))
		_, flagErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_ASYNC)
		if err := errors.Join(ownerErr, signalErr, flagErr); err != nil {
			closePipe()
			return nil, err
		}
	}
	return closePipe, nil
}

// readCPUClock returns the CPU time of all threads of process pid.
func readCPUClock(pid int) (time.Duration, error) {
	// This is the clock ID that clock_getcpuclockid(3) computes.
	const schedulerClock = 2
	var value unix.Timespec
	err := unix.ClockGettime(^int32(pid)<<3|schedulerClock, &value)
	return time.Duration(value.Nano()), err
}
