package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
)

const rolloutStartHelp = `Push a rehearsed change to the live hosts, in stages.

The gate needs saved passing verdicts for every required scenario on the newest
recording with the committed config, and has no bypass. If either has changed since
the rehearsal, the command first rehearses the change again. Each stage is then
rehearsed together with the other rollouts. A refusal exits with 1.

With --queue, the rollout waits in order for the unfinished rollouts of the same keys,
and the command returns at once. The gate then rehearses it on the config of that
time. A refusal ends it as aborted, with the phase refused and the reason.

With --incident, an operator or the service's owner starts a passing change despite
the halts of people that are in force. It goes first in every queue, with the shortest
bakes that pass a rehearsal and that the policy allows. It needs the same verdicts,
approvals and budgets. A later halt stops it, as does that of a restore or an alarm.`

func newRolloutCommand() *cobra.Command {
	list := &cobra.Command{
		Use: "list", Short: "List the newest rollouts", Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.RolloutList, error) {
			return cluster.ListRollouts(ctx)
		}, writeRolloutList),
	}
	return newCommandGroup("rollout", "Push rehearsed changes to the live hosts",
		newRolloutStartCommand(), newRolloutShowCommand(), newRolloutWaitCommand(), list, newRolloutResumeCommand(),
		newInterventionCommand("abort ID", "End a rollout and leave every host as it is", (*client.Client).AbortRollout),
		newRolloutRevertCommand())
}

func newInterventionCommand(usage, summary string, call func(*client.Client, context.Context, string) (api.Rollout, error)) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: summary, Args: cobra.ExactArgs(1),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.Rollout, error) {
			return call(cluster, ctx, arguments[0])
		}, writeRollout),
	}
}

func newRolloutStartCommand() *cobra.Command {
	var request api.RolloutRequest
	var changePath string
	command := &cobra.Command{
		Use: "start REHEARSAL_ID", Short: "Start a staged push if the gate admits it", Long: rolloutStartHelp, Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
			request.Rehearsal = arguments[0]
			if changePath != "" {
				change, err := spec.LoadChange(changePath)
				if err == nil {
					_, err = snapshot.PinControllers(changePath, &change)
				}
				if err != nil {
					return err
				}
				request.Change = change.Digest()
			}
			if command.Flags().Changed("incident") {
				if err := addIncidentHalts(command, cluster, &request); err != nil {
					return err
				}
			}
			notice := time.AfterFunc(2*time.Second, func() {
				printProgress(command, "Waiting for the gate; `twin rehearsal list` shows any rehearsal that it needs.")
			})
			started, err := cluster.StartRollout(command.Context(), request)
			if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal && refusal.Rehearsal != "" {
				request.Rehearsal = refusal.Rehearsal
				printProgress(command, "Rehearsal %s has fitted the envelope and the stages again, to the current config and the newest recording.", request.Rehearsal)
				started, err = cluster.StartRollout(command.Context(), request)
			}
			if notice.Stop(); err != nil {
				return err
			}
			return printResult(command, started, func(output io.Writer) {
				switch {
				case request.DryRun && started.WaitingFor != "":
					fmt.Fprintf(output, "Change %.12s would wait for %s. Nothing was queued.\n", started.Change, started.WaitingFor)
				case started.Phase == api.PhaseQueued:
					fmt.Fprintf(output, "Queued rollout %[1]s. It waits for %[2]s.\nFollow it:\ttwin rollout wait %[1]s\nStop it:\ttwin halt %[1]s\n", started.ID, started.WaitingFor)
				case request.DryRun:
					fmt.Fprintf(output, "The gate is open for change %.12s on snapshot %.12s. Nothing was started.\n", started.Change, started.Snapshot)
				default:
					fmt.Fprintf(output, "Started rollout %[1]s to %[2]s.\nFollow it:\ttwin rollout wait %[1]s\nStop it:\ttwin halt %[1]s\n",
						started.ID, english.Plural(started.TargetHostCount, "host", ""))
					writeMissingAgentsWarning(command.Context(), output, cluster)
				}
			})
		}),
	}
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "only ask the gate")
	command.Flags().BoolVar(&request.Supersede, "supersede", false, "abort the unfinished rollouts of the same keys")
	command.Flags().BoolVar(&request.Queue, "queue", false, "wait in order for the unfinished rollouts of the same keys")
	command.Flags().StringVar(&request.Incident, "incident", "", "start as an emergency, and record this `text` as the reason")
	command.Flags().StringVar(&changePath, "change", "", "refuse unless this change file is the rehearsed change")
	return command
}

