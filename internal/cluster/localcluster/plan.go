package localcluster

import (
	"cmp"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const (
	defaultServerCount    = 3
	maxServerCount        = 9
	maxWorkerCount        = 10_000
	minDefaultWorkerCount = 4
	defaultCoresPerWorker = 4
)

// planProcesses prepares the cluster's files and each process's command line.
func (c *Cluster) planProcesses(options Options) (err error) {
	if uint(options.ServerCount) > maxServerCount || uint(options.WorkerCount) > maxWorkerCount {
		return spec.Errorf("", 0, "a local cluster has 1 to %d servers and 1 to %d workers", maxServerCount, maxWorkerCount)
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	config, err := c.openDeployment(options.ServerCount)
	if err != nil {
		return err
	}
	c.WebURL, c.ClientConfigPath = "https://"+config.Servers[0], c.Directory.ClientConfigPath()
	if c.Client, err = client.New(config); err != nil {
		return err
	}
	if err := c.RenewCertificates(); err != nil {
		return err
	}
	serverList := strings.Join(config.Servers, ",")
	for index, address := range config.Servers {
		c.addProcess(options, pki.RoleServer, index, address, "--peers", serverList)
	}
	coreCount := runtime.GOMAXPROCS(0)
	workerCount := cmp.Or(options.WorkerCount, max(minDefaultWorkerCount, coreCount/defaultCoresPerWorker))
	coresPerWorker := cmp.Or(options.CoresPerWorker, (coreCount+workerCount-1)/workerCount)
	for index := range workerCount {
		address, err := c.ports.reserveAddress("")
		if err != nil {
			return err
		}
		c.addProcess(options, pki.RoleWorker, index, address, "--servers", serverList, "--cores", strconv.Itoa(coresPerWorker))
	}
	return c.planLivePush(options, serverList)
}

// openDeployment initializes a new directory, or reopens one with the previous
// server addresses as far as they are free.
func (c *Cluster) openDeployment(serverCount int) (config client.Config, err error) {
	isNew := !c.Directory.IsInitialized()
	if isNew {
		config.Servers = make([]string, cmp.Or(serverCount, defaultServerCount))
	} else if config, err = client.LoadConfig(c.Directory.ClientConfigPath()); err != nil {
		return config, err
	}
	if serverCount != 0 && serverCount != len(config.Servers) {
		return config, spec.Errorf("", 0, "%s holds a cluster of %d servers, not %d", c.Directory, len(config.Servers), serverCount)
	}
	for index, previous := range config.Servers {
		if config.Servers[index], err = c.ports.reserveAddress(previous); err != nil {
			return config, err
		}
	}
	if !isNew {
		return config, config.Save(c.Directory.ClientConfigPath())
	}
	if err := c.Directory.Initialize(config.Servers); err != nil {
		return config, err
	}
	return client.LoadConfig(c.Directory.ClientConfigPath())
}

// addProcess plans one process. An empty address means that it does not listen.
func (c *Cluster) addProcess(options Options, role pki.Role, index int, address string, arguments ...string) {
	dataDirectory := c.Directory.DataPath(role, index)
	argv := []string{options.Executable, string(role), "--data-dir", dataDirectory, "--credentials", c.Directory.CredentialsPath(role)}
	if address != "" {
		argv = append(argv, "--listen", address)
	}
	c.Processes = append(c.Processes, &Process{
		Role: role, Address: address, DataDirectory: dataDirectory, LogPath: dataDirectory + ".log",
		Argv: slices.Concat(argv, arguments, options.ExtraArguments[role]),
	})
}
