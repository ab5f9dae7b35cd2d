package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/agent"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
)

const agentHelp = `Run the agent of one host. Under a permit it writes a rollout's keys into
--config-file atomically and runs --reload-command. It measures restarts and
startup time with --health-command, and CPU in --cgroup. On SIGTERM it finishes
an apply that is under way.

With --stand-in it runs the hosts of a fleet directory instead, each with its own
state and streams. A stand-in host is unhealthy if --unhealthy, or a line of the file
"unhealthy" in --data-dir, is *, its name, its service, or KEY=VALUE of a setting
that it has applied.`

type agentFlags struct {
	config                                  agent.Config
	host                                    rollout.Member
	file                                    agent.FileOptions
	standIn                                 agent.StandInOptions
	fleetDirectory, shard                   string
	credentialsDirectory, monitoringAddress string
	enrollmentTokenPath                     string
}

func newAgentCommand() *cobra.Command {
	var options agentFlags
	command := &cobra.Command{
		Use: "agent", Short: "Run the agent of a host, or many stand-in hosts", Long: agentHelp, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runAgent(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.config.DataDirectory, "data-dir", "", "directory of the agent's state and events.jsonl")
	flags.StringVar(&options.credentialsDirectory, "credentials", "", "directory of the agent's credentials")
	flags.StringVar(&options.enrollmentTokenPath, "enroll-token-file", "", "file with a token of twin certificate token, with which the agent gets a certificate if --credentials has only ca.pem")
	flags.StringSliceVar(&options.config.Relays, "relays", nil, "addresses of the relays; each host uses two")
	flags.StringVar(&options.monitoringAddress, "metrics-listen", "", monitoringFlagUsage)
	flags.StringVar(&options.host.Name, "host", "", "the host's name in hosts.csv; MACHINE/NAME for a machine's further services (default: the certificate's host, or the machine's name)")
	flags.StringVar(&options.host.Service, "service", "", "the host's service in hosts.csv")
	flags.StringVar(&options.file.ConfigPath, "config-file", "", "JSON or YAML (.yaml, .yml) file that receives the pushed keys (default: config.json in --data-dir)")
	flags.StringVar(&options.file.ReloadCommand, "reload-command", "", "shell command that makes the service use the file")
	flags.StringVar(&options.file.HealthCommand, "health-command", "", "shell command that exits with 0 if the service is healthy")
	flags.StringVar(&options.file.CgroupDirectory, "cgroup", "", "cgroup v2 directory in which to measure the service's CPU (default: the whole host)")
	flags.BoolVar(&options.config.IsController, "controller", false, "configure the service's live controllers: get its committed values, and join no stage")
	flags.DurationVar(&options.file.CommandTimeout, "command-timeout", time.Minute, "time after which either command is killed; a health check counts as failed after 10s")
	flags.DurationVar(&options.config.HealthInterval, "health-interval", 0, "time between health checks (default 2s; 250ms for stand-ins)")
	flags.IntVar(&options.file.HealthAttemptCount, "health-attempts", 3, "consecutive failed checks that make the host unhealthy")
	flags.StringVar(&options.fleetDirectory, "stand-in", "", "fleet directory whose hosts to run as stand-ins")
	flags.StringVar(&options.shard, "shard", "0/1", "INDEX/COUNT: run every COUNT-th stand-in host")
	flags.IntVar(&options.config.HostsPerConnection, "hosts-per-connection", 100, "stand-in hosts whose streams share a connection")
	flags.StringArrayVar(&options.standIn.UnhealthyRules, "unhealthy", nil, "rule that makes stand-in hosts unhealthy (repeatable)")
	flags.DurationVar(&options.config.ClockOffset, "clock-offset", 0, "error of the stand-in hosts' wall clock")
	cobra.CheckErr(cmp.Or(command.MarkFlagRequired("data-dir"), command.MarkFlagRequired("credentials"), command.MarkFlagRequired("relays")))
	command.MarkFlagsOneRequired("service", "stand-in")
	for _, name := range []string{"host", "service", "config-file", "reload-command", "health-command", "cgroup", "controller", "enroll-token-file"} {
		command.MarkFlagsMutuallyExclusive("stand-in", name)
	}
	for _, name := range []string{"shard", "unhealthy", "clock-offset"} {
		command.MarkFlagsMutuallyExclusive("service", name)
	}
	command.MarkFlagsMutuallyExclusive("controller", "enroll-token-file")
	return command
}

func (f *agentFlags) buildConfig() (config agent.Config, err error) {
	config = f.config
	if config.HostsPerConnection < 1 || config.HostsPerConnection > pushlink.MaxStreamCount {
		return config, spec.Errorf("", 0, "--hosts-per-connection (%d) must be between 1 and %d", config.HostsPerConnection, pushlink.MaxStreamCount)
	}
	if config.HealthInterval < 0 || f.file.CommandTimeout <= 0 || f.file.HealthAttemptCount < 1 {
		return config, spec.Errorf("", 0, "--health-interval, --command-timeout and --health-attempts must be positive")
	}
	config.Identity, err = loadCredentials(f.credentialsDirectory, pki.RoleAgent)
	if err = cmp.Or(err, validateAddresses("relays", config.Relays)); err != nil {
		return config, err
	}
	subject := config.Identity.Subject()
	if subject.IsEnrolled && config.IsController {
		return config, spec.Errorf("", 0, "--controller needs a certificate from `twin certificate issue`; that in --credentials is an enrolled one")
	}
	if f.fleetDirectory != "" {
		err = f.selectStandInHosts(&config)
	} else {
		err = f.selectRealHost(&config, subject)
	}
	for _, host := range config.Hosts {
		if err == nil && !subject.CoversHost(host.Name) {
			err = spec.Errorf("", 0, "the certificate in --credentials does not cover host %q", host.Name)
		}
		if err == nil && !subject.CoversService(host.Service) {
			err = spec.Errorf("", 0, "the certificate in --credentials does not cover service %q", host.Service)
		}
	}
	return config, err
}

func (f *agentFlags) selectStandInHosts(config *agent.Config) (err error) {
	var index, count int
	if _, err := fmt.Sscanf(f.shard+"\n", "%d/%d\n", &index, &count); err != nil || index < 0 || index >= count {
		return spec.Errorf("", 0, "--shard is %q; expected INDEX/COUNT with 0 <= INDEX < COUNT", f.shard)
	}
	config.StandIn, config.HealthInterval = &f.standIn, cmp.Or(config.HealthInterval, 250*time.Millisecond)
	config.Hosts, err = agent.ReadStandInHosts(f.fleetDirectory, index, count)
	return err
}

// selectHostName returns --host, or else the one host of subject, or else the machine's name.
func (f *agentFlags) selectHostName(subject pki.Peer) string {
	defaultName, _ := os.Hostname() // ValidateMember rejects an empty name.
	if len(subject.Hosts) == 1 && subject.Hosts[0] != pki.AllHosts {
		defaultName = subject.Hosts[0]
	}
	return cmp.Or(f.host.Name, defaultName)
}

func (f *agentFlags) selectRealHost(config *agent.Config, subject pki.Peer) (err error) {
	f.host.Name = f.selectHostName(subject)
	if err := rollout.ValidateMember(f.host); err != nil {
		return spec.Errorf("", 0, "%v", err)
	}
	config.Hosts, config.File, config.HealthInterval = []rollout.Member{f.host}, &f.file, cmp.Or(config.HealthInterval, 2*time.Second)
	f.file.ConfigPath, err = filepath.Abs(cmp.Or(f.file.ConfigPath, filepath.Join(config.DataDirectory, "config.json")))
	return err
}

func (f *agentFlags) runAgent(command *cobra.Command) error {
	enrollment := trustlink.Enrollment{
		CredentialsDirectory: f.credentialsDirectory, TokenPath: f.enrollmentTokenPath, Service: f.host.Service, Relays: f.config.Relays, Logger: newLogger(command),
	}
	if f.enrollmentTokenPath != "" {
		subject, _ := pki.ReadSubject(f.credentialsDirectory) // There is no certificate before the first enrollment.
		enrollment.Host = f.selectHostName(subject)
		if err := validateAddresses("relays", f.config.Relays); err != nil {
			return err
		}
		if err := enrollment.EnsureCertificate(command.Context()); err != nil {
			return err
		}
	}
	config, err := f.buildConfig()
	if err != nil {
		return err
	}
	config.Logger, enrollment.Host = enrollment.Logger, f.host.Name
	defer config.Identity.PersistRevocations(config.DataDirectory, config.Logger)()
	config.IssuerRefusals = make(chan struct{}, 1)
	enrollment.IssuerRefusals = config.IssuerRefusals
	go enrollment.RenewUntilDone(command.Context())
	running, err := agent.Open(config)
	if err != nil {
		return err
	}
	stopMonitoring, err := serveMonitoring(f.monitoringAddress, running.NewMonitoringHandler())
	if err == nil {
		defer stopMonitoring()
		err = running.Run(command.Context())
	}
	return errors.Join(err, running.Close())
}
