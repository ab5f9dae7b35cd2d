// Package injector runs a cluster of real processes behind proxies, and injects seeded faults.
package injector

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/kobaltline/twin/internal/cluster/localcluster"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/faults/history"
	"github.com/kobaltline/twin/test/faults/proxy"
	"github.com/kobaltline/twin/test/faults/workload"
)

// A process keeps its port number on each of these loopback addresses.
const (
	proxyHost   = "127.0.0.1"
	backendHost = "127.0.0.2"
	metricsHost = "127.0.0.3"
)

// extraArguments make a small load reach admission control, audits, checkpoints and rollbacks.
var extraArguments = map[pki.Role][]string{
	pki.RoleServer: {"--queue-capacity=32", "--audit-interval=500ms"},
	pki.RoleWorker: {"--checkpoint-interval=250ms", "--drain-timeout=1s", "--max-inline-cost=0"},
	pki.RoleAgent:  {"--hosts-per-connection=20", "--unhealthy=" + workload.UnhealthyRule},
}

var crashPattern = regexp.MustCompile(`(?ms)^(panic: |fatal error: |WARNING: DATA RACE).{0,1000}`)

// Options describes a cluster.
type Options struct {
	Executable, DataDirectory string
	ServerCount, WorkerCount  int
	// UseTmpfs mounts a tmpfs on each data directory, which enables the full-disk fault. It is off by
	// default because it needs a private mount namespace; see journal/fault-harness.md.
	UseTmpfs bool
	// Fleet generates the hosts of the agents.
	Fleet generator.Options
	// HasRealAgents gives each host of workload.RealAgentServices its own process and config file.
	HasRealAgents bool
	// FakeMachineCount, if positive, replaces each worker by a process that imitates so many machines.
	FakeMachineCount int
	// FakeWorkerExecutable is a build of test/cmd/fakeworkers.
	FakeWorkerExecutable string
}

// Cluster is a local cluster whose connections all pass through proxies.
type Cluster struct {
	*localcluster.Cluster
	options  Options
	recorder *history.Recorder
	network  *proxy.Network
	nodes    []*node
	// pidMutex guards the PID of every process.
	pidMutex sync.Mutex

	fileWatchers     sync.WaitGroup
	stopFileWatchers context.CancelFunc
}

// node is a process with its fault state. Only the scheduler of its role uses it.
type node struct {
	*localcluster.Process
	name string
	// host is empty unless the process is a real agent.
	host string
	// hasDiskFault permits the process to exit. It stays set, because corruption can be found late.
	hasDiskFault bool
}

// StartCluster returns once every process is ready. The caller must call Stop.
func StartCluster(ctx context.Context, options Options, recorder *history.Recorder) (*Cluster, error) {
	fleetDirectory := filepath.Join(options.DataDirectory, "fleet")
	fleet, err := generator.Generate(ctx, options.Fleet)
	if err != nil {
		return nil, err
	}
	var realServices []snapshot.Service
	if options.HasRealAgents {
		realServices = splitRealServices(&fleet.Fleet)
	}
	if err := fleet.WriteHosts(fleetDirectory); err != nil {
		return nil, err
	}
	base, err := localcluster.Start(ctx, localcluster.Options{
		DataDirectory: options.DataDirectory, Executable: options.Executable, ExtraArguments: extraArguments,
		ServerCount: options.ServerCount, WorkerCount: options.WorkerCount, CoresPerWorker: 1,
		AgentFleetDirectory: fleetDirectory, AgentCount: 4, RelayCount: 2,
	})
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Cluster: base, options: options, recorder: recorder}
	cluster.network = proxy.NewNetwork(cluster.listPIDs)
	watchContext, stopFileWatchers := context.WithCancel(context.WithoutCancel(ctx))
	cluster.stopFileWatchers = stopFileWatchers
	if err := cluster.restartBehindProxies(ctx, realServices); err != nil {
		cluster.Stop()
		return nil, err
	}
	for _, member := range cluster.nodes {
		if member.host != "" {
			cluster.fileWatchers.Go(func() { cluster.watchConfigFile(watchContext, member) })
		}
	}
	return cluster, nil
}

func (c *Cluster) restartBehindProxies(ctx context.Context, realServices []snapshot.Service) error {
	for _, process := range c.Processes {
		process.Kill()
		c.nodes = append(c.nodes, &node{Process: process, name: filepath.Base(process.DataDirectory)})
	}
	for _, service := range realServices {
		if err := c.planRealAgents(service); err != nil {
			return err
		}
	}
	if c.options.FakeMachineCount > 0 {
		c.replaceWorkersByFakes()
	}
	for _, target := range c.nodes {
		if offset := clockOffsets[target.name]; offset != 0 {
			target.Argv = append(target.Argv, "--clock-offset="+offset.String())
		}
		for _, prepare := range []func(*node) error{c.prepareDisk, c.addProxy, c.startNode} {
			if err := prepare(target); err != nil {
				return fmt.Errorf("prepare %s: %w", target.name, err)
			}
		}
	}
	return c.WaitUntilReady(ctx)
}

func (n *node) getAddressOn(host string) string {
	return strings.Replace(n.Address, proxyHost, host, 1)
}

func (c *Cluster) addProxy(target *node) error {
	listenIndex := slices.Index(target.Argv, "--listen")
	if listenIndex < 0 {
		return nil
	}
	listener, err := net.Listen("tcp", target.Address)
	if err != nil {
		return err
	}
	c.network.AddProxy(target.name, listener, target.getAddressOn(backendHost))
	target.Argv[listenIndex+1] = target.getAddressOn(backendHost)
	target.Argv = append(target.Argv, "--advertise", target.Address)
	if target.Role == pki.RoleWorker {
		target.Argv = append(target.Argv, "--metrics-listen", target.getAddressOn(metricsHost))
	}
	return nil
}

func (c *Cluster) startNode(target *node) error {
	c.pidMutex.Lock()
	defer c.pidMutex.Unlock()
	return target.Start()
}

func (c *Cluster) listPIDs() map[string]int {
	c.pidMutex.Lock()
	defer c.pidMutex.Unlock()
	pids := map[string]int{}
	for _, member := range c.nodes {
		pids[member.name] = member.PID
	}
	return pids
}

func (c *Cluster) listNodes(role pki.Role) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(member *node) bool { return member.Role != role })
}

// restartExited does the job of a service manager. An exit without a disk fault is a violation.
func (c *Cluster) restartExited(nodes ...*node) error {
	for _, member := range nodes {
		cause := member.CheckRunning()
		if cause == nil {
			continue
		}
		if !member.hasDiskFault {
			c.recorder.AppendViolation(history.CheckCrash, "%v", cause)
		}
		c.recorder.Append(history.History{Counts: map[string]int{"exits after a disk fault": 1}})
		if err := c.startNode(member); err != nil {
			return err
		}
	}
	return nil
}

// Stop kills the processes, and records them with the panics in their logs.
func (c *Cluster) Stop() {
	for _, member := range c.nodes {
		c.recordMetrics(member)
		member.Kill()
	}
	for _, member := range c.nodes {
		log, err := os.ReadFile(member.LogPath)
		if crash := crashPattern.Find(log); crash != nil || err != nil {
			c.recorder.AppendViolation(history.CheckCrash, "%s (read error: %v): %s", member.LogPath, err, crash)
		}
		c.recordLogCounts(log)
		c.recordProcess(member)
	}
	c.stopFileWatchers()
	c.fileWatchers.Wait()
	c.network.Close()
	c.Cluster.Stop()
}
