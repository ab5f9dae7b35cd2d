// Package cli implements the twin command line.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
)

const rootHelp = `twin rehearses a configuration change on recorded telemetry, with the real
controller logic and under fault scenarios, and pushes it only if it passes.

Clients read the file that TWIN_CONFIG names; TWIN_TOKEN overrides its token.

Exit codes:
  0  pass, or done
  1  failed verdict, or gate refusal
  2  invalid input
  3  no answer: overload, timeout, cancellation or no quorum
  4  not authorized`

// Main runs the process's command line and returns its exit code. The first
// SIGINT or SIGTERM cancels the command's context; the second ends the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
}

// Run executes one command line and returns its exit code.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)

	isUsageValid := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		isUsageValid = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if ctx.Err() != nil && errors.Is(err, context.Canceled) && errors.Unwrap(err) == nil {
		err = describeCancellation(ctx)
	}
	if !isUsageValid {
		err = spec.Errorf("", 0, "%v (see `%s --help`)", err, command.CommandPath())
	}
	// Flag parsing stops at the first bad flag, which may precede --json.
	return reportError(command, err, isJSON(command) || !isUsageValid && slices.Contains(arguments, "--json"))
}

// newCommandGroup returns a parent command that rejects unknown subcommands.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: rejectUnknownSubcommand,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

func rejectUnknownSubcommand(group *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	var names []string
	for _, subcommand := range group.Commands() {
		names = append(names, subcommand.Name())
	}
	return fmt.Errorf("unknown command %q for %q%s", arguments[0], group.CommandPath(), spec.SuggestName(arguments[0], names))
}
