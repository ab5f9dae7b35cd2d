package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

func isJSON(command *cobra.Command) bool {
	enabled, err := command.Flags().GetBool("json")
	return err == nil && enabled
}

// printResult writes a command's one result to stdout: document with --json,
// otherwise what writeText produces, with tab-separated cells aligned.
func printResult(command *cobra.Command, document any, writeText func(io.Writer)) error {
	if isJSON(command) {
		return writeJSON(command.OutOrStdout(), document)
	}
	return writeAligned(command.OutOrStdout(), writeText)
}

func writeAligned(output io.Writer, writeText func(io.Writer)) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeText(table)
	return table.Flush()
}

func writeJSON(output io.Writer, document any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(document)
}

// printProgress writes one line to stderr.
func printProgress(command *cobra.Command, format string, arguments ...any) {
	fmt.Fprintf(command.ErrOrStderr(), format+"\n", arguments...)
}

// newLogger returns the structured logger of a long-running role. TWIN_DEBUG adds debug lines.
// newLogger returns the command's logger. It also becomes the default one, which package pki and the standard library use.
func newLogger(command *cobra.Command) *slog.Logger {
	options := &slog.HandlerOptions{}
	if os.Getenv("TWIN_DEBUG") != "" {
		options.Level = slog.LevelDebug
	}
	logger := slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options)).With("role", command.Name())
	if command.ErrOrStderr() == io.Writer(os.Stderr) {
		slog.SetDefault(logger)
		// Otherwise the process would exit without a message once the reader of its log has. Children would inherit signal.Ignore.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	}
	return logger
}
