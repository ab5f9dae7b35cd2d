package process

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes makes a hung controller die with a killed worker.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// readCPUClock returns the CPU time of all threads of process pid.
func readCPUClock(pid int) (time.Duration, error) {
	// This is the clock ID that clock_getcpuclockid(3) computes.
	const schedulerClock = 2
	var value unix.Timespec
	err := unix.ClockGettime(^int32(pid)<<3|schedulerClock, &value)
	return time.Duration(value.Nano()), err
}
