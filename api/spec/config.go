package spec

import "strconv"

// HealthCheck is the value of the health_check key.
type HealthCheck string

// CrashMode is the value of the crash key.
type CrashMode string

// ReloadMode is the value of the reload key.
type ReloadMode string

// Algorithm is the value of the autoscaler.algorithm key.
type Algorithm string

// ScalingMetric is the value of the autoscaler.metric key.
type ScalingMetric string

// Values of the enumerated keys.
const (
	HealthCheckShallow      HealthCheck   = "shallow"
	HealthCheckDeep         HealthCheck   = "deep"
	CrashNever              CrashMode     = "never"
	CrashAlways             CrashMode     = "always"
	CrashOnBoot             CrashMode     = "on_boot"
	ReloadHot               ReloadMode    = "hot"
	ReloadRestart           ReloadMode    = "restart"
	AlgorithmHPA            Algorithm     = "hpa"
	AlgorithmTargetTracking Algorithm     = "target_tracking"
	MetricCPU               ScalingMetric = "cpu"
	MetricRequests          ScalingMetric = "requests"
	MetricConcurrency       ScalingMetric = "concurrency"
	MetricMemory            ScalingMetric = "memory"
)

// QueueLimit is the value of the queue_limit key: a count of requests, or QueueLimitAuto.
type QueueLimit int

// QueueLimitAuto derives the limit from concurrency and load_shedding.
const QueueLimitAuto QueueLimit = -1

// String returns the limit as it is spelled in a config file.
func (l QueueLimit) String() string {
	if l == QueueLimitAuto {
		return "auto"
	}
	return strconv.Itoa(int(l))
}

// Config holds the resolved value of every built-in key for one service. It is
// comparable with ==. The key table in keys.go describes each field.
type Config struct {
	CPUCost              Ratio
	StartupTime          Duration
	WarmupTime           Duration
	WarmupCPUCost        Ratio
	ColdCallFactor       Ratio
	RequestTimeout       Duration
	MaxRetries           int
	RetryBudget          Ratio
	CallFactor           Ratio
	Concurrency          int
	LoadShedding         bool
	QueueLimit           QueueLimit
	DropExpired          bool
	MemoryCost           Ratio
	MemoryLimit          Ratio
	HealthCheck          HealthCheck
	Crash                CrashMode
	CrashAfter           Duration
	Reload               ReloadMode
	ReloadCPUCost        Ratio
	RestartOnExit        bool
	RestartWaitsForReady bool
	RestartOverlaps      bool
	LiveBeforeReady      bool
	ProbesBeforeRestart  bool
	MembershipPush       bool
	DrainTime            Duration
	Replicas             int
	MaxBackends          int
	DisruptionBudget     Ratio
	InjectedRequest      Ratio
	AssumedCores         Ratio
	RecordedCores        Ratio // the imported value of AssumedCores
	MinAvailable         int   // the value of MinAvailableKey
	SidecarRatio         Ratio
	MissingCallShare     Ratio
	Autoscaler           AutoscalerConfig
	Repair               RepairConfig
	Pusher               PusherConfig
	Platform             PlatformConfig
}

// ResolveQueueLimit returns the count of requests that may wait on one host.
func (c *Config) ResolveQueueLimit() int {
	const sheddingFactor, queueingFactor = 2, 64
	switch {
	case c.QueueLimit != QueueLimitAuto:
		return int(c.QueueLimit)
	case c.LoadShedding:
		return sheddingFactor * c.Concurrency
	default:
		return queueingFactor * c.Concurrency
	}
}

// InjectedRequestKey names Config.InjectedRequest.
const InjectedRequestKey = "injected_cpu_request"

// AssumedCoresKey names Config.AssumedCores.
const AssumedCoresKey = "assumed_cpu_cores"

// SidecarRatioKey names Config.SidecarRatio.
const SidecarRatioKey = "sidecar_cpu_ratio"

// MissingCallShareKey names Config.MissingCallShare.
const MissingCallShareKey = "missing_call_share"

// AddedLimitsKey is the opaque key with which a manifest's diff names the containers that get their first CPU or memory limit.
const AddedLimitsKey = "pod.added_limits"

// UnmodelledFieldsKey is the opaque key with which a manifest's diff names the fields that affect a service's capacity in an unknown way.
const UnmodelledFieldsKey = "pod.unmodelled_fields"

