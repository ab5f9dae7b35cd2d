package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/cluster/deployment"
	"github.com/kobaltline/twin/internal/fleet/spec"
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

func newCertificateCommand() *cobra.Command {
	var authorityDirectory, outputDirectory string
	var request pki.Request
	command := &cobra.Command{
		Use:   "issue --authority DIRECTORY --role ROLE --out DIRECTORY",
		Short: "Issue or renew a certificate; a running process picks it up without a restart",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !slices.Contains([]pki.Role{pki.RoleServer, pki.RoleWorker, pki.RoleRelay, pki.RoleAgent}, request.Role) {
				return spec.Errorf("", 0, "--role is %q; expected server, worker, relay or agent", request.Role)
			}
			if (request.Role == pki.RoleAgent) != (len(request.Hosts) > 0) {
				return spec.Errorf("", 0, "--hosts is required for the agent role, and invalid for the others")
			}
			if request.Role != pki.RoleAgent && len(request.Services) > 0 {
				return spec.Errorf("", 0, "--services is invalid for the role %s", request.Role)
			}
			authority, err := pki.LoadAuthority(authorityDirectory)
			if err != nil {
				return spec.Errorf("", 0, "--authority: %v", err)
			}
			request.Name = cmp.Or(request.Name, string(request.Role))
			if err := authority.Issue(outputDirectory, request); err != nil {
				return err
			}
			if request.Role == pki.RoleAgent && len(request.Services) == 0 && !slices.Contains(request.Hosts, pki.AllHosts) {
				fmt.Fprintln(command.ErrOrStderr(), "Without --services, the agent gets no config until a recording lists its host in its service, unless the host is new and the service has no secret value.")
			}
			return printResult(command, map[string]string{"credentials": outputDirectory}, func(output io.Writer) {
				fmt.Fprintf(output, "Wrote %s credentials to %s\n", request.Role, outputDirectory)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&authorityDirectory, "authority", "", "the authority directory from twin init or twin up")
	flags.StringVar(&outputDirectory, "out", "", "credentials directory to write")
	flags.StringVar((*string)(&request.Role), "role", "", "server, worker, relay or agent")
	flags.StringVar(&request.Name, "name", "", "name in the certificate (default: the role)")
	flags.StringSliceVar(&request.Addresses, "addresses", nil, "DNS names and IP addresses under which browsers and curl reach a server")
	flags.StringSliceVar(&request.Hosts, "hosts", nil, "fleet hosts for which an agent speaks; * for a stand-in agent")
	flags.StringSliceVar(&request.Services, "services", nil, "the only services that an agent may name; it needs no recording to get their secrets")
	flags.DurationVar(&request.Validity, "validity", pki.DefaultValidity, "lifetime of the certificate")
	cobra.CheckErr(cmp.Or(command.MarkFlagRequired("authority"), command.MarkFlagRequired("out")))
	return newCommandGroup("certificate", "Manage process certificates", command)
}