// addIncidentHalts names the fleet-wide halts that are in force now, so that the start overrides no later one.
func addIncidentHalts(command *cobra.Command, cluster *client.Client, request *api.RolloutRequest) error {
	if request.Incident == "" {
		return spec.Errorf("", 0, "--incident needs a text that says what the emergency is")
	}
	current, err := cluster.ListHalts(command.Context())
	for _, halt := range current.Halts {
		if halt.All {
			request.Halts = append(request.Halts, halt.ID)
			printProgress(command, "In force: %s", formatHalt(halt.Halt))
		}
	}
	return err
}

// writeMissingAgentsWarning reports that no stage can start. The rollout exists either way, so a failed request is ignored.
func writeMissingAgentsWarning(ctx context.Context, output io.Writer, cluster *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if status, err := cluster.GetStatus(ctx); err == nil && status.Error == nil && status.AgentCount == 0 {
		fmt.Fprintln(output, "\nwarning: no agent is connected, so the rollout waits. Run `twin agent` on each host, or `twin up --agents FLEET_DIR` for stand-ins.")
	}
}

func newRolloutShowCommand() *cobra.Command {
	var includeHosts bool
	command := newInterventionCommand("show ID", "Show a rollout and its stages", func(cluster *client.Client, ctx context.Context, id string) (api.Rollout, error) {
		return cluster.GetRollout(ctx, id, includeHosts)
	})
	command.Flags().BoolVar(&includeHosts, "hosts", false, "list the hosts of each stage")
	return command
}

func newRolloutWaitCommand() *cobra.Command {
	return &cobra.Command{
		Use: "wait ID", Short: "Wait until a rollout ends; exit with 1 unless it is complete", Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
			ended, err := waitForRollout(command, cluster, arguments[0])
			if err == nil {
				err = printResult(command, ended, func(output io.Writer) { writeRollout(output, ended) })
			}
			if err == nil && ended.Status != api.RolloutComplete {
				return exitFailed
			}
			return err
		}),
	}
}

// waitForRollout prints a line for each new stage, status or wait reason until the rollout ends.
func waitForRollout(command *cobra.Command, cluster *client.Client, id string) (api.Rollout, error) {
	var printed string
	return cluster.WaitForRollout(command.Context(), id, func(current api.Rollout) bool {
		line := string(current.Status)
		if count := len(current.Stages); count > 0 {
			line += fmt.Sprintf(": stage %d (%s, %s)", count-1, current.Stages[count-1].Direction, english.Plural(current.Stages[count-1].HostCount, "host", ""))
		}
		if current.WaitingFor != "" {
			line += "; waiting for " + current.WaitingFor
		}
		if line != printed && !current.Status.IsFinal() {
			printProgress(command, "%s", line)
		}
		printed = line
		return current.Status.IsFinal()
	})
}

// requireIDOrAll accepts either one argument or the flag --all.
func requireIDOrAll(all *bool) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		if len(arguments) > 1 || *all == (len(arguments) == 1) {
			return spec.Errorf("", 0, "expected either one rollout ID or --all")
		}
		return nil
	}
}

