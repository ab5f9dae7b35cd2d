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
	// CPU is the mean measured utilization of the ready hosts.
	CPU Millionths `json:"cpu"`
}

// Total returns the service's current desired host count.
func (o *AutoscalerObservation) Total() int {
	return o.Ready + o.Unready + o.Missing + o.Pending
}
