package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
)

func newPolicyCommand() *cobra.Command {
	apply := &cobra.Command{
		Use: "apply FILE", Short: "Replace the policy", Args: cobra.ExactArgs(1),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (spec.Policy, error) {
			policy, err := spec.LoadPolicy(arguments[0])
			if err != nil {
				return policy, err
			}
			return cluster.ApplyPolicy(ctx, policy)
		}, writePolicyLimits),
	}
	show := &cobra.Command{
		Use: "show", Short: "Show the policy; the --json output is a valid policy file", Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (spec.Policy, error) {
			return cluster.GetPolicy(ctx)
		}, func(output io.Writer, policy spec.Policy) {
			writePolicyLimits(output, policy)
			fmt.Fprintln(output, "\nSCENARIO\tCHANGE\tFAULTS\tDESCRIPTION")
			for _, scenario := range policy.Scenarios {
				fmt.Fprintf(output, "%s\t%s\t%d\t%s\n", scenario.Name, scenario.Mode, len(scenario.Faults), scenario.Description)
			}
		}),
	}
	return newCommandGroup("policy", "Manage the required scenarios and blast-radius limits", apply, show)
}

func writePolicyLimits(output io.Writer, policy spec.Policy) {
	fmt.Fprintf(output, "max_stage_hosts:\t%d\nmax_service_percent:\t%s\nmax_active_hosts:\t%d\nmax_snapshot_age:\t%s\n",
		policy.MaxStageHosts, policy.MaxServicePercent, policy.MaxActiveHosts, policy.MaxSnapshotAge)
	fmt.Fprintf(output, "min_bake:\t%s\nmax_error_rate:\t%s\nenvelope:\t{cpu_cost: %s, startup_time: %s}\n",
		policy.MinBake, policy.MaxErrorRate, policy.Envelope.CPUCost, policy.Envelope.StartupTime)
	signals := "none"
	if policy.Signals != nil {
		signals = "set; --json shows them" // The URL may contain a password.
	}
	fmt.Fprintf(output, "signals:\t%s\nrequired scenarios:\t%d\n", signals, len(policy.Scenarios))
	for _, name := range slices.Sorted(maps.Keys(policy.Teams)) {
		team := policy.Teams[name]
		fmt.Fprintf(output, "team %s:\tservices %q, groups %q\n", name, team.Services, team.Groups)
	}
	if policy.Urgent != nil {
		fmt.Fprintf(output, "urgent:\t%q\n", policy.Urgent)
	}
	if policy.SignIn != nil {
		fmt.Fprintf(output, "sign_in:\t%s\n", policy.SignIn.Providers[0].Issuer)
	}
}
