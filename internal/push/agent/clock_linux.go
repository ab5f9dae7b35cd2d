package agent

import "golang.org/x/sys/unix"

// bootClockID keeps counting during a suspend, unlike Go's monotonic clock.
const bootClockID = unix.CLOCK_BOOTTIME
