package agent

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"time"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/push/rollout"
)

// maxStartWait bounds the time for which a starting replica delays the confirmation of its write, and so its next permit.
const maxStartWait = 90 * time.Second

// ErrWriteDeferred is the result of a write that has changed nothing, and may succeed under a later permit.
var ErrWriteDeferred = errors.New("the write is deferred")

// Replica is a host whose process an orchestrator runs and replaces. Its methods are called concurrently.
type Replica interface {
	// GetValues returns the JSON text of the keys that the replica stores.
	GetValues() map[string]string
	// WriteValues replaces the process as values require, and may ignore keys. It must call isPermitted just before it starts one.
	WriteValues(values map[string]string, isPermitted func() bool) error
	// GetStatus describes the current process.
	GetStatus() ReplicaStatus
}

// ReplicaStatus is the state of a replica's process.
type ReplicaStatus struct {
	// Name is empty while the replica has no process. The policy's signals have it in place of the host's name.
	Name string
	// IsStarting is true until the process has been ready or has failed, also while there is none.
	IsStarting, IsReady bool
	RestartCount        int
	// StartError says why the orchestrator cannot create or schedule the replica's next process.
	StartError string
	// CPUMillicores is the process's latest usage. BaselineMillicores is the mean of all replicas before the rollout. Each is 0 if it is unknown.
	CPUMillicores, BaselineMillicores int64
}

// ReplicaOptions configures hosts that are replicas.
type ReplicaOptions struct {
	// ByHost has an entry for each of Config.Hosts.
	ByHost map[string]Replica
	// DiskID identifies the storage of the replicas' values, which outlasts the agent's data directory.
	DiskID string
	// InitialValues holds the JSON text that each host starts with, in the keys that its replica does not store.
	InitialValues map[string]string
}

// replicaTarget keeps the keys that its replica ignores in memory.
type replicaTarget struct {
	*standInTarget
	host    *host
	replica Replica
	// checked is the status at the last health check. host.mutex guards it.
	checked ReplicaStatus
	// lastSample sums up the readings of CPUMillicores. Only readCPU uses it.
	lastSample cpuSample
}

func newReplicaTarget(h *host, replica Replica) (*replicaTarget, error) {
	values := map[string]string{}
	maps.Copy(values, h.agent.config.Replicas.InitialValues)
	maps.Copy(values, h.machine.GetValues())
	maps.Copy(values, replica.GetValues())
	inMemory, err := newStandInTarget(h.Member, nil, values)
	return &replicaTarget{standInTarget: inMemory, host: h, replica: replica}, err
}

func (t *replicaTarget) readValues(keys []string) (map[string]string, error) {
	values, err := t.standInTarget.readValues(keys)
	for key, value := range t.replica.GetValues() {
		if _, isRead := values[key]; isRead {
			values[key] = value
		}
	}
	return values, err
}

func (t *replicaTarget) writeValues(values map[string]string) error {
	err := t.replica.WriteValues(values, func() bool {
		t.host.mutex.Lock()
		defer t.host.mutex.Unlock()
		return t.host.machine.HoldsPermit(readBootClock(), t.host.machine.GetActivation())
	})
	if err != nil {
		return err
	}
	return t.standInTarget.writeValues(values)
}

func (t *replicaTarget) readCPU() (time.Duration, bool) {
	millicores, now := t.replica.GetStatus().CPUMillicores, readBootClock()
	if millicores > 0 {
		t.lastSample = cpuSample{now, t.lastSample.used + (now-cmp.Or(t.lastSample.at, now))/1000*time.Duration(millicores)}
	}
	return t.lastSample.used, millicores > 0
}

// wasHealthy is always true, because a new process inherits no failure from the one that it replaces.
func (t *replicaTarget) wasHealthy(bool) bool { return true }

func (t *replicaTarget) reloadService(ctx context.Context) {
	deadline := time.Now().Add(maxStartWait)
	for t.replica.GetStatus().IsStarting && !t.host.agent.isDraining.Load() && time.Now().Before(deadline) {
		sleep(ctx, startupCheckInterval)
	}
}

// checkHealth also fails once after each restart.
func (t *replicaTarget) checkHealth(context.Context) bool {
	status := t.replica.GetStatus()
	t.host.mutex.Lock()
	defer t.host.mutex.Unlock()
	hasRestarted := status.Name == t.checked.Name && status.RestartCount > t.checked.RestartCount
	t.checked = status
	return status.IsReady && !hasRestarted
}

// getReplicaStatus returns false unless the host is a replica.
func (h *host) getReplicaStatus() (status ReplicaStatus, isReplica bool) {
	if target, isReplica := h.target.(*replicaTarget); isReplica {
		return target.replica.GetStatus(), true
	}
	return status, false
}

// adjustReport makes the orchestrator decide whether a start has failed. Its duration includes scheduling and image pulls, so it is no evidence.
func (s ReplicaStatus) adjustReport(report *twinv1.HealthReport) {
	report.WasHealthy, report.Starting, report.StartupMillis, report.PastStartupMillis = true, s.IsStarting, 0, 0
	report.PastCpuMillicores = s.BaselineMillicores // The agent of a replica starts with its rollout, and so has no past.
	if s.IsStarting {
		report.Healthy, report.FailingMillis = false, 0
	}
}

// deferWrite ends an apply that has changed nothing. The pause bounds the rate of the host's requests.
func (h *host) deferWrite() {
	time.Sleep(rollout.PermitLifetime / 4)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.machine.CancelApply()
}
