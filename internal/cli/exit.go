package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/spec"
)

// exitCode is the error of a command that has already printed its result.
type exitCode int

const (
	exitFailed       exitCode = 1
	exitInvalidInput exitCode = 2
	exitNoAnswer     exitCode = 3
)

func (code exitCode) Error() string { return fmt.Sprintf("exit code %d", int(code)) }

// reportError prints err and returns its exit code.
func reportError(command *cobra.Command, err error, asJSON bool) int {
	if code, isReported := errors.AsType[exitCode](err); isReported {
		return int(code)
	}
	name, code := "unavailable", exitNoAnswer
	if _, isInput := errors.AsType[*spec.InputError](err); isInput {
		name, code = "invalid_input", exitInvalidInput
	}
	fmt.Fprintln(command.ErrOrStderr(), "twin:", err)
	if asJSON {
		_ = writeJSON(command.OutOrStdout(), map[string]any{"error": map[string]string{"code": name, "message": err.Error()}})
	}
	return int(code)
}
