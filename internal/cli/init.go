package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/cluster/deployment"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

func newInitCommand() *cobra.Command {
	var directory deployment.Directory
	var servers []string
	command := &cobra.Command{
		Use:   "init --out DIRECTORY --servers HOST:PORT,...",
		Short: "Create the credentials and initial ledgers of a cluster on real machines",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := directory.Initialize(servers); err != nil {
				return err
			}
			document := map[string]any{"directory": directory, "client_config": directory.ClientConfigPath(), "servers": servers}
			return printResult(command, document, func(output io.Writer) {
				fmt.Fprintln(output, "PATH\tDESTINATION")
				for index, address := range servers {
					fmt.Fprintf(output, "%s\t--data-dir of %s; move it there once, never to a wiped server\n", directory.DataPath(pki.RoleServer, index), address)
				}
				for _, role := range []pki.Role{pki.RoleServer, pki.RoleWorker, pki.RoleRelay} {
					fmt.Fprintf(output, "%s\t--credentials of each %s\n", directory.CredentialsPath(role), role)
				}
				fmt.Fprintf(output, "%s\tTWIN_CONFIG of the first operator\n", directory.ClientConfigPath())
				fmt.Fprintf(output, "%s\toffline storage; `twin certificate issue` needs it\n", directory.AuthorityPath())
			})
		},
	}
	command.Flags().StringVar((*string)(&directory), "out", "", "output directory")
	command.Flags().StringSliceVar(&servers, "servers", nil, "address of each server; use 5 in production")
	cobra.CheckErr(cmp.Or(command.MarkFlagRequired("out"), command.MarkFlagRequired("servers")))
	return command
}