// MissingRequestKey is the opaque key with which a manifest's diff reports that a container has no CPU request.
const MissingRequestKey = "pod.lacks_cpu_request"

// IgnoredRequestsKey is the opaque key with which an import reports that no metric of a service's autoscaler is relative to a request.
const IgnoredRequestsKey = "hpa.ignores_requests"

// NonCPUMetricKey is the opaque key with which an import reports that a service's autoscaler reads no CPU. Its value is
// memory if that is the only metric, and otherwise custom.
const NonCPUMetricKey = "hpa.non_cpu_metric"

// ReadinessDelayKey and AddedReadinessDelayKey are the opaque keys with which a manifest's diff reports a slower readiness
// probe: the seconds that the probe takes if the process starts at once, and those that it adds to a slow start.
const (
	ReadinessDelayKey      = "pod.readiness_delay"
	AddedReadinessDelayKey = "pod.added_readiness_delay"
)

// MissingReadinessProbeKey is the opaque key with which an import reports that a pod is ready as soon as it runs, so that startup_time measures nothing.
const MissingReadinessProbeKey = "pod.lacks_readiness_probe"

// FollowsNodesKey is the opaque key with which an import reports that a service has one pod on each node.
const FollowsNodesKey = "pod.follows_nodes"

// LiveBeforeReadyKey names Config.LiveBeforeReady.
const LiveBeforeReadyKey = "live_before_ready"

const minTargetCPU = One / 10_000

// MaxTargetCPU is the highest autoscaler.target_cpu. Like any higher one, it shrinks even a saturated service to
// autoscaler.min_hosts.
const MaxTargetCPU = 10 * One

// AutoscalerConfig holds the autoscaler.* keys.
type AutoscalerConfig struct {
	Enabled         bool
	Algorithm       Algorithm
	Metric          ScalingMetric
	Period          Duration
	TargetCPU       Ratio
	Tolerance       Ratio
	ScaleDownWindow Duration
	MinHosts        int
	MaxHosts        int
	Custom          string // see ControllerProcess.EncodeCustomSettings
}

// RepairConfig holds the repair.* keys.
type RepairConfig struct {
	Enabled               bool
	ProbePeriod           Duration
	ProbeTimeout          Duration
	FailureThreshold      int
	StartupGrace          Duration
	StartupTimeout        Duration
	Backoff               Duration
	MaxBackoff            Duration
	RestartsBeforeReimage int
	MaxUnhealthy          Ratio
	Custom                string // see ControllerProcess.EncodeCustomSettings
}

// PusherConfig holds the pusher.* keys.
type PusherConfig struct {
	MaxErrorRate       Ratio
	AutoRollback       bool
	MembershipDebounce Duration
	Custom             string // see ControllerProcess.EncodeCustomSettings
}

// PlatformConfig holds the platform.* and node_autoscaler.* keys, which are equal for all services.
type PlatformConfig struct {
	ProvisionTime  Duration
	ReimageTime    Duration
	ProvisionRate  int // hosts per minute in each zone
	PushRate       int // hosts per second
	MaxRepairing   Ratio
	RequestTimeout Duration
	LaunchTime     Duration
	DrainTimeout   Duration
	NodeAutoscaler NodeAutoscalerConfig
}

// Inferred holds the defaults that come from a service's recording.
type Inferred struct {
	TargetCPU Ratio
	MinHosts  int
	MaxHosts  int
	Replicas  int
}

var defaultConfig = func() (config Config) {
	for _, key := range builtInKeys {
		if key.Default == "" {
			continue
		}
		if err := key.set(&config, key.Default); err != nil {
			panic(err)
		}
	}
	return config
}()

// NewDefaultConfig returns the configuration of a service that sets no key.
func NewDefaultConfig(inferred Inferred) Config {
	config := defaultConfig
	config.Autoscaler.TargetCPU = inferred.TargetCPU
	config.Autoscaler.MinHosts = inferred.MinHosts
	config.Autoscaler.MaxHosts = inferred.MaxHosts
	config.Replicas = inferred.Replicas
	return config
}

// GetStartupDeadline returns the age at which a process that has passed no probe reaches repair.failure_threshold.
func (c *RepairConfig) GetStartupDeadline() Duration {
	if c.StartupTimeout > 0 {
		return c.StartupTimeout
	}
	return c.StartupGrace + Duration(max(c.FailureThreshold-1, 0))*c.ProbePeriod
}
