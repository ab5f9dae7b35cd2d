//go:build !linux

package process

import (
	"errors"
	"syscall"
	"time"
)

func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func readCPUClock(int) (time.Duration, error) { return 0, errors.ErrUnsupported }

func newGroupKiller(groupID int) (func(), error) {
	return func() { _ = syscall.Kill(-groupID, syscall.SIGKILL) }, nil
}
