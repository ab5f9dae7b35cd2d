//go:build !linux

package sandbox

import "errors"

const launcherPath = ""

var errUnsupported = errors.New("the controller sandbox needs Linux; " + ModeVariable + "=off runs controllers without it")
