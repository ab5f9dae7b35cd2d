package controller

// Autoscaler sizes one service. There is one instance per service.
type Autoscaler = Controller[AutoscalerSettings, AutoscalerObservation]

// AutoscalerInput is the input of an Autoscaler.
type AutoscalerInput = Input[AutoscalerSettings, AutoscalerObservation]

// The values of AutoscalerSettings.Algorithm.
const (
	AlgorithmHPA            = "hpa"
	AlgorithmTargetTracking = "target_tracking"
)

// AutoscalerSettings holds a service's resolved autoscaler.* config keys.
type AutoscalerSettings struct {
	Enabled   bool   `json:"enabled"`
	Algorithm string `json:"algorithm"`
	// Period is the interval at which the runtime tests the wake conditions.
	Period          Millis     `json:"period"`
	TargetCPU       Millionths `json:"target_cpu"`
	Tolerance       Millionths `json:"tolerance"`
	ScaleDownWindow Millis     `json:"scale_down_window"`
	MinHosts        int        `json:"min_hosts"`
	MaxHosts        int        `json:"max_hosts"`
	// Custom holds the settings that the controller declares.
	Custom CustomSettings `json:"custom,omitempty"`
}

// AutoscalerObservation is the aggregate view of one service. Each host is in
// exactly one count. The change condition is that a count differs from the
// previous call's. The signal is CPU.
type AutoscalerObservation struct {
	// Ready counts serving hosts that have a CPU sample.
	Ready int `json:"ready"`
	// Unready counts hosts that are starting, failing probes or under repair.
	Unready int `json:"unready"`
	// Missing counts hosts that are not known to be unready and have no sample.
	Missing int `json:"missing"`
	// Pending counts hosts that are requested and not yet provisioned.
	Pending int `json:"pending"`
	// CPU is the mean measured utilization of the ready hosts, in the metric that autoscaler.metric selects.
	CPU Millionths `json:"cpu"`
	// Metrics is nil unless the controller declares one of its fields as an input.
	Metrics *ServiceMetrics `json:"metrics,omitempty"`
}

// MaxReadyAge is how long ServiceMetrics.ReadyAges lists a host.
const MaxReadyAge Millis = 10 * 60 * 1000

// ServiceMetrics holds the optional inputs of an Autoscaler. Those that it does not declare are zero.
type ServiceMetrics struct {
	// Requests is the mean rate of requests per second to a ready host.
	Requests Millionths `json:"requests"`
	// Concurrency is the mean count of the requests that a ready host processes or queues.
	Concurrency Millionths `json:"concurrency"`
	// Memory is a ready host's memory use, as a share of its limit.
	Memory Millionths `json:"memory"`
	// Latency is the median response time that callers see.
	Latency Millis `json:"latency"`
	// ReadyAges holds, in ascending order, the time since each host became ready, if that is under MaxReadyAge.
	ReadyAges []Millis `json:"ready_ages,omitempty"`
}

// Total returns the service's current desired host count.
func (o *AutoscalerObservation) Total() int {
	return o.Ready + o.Unready + o.Missing + o.Pending
}
