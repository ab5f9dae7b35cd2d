// Package kernelbench measures single simulation runs, in one process or spread
// over simulation nodes. A node is a process with a worker's transport and run
// coordination, but without servers or tasks.
package kernelbench

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/base/cpumeter"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

// NodeOptions configures the simulation node of this process.
type NodeOptions struct {
	ListenAddress string
	// AdvertiseAddress defaults to the listener's address.
	AdvertiseAddress string
	// CredentialsDirectory holds a worker's credentials.
	CredentialsDirectory string
	Logger               *slog.Logger
}

// Node is a running simulation node.
type Node struct {
	*distributed.Node
	models *modelLoader
}

// StartNode starts a node that hosts partitions of benchmark runs.
func StartNode(ctx context.Context, options NodeOptions) (*Node, error) {
	identity, err := pki.Load(options.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", options.ListenAddress)
	if err != nil {
		return nil, err
	}
	node := &Node{models: &modelLoader{}}
	node.Node = distributed.New(distributed.Config{
		Listener: listener, Address: cmp.Or(options.AdvertiseAddress, listener.Addr().String()), Identity: identity,
		Meter: cpumeter.New(cpumeter.ReadProcessTime), Logger: options.Logger, LoadModel: node.models.loadModel, ServeChunk: node.models.serveChunk,
		Cores: runtime.GOMAXPROCS(0), BoundaryLogBytes: 1 << 30, CheckpointStoreBytes: 1 << 30, SpillDirectory: os.TempDir(),
	})
	node.models.node = node.Node
	node.Start()
	return node, nil
}

// ClusterOptions says where the partitions of a benchmark run.
type ClusterOptions struct {
	// Node configures this process's node. Without credentials, temporary ones are created.
	Node NodeOptions
	// RemoteAddresses lists nodes that are already running.
	RemoteAddresses []string
	// ChildCount nodes are started on this machine, as ChildCommand followed by a
	// credentials directory. A child prints its address and exits when its stdin ends.
	ChildCount   int
	ChildCommand []string
}

// Cluster is a set of nodes that the node of this process coordinates.
type Cluster struct {
	node *Node
	// addresses starts with this process's node. A node that lacks the snapshot fetches it from one of sources.
	addresses, sources []string
	children           []childNode
	temporaryDirectory string
}

type childNode struct {
	command *exec.Cmd
	stdin   io.Closer
	address string
}

// StartCluster starts the local node and the child processes.
func StartCluster(ctx context.Context, options ClusterOptions) (_ *Cluster, err error) {
	cluster := &Cluster{children: make([]childNode, options.ChildCount)}
	defer func() {
		if err != nil {
			cluster.Close()
		}
	}()
	if options.Node.CredentialsDirectory == "" {
		if options.Node.CredentialsDirectory, err = cluster.createCredentials(); err != nil {
			return nil, err
		}
	}
	if cluster.node, err = StartNode(ctx, options.Node); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range cluster.children {
		group.Go(func() error { return cluster.children[index].start(ctx, options) })
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("start simulation node: %w", err)
	}
	cluster.addresses = append([]string{cluster.node.Address()}, options.RemoteAddresses...)
	cluster.sources = cluster.addresses[:1]
	for _, child := range cluster.children {
		cluster.addresses = append(cluster.addresses, child.address)
	}
	return cluster, nil
}

func (c *Cluster) createCredentials() (directory string, err error) {
	if c.temporaryDirectory, err = os.MkdirTemp("", "twin-bench-"); err != nil {
		return "", err
	}
	authority, err := pki.CreateAuthority(filepath.Join(c.temporaryDirectory, "authority"))
	if err != nil {
		return "", err
	}
	directory = filepath.Join(c.temporaryDirectory, "worker")
	return directory, authority.Issue(directory, pki.Request{Role: pki.RoleWorker, Name: "bench"})
}

func (c *childNode) start(ctx context.Context, options ClusterOptions) error {
	arguments := slices.Concat(options.ChildCommand[1:], []string{options.Node.CredentialsDirectory})
	command := exec.CommandContext(ctx, options.ChildCommand[0], arguments...)
	command.Stderr = os.Stderr
	// A node reads its sockets on the goroutine that executes its shard, so further threads would only add wake-ups.
	command.Env = append([]string{"GOMAXPROCS=1"}, os.Environ()...)
	stdin, err := command.StdinPipe()
	if err != nil {
		return err
	}
	stdout, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	c.command, c.stdin = command, stdin
	line, err := bufio.NewReader(stdout).ReadString('\n')
	c.address = strings.TrimSpace(line)
	return err
}

// Close stops the local node and the child processes.
func (c *Cluster) Close() {
	if c.node != nil {
		c.node.Close()
	}
	for _, child := range c.children {
		if child.command != nil {
			_ = child.stdin.Close()
			_ = child.command.Wait()
		}
	}
	if c.temporaryDirectory != "" {
		_ = os.RemoveAll(c.temporaryDirectory)
	}
}
