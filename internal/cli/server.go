package cli

import (
	"cmp"
	"net"
	"net/url"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/server"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

func newServerCommand() *cobra.Command {
	var config server.Config
	var listenAddress, credentialsDirectory string
	command := &cobra.Command{
		Use:   "server",
		Short: "Run a server: API, ledger replica, snapshot store and scheduler",
		Long: `Run one of a cluster's servers. Create its credentials and its ledger with
twin init. On SIGTERM it finishes the requests in flight and exits; running
rehearsals continue under the next leader.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.Address, config.Logger = cmp.Or(config.Address, listenAddress), newLogger(command)
			if len(config.Peers) == 0 {
				config.Peers = []string{config.Address}
			}
			if !slices.Contains(config.Peers, config.Address) {
				return spec.Errorf("", 0, "--peers %q does not contain this server's address %q; set --advertise", config.Peers, config.Address)
			}
			config.Webhook.URL, config.Webhook.Secret = cmp.Or(config.Webhook.URL, os.Getenv("TWIN_WEBHOOK")), os.Getenv("TWIN_WEBHOOK_SECRET")
			if config.Webhook.URL != "" && !isWebURL(config.Webhook.URL) {
				return spec.Errorf("", 0, "--webhook must be an http:// or https:// URL")
			}
			config.ClientSecret = os.Getenv("TWIN_OIDC_CLIENT_SECRET")
			if config.QueueCapacity < 1 {
				return spec.Errorf("", 0, "--queue-capacity (%d) must be at least 1", config.QueueCapacity)
			}
			if config.Identity, err = loadCredentials(credentialsDirectory, pki.RoleServer); err != nil {
				return err
			}
			listener, err := net.Listen("tcp", listenAddress)
			if err != nil {
				return err
			}
			return server.Run(command.Context(), config, listener)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "directory of the ledger replica and the snapshot chunks")
	flags.StringVar(&credentialsDirectory, "credentials", "", "directory of this server's certificate")
	flags.StringVar(&listenAddress, "listen", "127.0.0.1:7400", "host:port to listen on")
	flags.StringVar(&config.Address, "advertise", "", "host:port at which others reach this server (default: --listen)")
	flags.StringSliceVar(&config.Peers, "peers", nil, "advertised addresses of all servers, in the same order on each")
	flags.IntVar(&config.QueueCapacity, "queue-capacity", server.DefaultQueueCapacity, "most unfinished rehearsals; one submitter gets up to a quarter at one priority")
	flags.DurationVar(&config.AuditInterval, "audit-interval", server.DefaultAuditInterval, "idle time before each audit of a saved verdict; 0 disables audits")
	flags.StringVar(&config.Webhook.URL, "webhook", "", "`URL` that is notified of finished rehearsals, approvals, rollouts and halts (default: $TWIN_WEBHOOK)")
	_ = command.MarkFlagRequired("data-dir")
	_ = command.MarkFlagRequired("credentials")
	command.AddCommand(newTransferLeadershipCommand())
	return command
}

func isWebURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https")
}
