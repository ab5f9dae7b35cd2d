package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

func newCertificateCommand() *cobra.Command {
	return newCommandGroup("certificate", "Manage process certificates", newCertificateIssueCommand(), newEnrollmentTokenCommand(), newCertificateRevokeCommand())
}

func newCertificateIssueCommand() *cobra.Command {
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
	return command
}

func newEnrollmentTokenCommand() *cobra.Command {
	var service string
	var validity time.Duration
	command := &cobra.Command{
		Use: "token --service NAME", Short: "Print a token with which new hosts of a service enroll their agents", Args: cobra.NoArgs,
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, _ []string) (api.Token, error) {
			if validity < time.Second {
				return api.Token{}, spec.Errorf("", 0, "--validity is %v; expected at least 1s", validity)
			}
			request := api.EnrollmentTokenRequest{Service: service, Validity: spec.Duration(validity.Milliseconds()) * spec.Millisecond}
			return client.Call[api.Token](ctx, cluster, http.MethodPost, "/v1/enrollment-tokens", request)
		}, func(output io.Writer, token api.Token) { fmt.Fprintln(output, token.Token) }),
	}
	command.Flags().StringVar(&service, "service", "", "the only service that the agents may name")
	command.Flags().DurationVar(&validity, "validity", time.Hour, "lifetime of the token, at most 24h")
	cobra.CheckErr(command.MarkFlagRequired("service"))
	return command
}

const revokeHelp = `End a certificate, and its connections to every process.

PATH is a credentials directory or a PEM file. --name and --host select all such
certificates that were issued until now, so a new one works. The name
"` + pki.IssuerName + `" ends every enrolled certificate, and replaces their issuer.`

func newCertificateRevokeCommand() *cobra.Command {
	var request api.Revocation
	command := &cobra.Command{
		Use: "revoke {PATH | --serial NUMBER | --name NAME | --host HOST}", Short: "Revoke certificates", Long: revokeHelp, Args: cobra.MaximumNArgs(1),
		RunE: callAndPrint(func(ctx context.Context, cluster *client.Client, arguments []string) (api.Revocation, error) {
			if (len(arguments) == 0) == (request == api.Revocation{}) {
				return request, spec.Errorf("", 0, "give one of PATH, --serial, --name and --host")
			}
			for _, path := range arguments {
				subject, err := pki.ReadSubject(path)
				if err != nil {
					return request, spec.Errorf(path, 0, "%v", err)
				}
				if request.Serial = subject.Serial; subject.IsEnrolled && len(subject.Hosts) == 1 {
					request = api.Revocation{Host: subject.Hosts[0]} // Each renewal has another serial number, and the same key.
				} else if subject.Role == "" {
					return request, spec.Errorf(path, 0, "this is an authority's certificate; docs/reference/security.md says how to replace one")
				}
			}
			return client.Call[api.Revocation](ctx, cluster, http.MethodPost, "/v1/revocations", request)
		}, func(output io.Writer, revoked api.Revocation) {
			fmt.Fprintf(output, "Revoked the certificates of %q that were issued until %s.\n", revoked.Serial+revoked.Name+revoked.Host, revoked.Time.Format(time.RFC3339))
			if revoked.Name != "" {
				fmt.Fprintln(output, "twin cannot know whether any certificate has that name, because the authority issues them offline. Check its spelling.")
			}
		}),
	}
	command.Flags().StringVar(&request.Serial, "serial", "", "a certificate's hexadecimal serial number")
	command.Flags().StringVar(&request.Name, "name", "", "the --name of certificates, which is their role by default")
	command.Flags().StringVar(&request.Host, "host", "", "a host that agents' certificates list")
	command.MarkFlagsMutuallyExclusive("serial", "name", "host")
	return command
}
