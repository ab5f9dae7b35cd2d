package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/telemetry"
)

// createdSnapshot is the document of `twin snapshot create`.
type createdSnapshot struct {
	api.SnapshotUpload
	Coverage telemetry.Coverage `json:"coverage"`
}

func newSnapshotStoreCommands() []*cobra.Command {
	return []*cobra.Command{newSnapshotCreateCommand(), newSnapshotListCommand(), newSnapshotPruneCommand(), {
		Use: "delete ID", Short: "Delete a snapshot; its verdicts stay saved", Args: cobra.ExactArgs(1),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.Snapshot, error) {
			return cluster.DeleteSnapshot(ctx, arguments[0])
		}, func(output io.Writer, deleted api.Snapshot) { fmt.Fprintln(output, "Deleted snapshot", deleted.ID) }),
	}}
}

func newSnapshotCreateCommand() *cobra.Command {
	var maxWarming time.Duration
	command := &cobra.Command{
		Use: "create FLEET_DIR", Short: "Store a fleet directory as a snapshot", Args: cobra.ExactArgs(1),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (createdSnapshot, error) {
			return createSnapshot(ctx, cluster, arguments[0], maxWarming)
		}, writeCreatedSnapshot),
	}
	command.Flags().DurationVar(&maxWarming, "max-warming", client.DefaultMaxWarming,
		"longest time for which the previous recording stays current while the workers prepare this one")
	return command
}

func newSnapshotListCommand() *cobra.Command {
	var includeDerived bool
	command := &cobra.Command{
		Use: "list", Short: "List the stored snapshots, the latest recording first", Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.SnapshotList, error) {
			if includeDerived {
				return cluster.ListAllSnapshots(ctx)
			}
			return cluster.ListSnapshots(ctx)
		}, writeSnapshots),
	}
	command.Flags().BoolVar(&includeDerived, "derived", false, "also list the snapshots that add pushed values to a recording")
	return command
}

const snapshotPruneHelp = `Delete old recordings, and the snapshots derived from them. The latest recording stays,
and so do those on which a rollout or one of its stages passed. Verdicts stay saved,
and a revert needs no old snapshot.`

func newSnapshotPruneCommand() *cobra.Command {
	var request api.PruneRequest
	var olderThan string
	command := &cobra.Command{
		Use: "prune", Short: "Delete old snapshots", Long: snapshotPruneHelp, Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.SnapshotList, error) {
			age, err := spec.ParseLongDuration(olderThan)
			if err != nil {
				return api.SnapshotList{}, spec.Errorf("", 0, "--older-than: %v", err)
			}
			request.OlderThanSeconds = float64(age) / float64(spec.Second)
			return cluster.PruneSnapshots(ctx, request)
		}, func(output io.Writer, pruned api.SnapshotList) {
			if request.DryRun {
				fmt.Fprintf(output, "Would delete %s.\n", english.Plural(len(pruned.Snapshots), "snapshot", ""))
			} else {
				fmt.Fprintf(output, "Deleted %s.\n", english.Plural(len(pruned.Snapshots), "snapshot", ""))
			}
		}),
	}
	command.Flags().StringVar(&olderThan, "older-than", "", "least `age` of a recording's end, such as 30d")
	command.Flags().BoolVar(&request.EndedRollouts, "ended-rollouts", false, "also delete the snapshots of rollouts that have ended")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "delete nothing")
	_ = command.MarkFlagRequired("older-than")
	return command
}

func createSnapshot(ctx context.Context, cluster *client.Client, fleetDirectory string, maxWarming time.Duration) (createdSnapshot, error) {
	built, coverage, err := snapshot.Build(ctx, fleetDirectory)
	if err != nil {
		return createdSnapshot{}, err
	}
	upload, err := cluster.UploadWarmSnapshot(ctx, built, maxWarming)
	return createdSnapshot{upload, coverage}, err
}

// downloadSnapshot returns a stored snapshot that this executable can simulate.
func downloadSnapshot(ctx context.Context, cluster *client.Client, id string) (*snapshot.Snapshot, error) {
	source, err := snapshot.Open(ctx, id, cluster.FetchChunk)
	if err != nil {
		return nil, err
	}
	return source, snapshot.CheckModelVersion(id, source.Manifest.ModelVersion, "this executable")
}

func writeCreatedSnapshot(output io.Writer, created createdSnapshot) {
	fmt.Fprintf(output, "Snapshot %s\n%d hosts, %d services and %d calls, recorded from %s to %s\n%s\n",
		created.ID, created.HostCount, created.ServiceCount, created.CallCount,
		created.RecordingStart.Format(time.RFC3339), created.RecordingEnd.Format(time.RFC3339), created.Coverage)
	fmt.Fprintf(output, "Uploaded %s of %s\n", humanize.Bytes(uint64(created.UploadedBytes)), humanize.Bytes(uint64(created.TotalBytes)))
	if created.WarmingSeconds >= 1 {
		fmt.Fprintf(output, "It became current after %.0f s of warming.\n", created.WarmingSeconds)
	}
	for _, name := range created.ReplacedControllers {
		fmt.Fprintf(output, "This snapshot replaces the %s controller without a rehearsal. A change with `controllers` rehearses an upgrade.\n", name)
	}
}

func writeSnapshots(output io.Writer, list api.SnapshotList) {
	fmt.Fprintln(output, "ID\tRECORDING END\tHOSTS\tSERVICES\tMODEL\tDERIVED FROM")
	for _, stored := range list.Snapshots {
		fmt.Fprintf(output, "%.12s\t%s\t%d\t%d\t%d\t%.12s\n", stored.ID, stored.RecordingEnd.Format(time.RFC3339),
			stored.HostCount, stored.ServiceCount, stored.ModelVersion, stored.BaseID)
	}
}
