package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
)

func newTokenCommand() *cobra.Command {
	var name, role string
	var teams []string
	var validity time.Duration
	create := &cobra.Command{
		Use: "create --name NAME {--role ROLE | --team TEAM}", Short: "Create a token and print its secret, once", Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.Token, error) {
			// A validity of 0 means no expiry, so rounding must not produce it.
			if validity%time.Millisecond != 0 {
				return api.Token{}, spec.Errorf("", 0, "--validity is %v; expected a whole number of milliseconds", validity)
			}
			return client.Call[api.Token](ctx, cluster, http.MethodPost, "/v1/tokens", api.TokenRequest{
				Name: name, Role: cmp.Or(api.Role(strings.ToLower(role)), api.RoleProposer), Teams: teams,
				Validity: spec.Duration(validity.Milliseconds()) * spec.Millisecond,
			})
		}, func(output io.Writer, token api.Token) { fmt.Fprintln(output, token.Token) }),
	}
	create.Flags().StringVar(&name, "name", "", "submitter identity")
	create.Flags().StringVar(&role, "role", "", "viewer, proposer, operator, importer or admitter (default with --team: proposer)")
	create.Flags().StringArrayVar(&teams, "team", nil, "a team of the policy, whose services the token owns; repeatable")
	create.Flags().DurationVar(&validity, "validity", 0, "lifetime of the token, such as 720h (default: until it is revoked)")
	cobra.CheckErr(create.MarkFlagRequired("name"))
	create.MarkFlagsOneRequired("role", "team")
	list := &cobra.Command{
		Use: "list", Short: "List the valid tokens", Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.TokenList, error) {
			return cluster.ListTokens(ctx)
		}, writeTokens),
	}
	revoke := &cobra.Command{
		Use: "revoke ID_OR_NAME", Short: "Revoke one token, or every token with a name", Args: cobra.ExactArgs(1),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.TokenList, error) {
			return cluster.RevokeTokens(ctx, arguments[0])
		}, func(output io.Writer, revoked api.TokenList) {
			fmt.Fprintln(output, "Revoked:")
			writeTokens(output, revoked)
		}),
	}
	return newCommandGroup("token", "Manage client tokens", create, list, revoke)
}

func writeTokens(output io.Writer, list api.TokenList) {
	fmt.Fprintln(output, "ID\tNAME\tROLE\tCREATED\tEXPIRES\tTEAMS\tORIGIN")
	for _, token := range list.Tokens {
		creation, expiry := "-", "never"
		if !token.CreatedAt.IsZero() { // The token of `twin init` has no time.
			creation = token.CreatedAt.Format(time.RFC3339)
		}
		if !token.ExpiresAt.IsZero() {
			expiry = token.ExpiresAt.Format(time.RFC3339)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", token.ID, token.Name, token.Role, creation, expiry,
			cmp.Or(strings.Join(token.Teams, ","), "-"), cmp.Or(token.Issuer, token.CreatedBy, "-"))
	}
}
