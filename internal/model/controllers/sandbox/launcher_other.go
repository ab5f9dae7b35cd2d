//go:build !linux

package sandbox

import (
	"context"
	"errors"
	"os/exec"
)

const launcherPath = ""

var errUnsupported = errors.New("the controller sandbox needs Linux; " + ModeVariable + "=off runs controllers without it")

// StartWithHostName starts command with the real host name, because there is no sandbox.
func StartWithHostName(_ context.Context, command *exec.Cmd, _ string) error { return command.Start() }

// MonitorGroup does nothing, because there is no sandbox.
func MonitorGroup(context.Context, int, func(error)) {}
