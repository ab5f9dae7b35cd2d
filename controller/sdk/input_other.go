//go:build !linux

package sdk

import "io"

// wrapInput returns the reader with the lowest cost per batch.
func wrapInput(input io.Reader) io.Reader { return input }
