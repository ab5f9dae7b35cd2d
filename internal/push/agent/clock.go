package agent

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// readBootClock returns the time since boot, by which permits expire.
func readBootClock() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(bootClockID, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", bootClockID, err))
	}
	return time.Duration(reading.Nano())
}
