package cli

import (
	"cmp"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/internal/push/relay"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

func newRelayCommand() *cobra.Command {
	var config relay.Config
	var listenAddress, monitoringAddress, credentialsDirectory, dataDirectory string
	command := &cobra.Command{
		Use: "relay", Short: "Run a relay between the servers and the agents", Args: cobra.NoArgs,
		Long: "Run a relay. It stores only the revoked certificates. On SIGTERM it sends what is queued and exits; agents continue on their other relay.",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.Identity, err = loadCredentials(credentialsDirectory, pki.RoleRelay)
			if err = cmp.Or(err, validateAddresses("servers", config.Servers)); err != nil {
				return err
			}
			listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(command.Context(), "tcp", listenAddress)
			if err != nil {
				return err
			}
			defer listener.Close()
			config.Address, config.Logger = cmp.Or(config.Address, getListenerAddress(listener)), newLogger(command)
			config.DataDirectory = cmp.Or(dataDirectory, credentialsDirectory)
			defer config.Identity.PersistRevocations(config.DataDirectory, config.Logger)()
			running := relay.New(config)
			stopMonitoring, err := serveMonitoring(monitoringAddress, running.NewMonitoringHandler())
			if err != nil {
				return err
			}
			defer stopMonitoring()
			running.Serve(command.Context(), listener)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&dataDirectory, "data-dir", "", "directory of the lists of revoked certificates and tokens (default: --credentials)")
	flags.StringVar(&credentialsDirectory, "credentials", "", "directory of the relay's credentials")
	flags.StringVar(&listenAddress, "listen", "127.0.0.1:7402", "host:port on which the relay accepts agents")
	flags.StringVar(&config.Address, "advertise", "", "address shown in twin status (default: --listen)")
	flags.StringSliceVar(&config.Servers, "servers", nil, "addresses of all servers")
	flags.StringVar(&monitoringAddress, "metrics-listen", "", monitoringFlagUsage)
	cobra.CheckErr(cmp.Or(command.MarkFlagRequired("servers"), command.MarkFlagRequired("credentials")))
	return command
}

// getListenerAddress returns the listener's address, with the machine's name in place of a wildcard.
func getListenerAddress(listener net.Listener) string {
	host, port, _ := net.SplitHostPort(listener.Addr().String())
	if name, err := os.Hostname(); err == nil && net.ParseIP(host).IsUnspecified() {
		host = name
	}
	return net.JoinHostPort(host, port)
}
