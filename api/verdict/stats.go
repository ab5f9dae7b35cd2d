package verdict

// Stats describes how the runs of a verdict were executed. It is not part of the pure verdict.
type Stats struct {
	Engine string `json:"engine"`
	// Partitions, Workers and Attempts are maxima over the runs; the counters are sums.
	Partitions         int     `json:"partitions"`
	Workers            int     `json:"workers"`
	Attempts           int     `json:"attempts"`
	Runs               int     `json:"runs"`
	ReusedPairs        int     `json:"reused_pairs"` // stored for an earlier verdict, and so not among the runs
	EventsCommitted    int64   `json:"events_committed"`
	EventsExecuted     int64   `json:"events_executed"`
	EventsReused       int64   `json:"events_reused"`
	PartitionedEvents  int64   `json:"partitioned_events"`  // committed by runs on several shards
	MultiWorkerEvents  int64   `json:"multi_worker_events"` // committed by runs that spanned several workers
	Rollbacks          int64   `json:"rollbacks"`
	MaxGVTStallSeconds float64 `json:"max_gvt_stall_seconds"`
	CPUSeconds         float64 `json:"cpu_seconds"`
}
