//go:build !linux

package sandbox

import (
	"context"
	"errors"
	"os/exec"
)

const launcherPath = ""

var errUnsupported = errors.New("the controller sandbox needs Linux; " + ModeVariable + "=off runs controllers without it")

// StartWithIdentity starts command with the real host name and date, because there is no sandbox.
func StartWithIdentity(_ context.Context, command *exec.Cmd, _ Identity) error {
	return command.Start()
}

// MonitorGroup does nothing, because there is no sandbox.
func MonitorGroup(context.Context, int, func(error)) {}
