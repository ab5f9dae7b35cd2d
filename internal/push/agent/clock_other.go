//go:build !linux

package agent

import "golang.org/x/sys/unix"

// bootClockID keeps counting during a suspend on macOS.
const bootClockID = unix.CLOCK_MONOTONIC
