package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/model"
	"github.com/kobaltline/twin/internal/push/mix"
)

// maxStatusHostCount is how many hosts with drift, and how many that are behind, `twin status` names.
const maxStatusHostCount = 10

const configShowHelp = `Show the committed config: fleet.yaml and imports, then completed rollouts. Each value
has its origin. Values that only some hosts have follow, and then the hosts that
do not hold their desired config.`

const configExportHelp = `Print the committed config as a fleet.yaml. Like a rehearsal on the cluster, it
leaves out secret values and those of single hosts.`

const configAdoptHelp = `Make the drifted values of a service's hosts their desired config. A value that most
hosts hold becomes the committed one. Any other stays on its hosts until a rollout
of the key replaces it. No host changes.`

const configReleaseHelp = `End twin's management of a key and its members in one service. Every host keeps the
value that it has, a later edit is no drift, and new hosts keep their image's value.
Rehearsals take the key from fleet.yaml again.`

func newConfigCommand() *cobra.Command {
	export := &cobra.Command{
		Use: "export", Short: "Print the current config as a fleet.yaml", Long: configExportHelp, Args: cobra.NoArgs,
		RunE: withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
			config, err := cluster.ExportConfig(command.Context())
			if err != nil {
				return err
			}
			if isJSON(command) {
				return writeJSON(command.OutOrStdout(), config)
			}
			return spec.WriteYAML(command.OutOrStdout(), config)
		}),
	}
	adopt := &cobra.Command{
		Use: "adopt SERVICE", Short: "Commit what a service's hosts hold", Long: configAdoptHelp, Args: cobra.ExactArgs(1),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.Adoption, error) {
			return cluster.AdoptConfig(ctx, arguments[0])
		}, func(output io.Writer, adoption api.Adoption) {
			if len(adoption.Keys) == 0 {
				fmt.Fprintf(output, "Service %s has no drift.\n", adoption.Service)
			} else {
				fmt.Fprintf(output, "Adopted %s from the hosts of %s.\n", strings.Join(adoption.Keys, ", "), adoption.Service)
			}
		}),
	}
	release := &cobra.Command{
		Use: "release SERVICE KEY", Short: "End twin's management of a key", Long: configReleaseHelp, Args: cobra.ExactArgs(2),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.Release, error) {
			return cluster.ReleaseConfig(ctx, api.Release{Service: arguments[0], Key: arguments[1]})
		}, func(output io.Writer, released api.Release) {
			fmt.Fprintf(output, "twin no longer manages %s of %s. Every host keeps its value.\n", released.Key, released.Service)
		}),
	}
	return newCommandGroup("config", "Show, export, adopt or release the config that the hosts run", newConfigShowCommand(), export, adopt, release)
}

func newConfigShowCommand() *cobra.Command {
	var fleetDirectory string
	showCluster := callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.Config, error) {
		return cluster.GetConfig(ctx, strings.Join(arguments, ""))
	}, func(output io.Writer, config api.Config) { writeConfig(output, config, "(found on hosts)") })
	command := &cobra.Command{
		Use: "show [SERVICE]", Short: "Show the current config, with the origin of each value", Long: configShowHelp, Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if fleetDirectory == "" {
				return showCluster(command, arguments)
			}
			config, err := readLocalConfig(command.Context(), fleetDirectory, strings.Join(arguments, ""))
			if err != nil {
				return err
			}
			return printResult(command, config, func(output io.Writer) { writeConfig(output, config, "(fleet.yaml)") })
		},
	}
	command.Flags().StringVar(&fleetDirectory, "local", "", "read this fleet `directory` instead of the cluster")
	return command
}

func readLocalConfig(ctx context.Context, fleetDirectory, service string) (api.Config, error) {
	built, err := snapshot.BuildLocal(ctx, fleetDirectory)
	if err != nil {
		return api.Config{}, err
	}
	prepared, err := model.Prepare(built)
	if err != nil {
		return api.Config{}, err
	}
	config, err := mix.DescribeConfig(&built.Fleet, mix.CollectInferred(&built.Fleet, prepared), service)
	config.Overrides = mix.DescribeOverrides(&built.Fleet, service)
	return config, err
}

// writeConfig prints defaultSource for an override without a rollout.
func writeConfig(output io.Writer, config api.Config, defaultSource string) {
	fmt.Fprintln(output, "SERVICE\tKEY\tVALUE\tORIGIN")
	for _, service := range slices.Sorted(maps.Keys(config.Services)) {
		for _, key := range slices.Sorted(maps.Keys(config.Services[service])) {
			entry := config.Services[service][key]
			fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", service, key, api.FormatValue(&entry.Value), entry.Origin)
		}
	}
	if len(config.Overrides) > 0 {
		fmt.Fprintln(output, "\nSERVICE\tKEY\tVALUE\tONLY ON\tFROM ROLLOUT")
	}
	for _, override := range config.Overrides {
		scope := "all hosts"
		if len(override.Hosts) == 1 {
			scope = override.Hosts[0]
		} else if len(override.Hosts) > 1 {
			scope = english.Plural(len(override.Hosts), "host", "")
		}
		if override.Zone != "" {
			scope += " in " + override.Zone
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n",
			override.Service, override.Key, api.FormatValue(override.Value), scope, cmp.Or(override.Rollout, defaultSource))
	}
	writeHostDifferences(output, config.HostDifferences, max(len(config.Drift), len(config.Behind)))
}

func writeHostDifferences(output io.Writer, differences api.HostDifferences, maxHostCount int) {
	writeHosts := func(title string, count, importCount int, hosts []api.HostDifference) {
		var subjects []string
		if count > importCount {
			subjects = append(subjects, english.Plural(count-importCount, "host", ""))
		}
		if importCount > 0 {
			subjects = append(subjects, english.Plural(importCount, "imported service", ""))
		}
		if count > 0 {
			fmt.Fprintf(output, "\n"+title+"\n", english.WordSeries(subjects, "and"))
		}
		for _, host := range hosts[:min(len(hosts), maxHostCount)] {
			fmt.Fprintf(output, "  %v\n", host)
		}
	}
	writeHosts("DRIFT on %s; `twin config adopt SERVICE` keeps their values:", differences.DriftCount, differences.ImportedDriftCount, differences.Drift)
	writeHosts("Behind the desired config: %s", differences.BehindCount, 0, differences.Behind)
}
