package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/rehearsal/explain"
	"github.com/kobaltline/twin/internal/rehearsal/report"
)

const (
	safeChangePath    = "changes/safe.yaml"
	harmfulChangePath = "changes/slow-start.yaml"
	// demoRolloutPlan replaces the default bakes of 10 minutes, which are real time in a live push.
	demoRolloutPlan = "rollout: [{budget: 1, bake: 500ms}, {budget: 10%, bake: 500ms}, {budget: 25%, bake: 500ms}]\n"
)

// demo holds the state of `twin demo`. Its exported fields are the JSON document.
type demo struct {
	Snapshot    createdSnapshot      `json:"snapshot"`
	Safe        api.Rehearsal        `json:"safe"`
	Harmful     api.Rehearsal        `json:"harmful"`
	Explanation *explain.Explanation `json:"explanation"`
	Rollout     api.Rollout          `json:"rollout"`

	Cluster *localcluster.Cluster `json:"cluster"`

	command *cobra.Command
	output  io.Writer // stdout, or stderr with --json
	fleet   *generator.Fleet
}

func newDemoCommand() *cobra.Command {
	var keep bool
	command := &cobra.Command{
		Use: "demo", Short: "Rehearse a safe and a harmful change on a temporary local cluster, and push the safe one", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			dataDirectory, err := os.MkdirTemp("", "twin-demo-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dataDirectory)
			d := &demo{command: command, output: command.OutOrStdout()}
			if isJSON(command) {
				d.output = command.ErrOrStderr()
			}
			return d.run(dataDirectory, keep)
		},
	}
	command.Flags().BoolVar(&keep, "keep", false, "keep the cluster and its web console running until interrupted")
	return command
}

func (d *demo) run(dataDirectory string, keep bool) (err error) {
	ctx, fleetDirectory := d.command.Context(), filepath.Join(dataDirectory, "fleet")
	if err := d.generateFleet(fleetDirectory); err != nil {
		return err
	}
	d.printHeading("Starting a local cluster and storing the snapshot")
	if d.Cluster, err = localcluster.Start(ctx, localcluster.Options{DataDirectory: dataDirectory, AgentFleetDirectory: fleetDirectory}); err != nil {
		return err
	}
	defer d.Cluster.Stop()
	if d.Snapshot, err = createSnapshot(ctx, d.Cluster.Client, fleetDirectory, 0); err != nil {
		return err
	}
	writeCreatedSnapshot(d.output, d.Snapshot)
	if d.Safe, err = d.rehearseSample(safeChangePath, api.StatusPass); err != nil {
		return err
	}
	if d.Harmful, err = d.rehearseSample(harmfulChangePath, api.StatusFail); err != nil {
		return err
	}
	if err := d.explainFailure(); err != nil {
		return err
	}
	if err := d.pushChanges(); err != nil {
		return err
	}
	err = printResult(d.command, d, func(output io.Writer) {
		if keep {
			fmt.Fprintln(output)
			writeClusterUsage(output, d.Cluster)
		}
	})
	if err == nil && keep {
		<-ctx.Done()
	}
	return err
}

func (d *demo) printHeading(format string, arguments ...any) {
	fmt.Fprintf(d.output, "\n== "+format+"\n", arguments...)
}

func (d *demo) generateFleet(fleetDirectory string) (err error) {
	scale := min(max(runtime.GOMAXPROCS(0), 2), 20)
	options := generator.Options{HostCount: 200 * scale, ServiceCount: 15 * scale, CallCount: 100 * scale, Seed: 1}
	d.printHeading("Generating six hours of telemetry for %d hosts in %d services", options.HostCount, options.ServiceCount)
	if d.fleet, err = generator.Generate(d.command.Context(), options); err != nil {
		return err
	}
	d.fleet.Files[safeChangePath] += demoRolloutPlan
	return d.fleet.WriteDirectory(d.command.Context(), fleetDirectory, "telemetry.csv")
}

func (d *demo) rehearseSample(path string, expected api.RehearsalStatus) (api.Rehearsal, error) {
	d.printHeading("Rehearsing %s", path)
	fmt.Fprintln(d.output, d.fleet.Files[path])
	request := api.RehearsalRequest{ChangeFile: &api.SourceFile{Name: path, Text: d.fleet.Files[path]}}
	result, err := d.Cluster.Client.SubmitRehearsal(d.command.Context(), request)
	if err != nil {
		return result, err
	}
	if result, err = waitForRehearsal(d.command, d.Cluster.Client, result.ID); err != nil {
		return result, err
	}
	fmt.Fprintf(d.output, "%s", report.RenderText(result))
	if result.Status != expected {
		return result, api.Errorf(api.CodeInternal, "the rehearsal of %s ended as %s; expected %s", path, result.Status, expected)
	}
	return result, nil
}

func (d *demo) explainFailure() error {
	d.printHeading("Explaining the failure")
	var flags subjectFlags
	explanation, err := flags.explainSavedVerdict(d.command.Context(), d.Cluster.Client, d.Harmful.ID)
	if err != nil {
		return err
	}
	explanation.ReplayCommand = flags.formatReplayCommand(d.Harmful.ID, explanation.Scenario)
	d.Explanation = explanation
	return writeAligned(d.output, d.Explanation.WriteText)
}

func (d *demo) pushChanges() (err error) {
	ctx, cluster := d.command.Context(), d.Cluster.Client
	d.printHeading("Asking the gate to push %s", harmfulChangePath)
	if _, err = cluster.StartRollout(ctx, api.RolloutRequest{Rehearsal: d.Harmful.ID}); !api.HasCode(err, api.CodeGateRefused) {
		return api.Errorf(api.CodeInternal, "the gate did not refuse %s: %v", harmfulChangePath, err)
	}
	fmt.Fprintf(d.output, "Refused: %v\n", err)
	d.printHeading("Pushing %s to the stand-in agents, with the policy's min_bake lowered", safeChangePath)
	policy := spec.NewDefaultPolicy()
	policy.MinBake = 0
	if _, err := cluster.ApplyPolicy(ctx, policy); err != nil {
		return err
	}
	if d.Rollout, err = cluster.StartRollout(ctx, api.RolloutRequest{Rehearsal: d.Safe.ID}); err != nil {
		return err
	}
	if d.Rollout, err = waitForRollout(d.command, cluster, d.Rollout.ID); err != nil {
		return err
	}
	return writeAligned(d.output, func(output io.Writer) { writeRollout(output, d.Rollout) })
}
