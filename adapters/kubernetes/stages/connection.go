package stages

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/push/agent"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/rollout"
)

const replicasPerConnection = 100

// connection runs the agent of an update's replicas.
type connection struct {
	update    *update
	directory string
	indexes   []int
	// stop is nil while no agent runs. hasExited is closed when the agent returns.
	stop      func()
	hasExited chan struct{}
}

// connectReplicas restarts the agent if it has other replicas, or has failed.
func (c *connection) connectReplicas(workload api.WorkloadRollout, indexes []int) (err error) {
	select {
	case <-c.hasExited:
	default:
		if slices.Equal(indexes, c.indexes) || len(*c.update.replicas.Load()) != len(indexes) {
			return nil
		}
	}
	if c.stopAgent(); len(indexes) == 0 {
		return nil
	}
	if c.directory == "" {
		if c.directory, err = os.MkdirTemp("", "twin-update-"); err != nil {
			return err
		}
	}
	config := agent.Config{
		DataDirectory: c.directory, Relays: c.update.config.Relays, Identity: c.update.config.Identity, Logger: slog.With("rollout", workload.ID),
		HostsPerConnection: replicasPerConnection, HealthInterval: pollInterval,
		Replicas: &agent.ReplicaOptions{ByHost: map[string]agent.Replica{}, DiskID: workload.ID, InitialValues: workload.Values},
	}
	for _, index := range indexes {
		name := plan.FormatReplicaName(workload.Service, index)
		config.Hosts = append(config.Hosts, rollout.Member{Name: name, Service: workload.Service})
		config.Replicas.ByHost[name] = &replica{update: c.update, index: index, rollout: workload}
	}
	running, err := agent.Open(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(c.update.ctx)
	hasExited := make(chan struct{})
	c.indexes, c.stop, c.hasExited = indexes, cancel, hasExited
	go func() {
		defer close(hasExited)
		if err := errors.Join(running.Run(ctx), running.Close()); err != nil {
			config.Logger.Error("the agent of an update has failed", "error", err)
		}
	}()
	return nil
}

func (c *connection) stopAgent() {
	if c.stop != nil {
		c.stop()
		<-c.hasExited
	}
	c.indexes, c.stop, c.hasExited = nil, nil, nil
}

func (c *connection) close() {
	if c.stopAgent(); c.directory != "" {
		_ = os.RemoveAll(c.directory) // It holds nothing that a later agent needs.
	}
}