func newRolloutResumeCommand() *cobra.Command {
	var all bool
	command := newInterventionCommand("resume {ID | --all}", "Clear a rollout's halts, or the fleet-wide ones", (*client.Client).ResumeRollout)
	resumeOne := command.RunE
	resumeAll := callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.HaltList, error) {
		return cluster.ResumeAll(ctx)
	}, func(output io.Writer, remaining api.HaltList) {
		fmt.Fprintln(output, "Cleared the fleet-wide halts.")
		for _, halt := range remaining.Halts {
			fmt.Fprintf(output, "Still in force: %s\n", formatHalt(halt.Halt))
		}
	})
	command.Args, command.RunE = requireIDOrAll(&all), func(command *cobra.Command, arguments []string) error {
		if all {
			return resumeAll(command, arguments)
		}
		return resumeOne(command, arguments)
	}
	command.Flags().BoolVar(&all, "all", false, "clear the halts of twin halt --all; a rollout's own halts stay")
	return command
}

func writeRolloutList(output io.Writer, list api.RolloutList) {
	fmt.Fprintln(output, "ID\tSTATUS\tDIRECTION\tCHANGE\tSTAGES\tUPDATED\tSTARTED\tBY\tPHASE")
	for _, r := range list.Rollouts {
		fmt.Fprintf(output, "%s\t%s\t%s\t%.40s\t%d\t%d/%d\t%s\t%s\t%s\n", r.ID, r.Status, r.Direction, cmp.Or(r.ChangeName, r.Change),
			r.StageCount, r.UpdatedHostCount, r.TargetHostCount, r.StartedAt.Format(time.RFC3339), r.StartedBy, r.Phase)
	}
}

func writeRollout(output io.Writer, r api.Rollout) {
	fmt.Fprintf(output, "Rollout:\t%s\nStatus:\t%s (%s)\nChange:\t%s (rehearsal %s, snapshot %.12s)\nUpdated:\t%d of %d hosts, %d unhealthy\n",
		r.ID, r.Status, r.Direction, cmp.Or(r.ChangeName, r.Change), r.Rehearsal, r.Snapshot, r.UpdatedHostCount, r.TargetHostCount, r.UnhealthyHostCount)
	if r.Phase != "" {
		fmt.Fprintf(output, "Phase:\t%s\nNext step:\t%s\n", r.Phase, r.NextStep)
	}
	for _, edit := range r.Edits {
		fmt.Fprintf(output, "Edit:\t%v\n", edit)
	}
	if r.Incident != "" {
		fmt.Fprintf(output, "Incident:\t%q, declared by %s\n", r.Incident, r.StartedBy)
	}
	if r.Envelope != nil {
		fmt.Fprintf(output, "Envelope:\t%v\n", r.Envelope)
	}
	if r.Narrowed != nil {
		fmt.Fprintf(output, "Narrowed to:\t%v\n", r.Narrowed)
	}
	if r.Approval != nil {
		fmt.Fprintf(output, "Approved by:\t%s: %q\n", r.Approval.ApprovedBy, r.Approval.Reason)
	}
	if r.Reason != "" {
		fmt.Fprintf(output, "Reason:\t%s\n", r.Reason)
	}
	if r.Harm != "" {
		fmt.Fprintf(output, "Later harm:\t%s; see `twin outcomes %s`\n", r.Harm, r.ID)
	}
	if r.WaitingFor != "" {
		fmt.Fprintf(output, "Waiting for:\t%s\n", r.WaitingFor)
	}
	for _, halt := range r.Halts {
		fmt.Fprintf(output, "Stopped by:\t%s\n", formatHalt(halt))
	}
	writeRolloutProgress(output, r.RolloutProgress)
	fmt.Fprintln(output, "\nSTAGE\tDIRECTION\tBUDGET\tHOSTS\tCONFIRMED\tBAKE\tSTARTED")
	for _, stage := range r.Stages {
		fmt.Fprintf(output, "%d\t%s\t%d\t%d\t%d\t%v\t%s\n", stage.Index, stage.Direction, stage.Budget, stage.HostCount, stage.ConfirmedCount,
			time.Duration(stage.BakeSeconds*float64(time.Second)), stage.StartedAt.Format(time.RFC3339))
	}
	for _, stage := range r.Stages {
		if len(stage.Hosts) > 0 {
			fmt.Fprintf(output, "\nStage %d: %s\n", stage.Index, strings.Join(stage.Hosts, " "))
		}
	}
}
