//go:build !linux

package configfile

// reserveSpace does nothing, because only Linux has fallocate.
func reserveSpace(string, int) error { return nil }
