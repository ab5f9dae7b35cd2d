package api

import "time"

// Status is the state of the cluster.
type Status struct {
	// Leader is the address of the ledger's leader. While it is empty, only
	// Replicas, Relays, AgentCount, Halts and Error are filled in.
	Leader   string    `json:"leader"`
	Replicas []Replica `json:"replicas"`
	// LeaderCPUSeconds is the CPU time of the leader's process.
	LeaderCPUSeconds float64 `json:"leader_cpu_seconds"`
	// QueueDepth counts the accepted rehearsals that have not ended.
	QueueDepth   int      `json:"queue_depth"`
	QueuedTasks  int      `json:"queued_tasks"`
	RunningTasks int      `json:"running_tasks"`
	Workers      []Worker `json:"workers"`
	// NeededTasks is the part of QueuedTasks that does not wait for idle cores, as speculative runs and prewarming do.
	NeededTasks int `json:"needed_tasks"`
	// CPUSeconds is cumulative over every worker process that the leader has seen.
	CPUSeconds  float64      `json:"cpu_seconds"`
	Alarms      []Alarm      `json:"alarms"`
	Quarantines []Quarantine `json:"quarantines"`
	Relays      []Relay      `json:"relays"`
	// AgentCount counts the hosts that have a stream to at least one relay.
	AgentCount   int            `json:"agent_count"`
	Disconnected Disconnections `json:"disconnected,omitzero"`
	// DuplicateHosts holds the names under which an agent gets no permit, because another one has the name.
	DuplicateHosts []string `json:"duplicate_hosts,omitempty"`
	// Halts are the halts that the answering server holds.
	Halts []HaltProgress `json:"halts"`
	// ExpiringCertificates holds those of the leader, its connected nodes and the connected agents that expire within 30 days.
	ExpiringCertificates []Certificate `json:"expiring_certificates,omitempty"`
	// LostChunkCount counts the chunks of stored snapshots that no server has.
	LostChunkCount int `json:"lost_chunk_count,omitempty"`
	HostDifferences
	// Warnings is the result of ListWarnings.
	Warnings []Warning `json:"warnings,omitempty"`
	// Error is set if the cluster has no leader.
	Error *Error `json:"error,omitempty"`
}

// Certificate describes the certificate of one or more processes.
type Certificate struct {
	Role      string    `json:"role"`
	Name      string    `json:"name"`
	ExpiresAt time.Time `json:"expires_at"`
}

// Replica is the state of one server's ledger replica.
type Replica struct {
	Address string `json:"address"`
	// State is "leader", "follower", "candidate", "recovering", "disk_full", "stalled", "stopped" or "unreachable".
	State        string `json:"state"`
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
	// WaitingFor says what a recovering replica needs before it may vote.
	WaitingFor string `json:"waiting_for,omitempty"`
}

// Worker is the load of one connected worker.
type Worker struct {
	Address           string `json:"address"`
	Cores             int    `json:"cores"`
	RunningTasks      int    `json:"running_tasks"`
	RunningPartitions int    `json:"running_partitions"`
	// Load is the share of the cores that execute a run.
	Load         float64 `json:"load"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	MemoryBytes  uint64  `json:"memory_bytes"`
	ModelVersion int     `json:"model_version"`
	// Incompatible is true if ModelVersion is not the leader's, so that the worker gets no task.
	Incompatible bool `json:"incompatible,omitempty"`
	Draining     bool `json:"draining,omitempty"`
	// DiskStalled is true while a file operation of the worker does not return, so that it gets no task.
	DiskStalled bool `json:"disk_stalled,omitempty"`
	// Snapshots are the IDs of the snapshots in memory.
	Snapshots []string `json:"snapshots,omitempty"`
	// Slowdown is the wall-clock time per CPU second of recent tasks, relative to the other workers.
	Slowdown  float64   `json:"slowdown"`
	TimeUsage TimeUsage `json:"time_usage,omitzero"`
}

// TimeUsage holds cumulative times of a worker's process.
type TimeUsage struct {
	// KernelSeconds and CollectorSeconds are the parts of its CPU time in the operating system and in the garbage collector.
	KernelSeconds    float64 `json:"kernel_seconds"`
	CollectorSeconds float64 `json:"collector_seconds"`
	// SendingSeconds is the wall-clock time of its writes to other nodes, with their encryption.
	SendingSeconds float64 `json:"sending_seconds"`
	// DiskWaitSeconds is the time in which any process of its machine waited for a disk, or 0 if Linux does not report that.
	DiskWaitSeconds float64 `json:"disk_wait_seconds"`
}

// Alarm records that two executions of one verdict differed, which closes the gate for the change.
// Without Change, it records that the ledger has lost committed commands, which halts all rollouts.
type Alarm struct {
	Change         string    `json:"change"`
	Snapshot       string    `json:"snapshot"`
	ScenarioDigest string    `json:"scenario_digest"`
	RaisedAt       time.Time `json:"raised_at"`
	Message        string    `json:"message"`
}

// Quarantine records a nondeterministic controller executable. No verdict made
// with it opens the gate.
type Quarantine struct {
	ControllerDigest string `json:"controller_digest"`
	Message          string `json:"message"`
}
