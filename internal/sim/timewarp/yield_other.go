//go:build !linux

package timewarp

import "runtime"

func yieldCore() { runtime.Gosched() }
