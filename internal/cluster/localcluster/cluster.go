// Package localcluster runs a whole cluster as child processes on loopback ports.
package localcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/base/durable"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/cluster/deployment"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

const (
	descriptionFile   = "cluster.json"
	readinessTimeout  = 2 * time.Minute
	readinessInterval = 50 * time.Millisecond
)

// Options describes a cluster. Zero fields select defaults.
type Options struct {
	DataDirectory  string
	Executable     string // default: the running program
	ServerCount    int    // default: 3, or the count of the cluster being reopened
	WorkerCount    int    // default: one per 4 cores, at least 4
	CoresPerWorker int    // default: an equal share of the machine
	// AgentFleetDirectory, if set, is the fleet directory whose hosts run as stand-in agents.
	AgentFleetDirectory string
	AgentCount          int // agent processes; default: 4
	RelayCount          int // default: 2 with agents, otherwise none
	// ExtraArguments are appended to the command line of each process of a role.
	ExtraArguments map[pki.Role][]string
}

// Cluster is a running cluster. Its JSON encoding is the content of cluster.json.
type Cluster struct {
	WebURL           string     `json:"web_url"`
	ClientConfigPath string     `json:"client_config"`
	Processes        []*Process `json:"processes"`

	Directory deployment.Directory `json:"-"`
	Client    *client.Client       `json:"-"` // has the operator's token

	lockFile         *os.File
	ports            portReservations
	standInHostCount int
}

// Start creates or reopens the cluster in options.DataDirectory and returns once
// every process is ready. The caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	path, err := filepath.Abs(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Directory: deployment.Directory(path)}
	if err := cluster.lockDirectory(); err != nil {
		return nil, err
	}
	if err := cluster.startProcesses(ctx, options); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) lockDirectory() (err error) {
	if err := os.MkdirAll(string(c.Directory), 0o700); err != nil {
		return spec.Errorf("", 0, "data directory: %v", err)
	}
	if c.lockFile, err = os.Open(string(c.Directory)); err != nil {
		return err
	}
	if err := syscall.Flock(int(c.lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		c.lockFile.Close()
		return spec.Errorf("", 0, "another cluster is running in %s", c.Directory)
	}
	return os.RemoveAll(c.Directory.Join(descriptionFile))
}

func (c *Cluster) startProcesses(ctx context.Context, options Options) error {
	if err := c.planProcesses(options); err != nil {
		return err
	}
	for _, process := range c.Processes {
		if err := process.Start(); err != nil {
			return err
		}
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	description, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(c.Directory.Join(descriptionFile), append(description, '\n'), 0o600)
}

// ListProcesses returns the processes of one role.
func (c *Cluster) ListProcesses(role pki.Role) []*Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(process *Process) bool { return process.Role != role })
}

// WaitUntilReady returns once the ledger has a leader and every process takes part.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	for {
		for _, process := range c.Processes {
			if err := process.CheckRunning(); err != nil {
				return err
			}
		}
		err := c.checkReadiness(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the cluster is not ready (logs are in %s): %w", c.Directory, err)
		case <-time.After(readinessInterval):
		}
	}
}

func (c *Cluster) checkReadiness(ctx context.Context) error {
	status, err := c.Client.GetStatus(ctx)
	if token := os.Getenv(client.TokenVariable); token != "" && api.HasCode(err, api.CodeUnauthenticated) {
		// The token in client.yaml goes first: the variable can hold that of another cluster.
		fallback := c.Client.WithToken(token)
		if status, err = fallback.GetStatus(ctx); err == nil {
			c.Client = fallback
		}
	}
	if api.HasCode(err, api.CodeUnauthenticated) {
		return fmt.Errorf("%w; put a valid token in %s or %s", err, c.ClientConfigPath, client.TokenVariable)
	}
	if err != nil {
		return err
	}
	if status.Error != nil {
		return status.Error
	}
	for _, replica := range status.Replicas {
		if replica.State != "leader" && replica.State != "follower" {
			return fmt.Errorf("server %s is %s", replica.Address, replica.State)
		}
	}
	for _, process := range c.ListProcesses(pki.RoleWorker) {
		if !slices.ContainsFunc(status.Workers, func(worker api.Worker) bool { return worker.Address == process.Address }) {
			return fmt.Errorf("worker %s has not registered", process.Address)
		}
	}
	return c.checkLivePush(status)
}

// Stop ends every process, servers last, and releases the data directory.
func (c *Cluster) Stop() {
	if c.Client != nil {
		c.Client.Close()
	}
	for _, role := range []pki.Role{pki.RoleAgent, pki.RoleRelay, pki.RoleWorker, pki.RoleServer} {
		var group sync.WaitGroup
		for _, process := range c.ListProcesses(role) {
			group.Go(process.Stop)
		}
		group.Wait()
	}
	os.Remove(c.Directory.Join(descriptionFile))
	c.ports.releaseAll()
	c.lockFile.Close()
}
