package controller

// NodeAutoscaler sizes one pool, which is the shared machines of a zone. There is one instance per pool.
type NodeAutoscaler = Controller[NodeAutoscalerSettings, NodeAutoscalerObservation]

// NodeAutoscalerInput is the input of a NodeAutoscaler.
type NodeAutoscalerInput = Input[NodeAutoscalerSettings, NodeAutoscalerObservation]

// NodeAutoscalerSettings holds the node_autoscaler.* config keys, resolved for one pool.
type NodeAutoscalerSettings struct {
	Enabled        bool       `json:"enabled"`
	MinUtilization Millionths `json:"min_utilization"`
	Headroom       Millionths `json:"headroom"`
	ScaleDownDelay Millis     `json:"scale_down_delay"`
	MaxRemoving    Millionths `json:"max_removing"`
	// MaxMachines is node_autoscaler.max_growth times the pool's recorded machines.
	MaxMachines int `json:"max_machines"`
	// Custom holds the settings that the controller declares.
	Custom CustomSettings `json:"custom,omitempty"`
}

// NodeAutoscalerObservation is the aggregate view of one pool. Each machine is in exactly one count. Capacities and
// requests are in units of the machine that a ScaleUp launches. The change condition is that a field other than
// PendingAge differs from the previous call's, or that PendingAge has become or is no longer 0. There is no signal.
type NodeAutoscalerObservation struct {
	// Ready counts the machines that accept instances.
	Ready int `json:"ready"`
	// Unreachable counts lost machines.
	Unreachable int `json:"unreachable"`
	// Launching counts requested machines that are not yet ready.
	Launching int `json:"launching"`
	// Removing counts the machines that drain after a ScaleDown.
	Removing int `json:"removing"`
	// Reimaging counts the machines that repair or maintenance drains or reimages.
	Reimaging int `json:"reimaging"`
	// Capacity sums the ready machines.
	Capacity Millionths `json:"capacity"`
	// Placed sums the requests of the instances that have a machine, and Pending those of the instances that wait for one.
	Placed  Millionths `json:"placed"`
	Pending Millionths `json:"pending"`
	// PendingAge is the wait of the oldest pending instance, or 0 without any. Pending is rounded, and may be 0 in either case.
	PendingAge Millis `json:"pending_age"`
}

// Total returns the pool's machine count.
func (o *NodeAutoscalerObservation) Total() int {
	return o.Ready + o.Unreachable + o.Launching + o.Removing + o.Reimaging
}
