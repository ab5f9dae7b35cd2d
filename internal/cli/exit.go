package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
)

// exitCode is the error of a command that has already printed its result.
type exitCode int

const (
	exitFailed   exitCode = 1
	exitNoAnswer exitCode = 3
)

func (code exitCode) Error() string { return fmt.Sprintf("exit code %d", int(code)) }

// reportError prints err and returns its exit code.
func reportError(command *cobra.Command, err error, asJSON bool) int {
	if code, isReported := errors.AsType[exitCode](err); isReported {
		return int(code)
	}
	failure := api.ConvertError(err)
	printProgress(command, "twin: %s", failure.Message)
	if failure.RetryAfterSeconds > 0 {
		printProgress(command, "Retry in %.1f s.", failure.RetryAfterSeconds)
	}
	if asJSON {
		_ = writeJSON(command.OutOrStdout(), api.ErrorDocument{Error: failure}) // stderr already has the error.
	}
	return failure.Code.ExitCode()
}
