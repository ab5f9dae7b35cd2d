package cli

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rehearsal/search"
)

func checkTimeLimit(limit time.Duration) error {
	if limit <= 0 || limit > search.MaxTimeLimit {
		return api.Errorf(api.CodeInvalidInput, "--time-limit (%v) must be above 0 and at most %v", limit, search.MaxTimeLimit)
	}
	return nil
}

// newThrottledProgress returns a printProgress that prints at most one line in five seconds.
func newThrottledProgress(command *cobra.Command) func(format string, arguments ...any) {
	lastTime := time.Now()
	return func(format string, arguments ...any) {
		if time.Since(lastTime) >= 5*time.Second {
			lastTime = time.Now()
			printProgress(command, format, arguments...)
		}
	}
}

// printSearch prints the document of a search that is complete or has reached its time limit. Otherwise it returns the error.
func printSearch(command *cobra.Command, document any, state api.SearchState, text []byte) error {
	if state.Error != nil && state.Error.Code != api.CodeTimeout {
		return state.Error
	}
	return printResult(command, document, func(output io.Writer) { _, _ = output.Write(text) })
}
