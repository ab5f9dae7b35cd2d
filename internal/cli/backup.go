package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/durable"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/store/backup"
	"github.com/kobaltline/twin/internal/store/ledger"
)

func newBackupCommand() *cobra.Command {
	verify := &cobra.Command{
		Use: "verify FILE", Short: "Check that a backup is intact and complete", Args: cobra.ExactArgs(1),
		RunE: withBackupFile(backup.Verify),
	}
	var dataDirectory, tokenPath string
	restore := &cobra.Command{
		Use: "restore FILE --data-dir DIRECTORY", Short: "Create one server's data directory from a backup", Args: cobra.ExactArgs(1),
		Long: "Create one server's data directory from a backup.\n\n" +
			"Stop all servers, move their data directories away, and restore the same file for each.\n" +
			"Everything saved after the backup is lost. To repair a single server, start it with an\n" +
			"empty data directory instead: it recovers from its peers.",
		RunE: withBackupFile(func(path string) (backup.Summary, error) {
			if tokenPath == "" {
				return backup.Restore(path, dataDirectory)
			}
			secret, err := os.ReadFile(tokenPath)
			if err != nil {
				return backup.Summary{}, spec.Errorf("", 0, "--operator-token-file: %v", err)
			}
			return backup.Restore(path, dataDirectory, strings.TrimSpace(string(secret)))
		}),
	}
	restore.Flags().StringVar(&dataDirectory, "data-dir", "", "the server's data directory; it must contain no ledger")
	restore.Flags().StringVar(&tokenPath, "operator-token-file", "", "a file with an operator token that the backup may lack; the same for each server")
	cobra.CheckErr(restore.MarkFlagRequired("data-dir"))
	return newCommandGroup("backup", "Back up and restore the ledger and snapshots", newBackupCreateCommand(), verify, restore)
}

func newBackupCreateCommand() *cobra.Command {
	var dataDirectory string
	backUpCluster := callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (backup.Summary, error) {
		return createBackup(arguments[0], func(file *os.File) error { return cluster.DownloadBackup(ctx, file) })
	}, writeBackupSummary)
	create := &cobra.Command{
		Use: "create FILE", Short: "Save the ledger and all snapshots of the running cluster", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if dataDirectory == "" {
				return backUpCluster(command, arguments)
			}
			summary, err := createBackup(arguments[0], func(file *os.File) error {
				return backup.WriteStopped(command.Context(), file, dataDirectory)
			})
			if err != nil {
				return spec.Errorf("", 0, "--data-dir: %v", err)
			}
			return printResult(command, summary, func(output io.Writer) { writeBackupSummary(output, summary) })
		},
	}
	create.Flags().StringVar(&dataDirectory, "data-dir", "", "read the data directory of a stopped server instead, when no majority is left")
	return create
}

// createBackup replaces the file only with a verified archive.
func createBackup(path string, writeArchive func(*os.File) error) (summary backup.Summary, err error) {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return summary, spec.Errorf(path, 0, "cannot create the file: %v", err)
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	if err := writeArchive(file.File); err != nil {
		return summary, err
	}
	if summary, err = backup.Verify(file.Name()); err != nil {
		return summary, err
	}
	return summary, durable.CommitFile(file)
}

// withBackupFile returns a RunE function that calls read with the FILE argument.
func withBackupFile(read func(path string) (backup.Summary, error)) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		summary, err := read(arguments[0])
		if errors.Is(err, backup.ErrInvalidArchive) || errors.Is(err, ledger.ErrAlreadyBootstrapped) || errors.Is(err, ledger.ErrInvalid) {
			return spec.Errorf(arguments[0], 0, "%v", err)
		} else if err != nil {
			return err
		}
		return printResult(command, summary, func(output io.Writer) { writeBackupSummary(output, summary) })
	}
}

func writeBackupSummary(output io.Writer, summary backup.Summary) {
	fmt.Fprintf(output, "Done: %.1f MiB of ledger state and %d snapshot chunks (%.1f MiB); all checksums match.\n",
		float64(summary.LedgerBytes)/(1<<20), summary.ChunkCount, float64(summary.ChunkBytes)/(1<<20))
	if len(summary.LostChunks) > 0 {
		fmt.Fprintf(output, "%d chunks were lost before the backup, so their snapshots cannot be rehearsed. --json lists them.\n",
			len(summary.LostChunks))
	}
}
