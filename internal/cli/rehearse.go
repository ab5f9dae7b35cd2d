package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
)

// cancellationGrace is how long after --timeout the client waits for the server's cancellation.
const cancellationGrace = 3 * time.Second

type rehearseOptions struct {
	request        api.RehearsalRequest
	reports        reportFiles
	scenariosFile  string
	fleetDirectory string
	timeout        time.Duration
	detach         bool
	// executables holds the chunks of the change's controllers, by digest.
	executables map[string][]byte
}

func newRehearseCommand() *cobra.Command {
	var options rehearseOptions
	command := &cobra.Command{
		Use:     "rehearse CHANGE_FILE",
		Short:   "Rehearse a change under every required scenario",
		Long:    "Rehearse a change. Exits with 0 if every scenario passes, 1 if one fails, and 3 without an answer.",
		Example: "  twin rehearse change.yaml\n  twin rehearse change.yaml --local fleet --scenario zone-loss-1",
		Args:    cobra.ExactArgs(1),
		RunE:    options.run,
	}
	flags, request := command.Flags(), &options.request
	flags.StringVar(&request.Snapshot, "snapshot", "", "snapshot ID (default: the latest recording)")
	flags.StringArrayVar(&request.ScenarioNames, "scenario", nil, "run only this scenario; repeatable")
	flags.StringVar(&options.scenariosFile, "scenarios", "", "file with scenarios to use instead of the policy's")
	flags.StringVar((*string)(&request.Priority), "priority", string(api.PriorityNormal), "urgent, normal or batch")
	flags.DurationVar(&options.timeout, "timeout", 0, "cancel the rehearsal after this time")
	flags.BoolVar(&options.detach, "detach", false, "print the rehearsal's ID and do not wait")
	flags.IntVar(&request.Partitions, "partitions", 0, "partitions of each run (default: chosen by cost)")
	flags.StringVar(&request.Engine, "engine", engine.Optimistic, "optimistic, conservative or sequential")
	flags.BoolVar(&request.NoReuse, "no-reuse", false, "execute every event again and compare with any saved verdict")
	flags.Float64Var(&request.Speed, "speed", 0, "virtual seconds per second, such as 60 (default: unpaced)")
	flags.StringVar(&options.fleetDirectory, "local", "", "run in this process on a fleet `directory`; nothing is saved")
	options.reports.addFlags(command)
	for _, pair := range [][]string{{"local", "detach"}, {"local", "snapshot"}, {"detach", "junit"}, {"detach", "markdown"}} {
		command.MarkFlagsMutuallyExclusive(pair...)
	}
	return command
}

func (o *rehearseOptions) run(command *cobra.Command, arguments []string) error {
	change, err := o.loadRequest(arguments[0])
	if err != nil {
		return err
	}
	if o.timeout > 0 {
		timeout := o.timeout
		if o.fleetDirectory == "" {
			timeout += cancellationGrace
		}
		ctx, cancel := context.WithTimeoutCause(command.Context(), timeout, api.Errorf(api.CodeTimeout, "no answer within --timeout %s", o.timeout))
		defer cancel()
		command.SetContext(ctx)
	}
	if o.fleetDirectory == "" {
		return withClient(o.submitRequest)(command, arguments)
	}
	o.request.Change = &change
	local, err := prepareLocalRehearsal(command.Context(), o.fleetDirectory, o.request, o.executables)
	if err != nil {
		return err
	}
	return o.reports.printRehearsal(command, nil, local.run(command))
}

// loadRequest validates the flags and reads the files that they name.
func (o *rehearseOptions) loadRequest(changePath string) (change spec.Change, err error) {
	request := &o.request
	request.Engine, request.Priority = strings.ToLower(request.Engine), api.Priority(strings.ToLower(string(request.Priority)))
	for _, choice := range [][2]string{{"engine", request.Engine}, {"priority", string(request.Priority)}} {
		if expected := flagChoices[choice[0]]; !slices.Contains(expected, choice[1]) {
			return change, spec.Errorf("", 0, "--%s is %q; expected one of %s", choice[0], choice[1], strings.Join(expected, ", "))
		}
	}
	if o.timeout < 0 || request.Partitions < 0 || request.Speed < 0 || math.IsNaN(request.Speed) || math.IsInf(request.Speed, 0) {
		return change, spec.Errorf("", 0, "--timeout, --partitions and --speed must be finite and not negative")
	}
	request.TimeoutSeconds = o.timeout.Seconds()
	if o.scenariosFile != "" {
		if request.Scenarios, err = spec.LoadScenarios(o.scenariosFile); err != nil {
			return change, err
		}
	}
	text, err := spec.ReadDocument(changePath)
	if err != nil {
		return change, err
	}
	// The server gets the text, so that its errors cite lines of the file.
	request.ChangeFile = &api.SourceFile{Name: changePath, Text: string(text)}
	change, err = spec.ParseChange(changePath, text)
	if err == nil && len(change.Controllers) > 0 {
		o.executables, err = snapshot.PinControllers(changePath, &change)
		request.Change, request.ChangeFile = &change, nil
	}
	return change, err
}

func (o *rehearseOptions) submitRequest(command *cobra.Command, cluster *client.Client, _ []string) error {
	for digest, chunk := range o.executables {
		if err := cluster.PutChunk(command.Context(), digest, chunk); err != nil {
			return fmt.Errorf("upload a controller: %w", err)
		}
	}
	result, err := cluster.SubmitRehearsal(command.Context(), o.request)
	if api.HasCode(err, api.CodeUnavailable) {
		return fmt.Errorf("the cluster has not confirmed the submission (see `twin status`): %w", err)
	} else if err != nil {
		return err
	}
	if o.detach {
		return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, result.ID) })
	}
	printProgress(command, "Rehearsal %s: %s on snapshot %.12s", result.ID, english.Plural(result.ScenarioCount, "scenario", ""), result.Snapshot)
	if result, err = waitForRehearsal(command, cluster, result.ID); err != nil {
		return err
	}
	return o.reports.printRehearsal(command, cluster, result)
}
