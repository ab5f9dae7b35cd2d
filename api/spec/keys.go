package spec

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
)

const (
	maxDuration    = 720 * Hour
	maxHostCount   = 10_000_000
	maxConcurrency = 100_000
	maxQueueLimit  = 10_000_000
)

// Key describes one built-in configuration key.
type Key struct {
	Name        string
	Default     string // empty when the default is inferred from the recording
	Description string
	Type        string   // number, integer, duration, boolean or choice
	Choices     []string // the values of a choice key

	set      func(config *Config, text string) error
	get      func(config *Config) string
	reformat func(text string) (string, error)
	// compare returns the relative difference of two values in tenths, truncated. Unequal choices differ by 1.
	compare  func(before, after *Config) int
	multiply func(config *Config, factor Ratio) error // nil unless the key is numeric
}

// ListKeys returns the built-in keys in documentation order.
func ListKeys() []Key { return slices.Clone(builtInKeys) }

var builtInKeys = slices.Concat(commonKeys, machineKeys)

var commonKeys = []Key{
	newRatioKey(Key{Name: "cpu_cost", Default: "1", Description: "CPU per request. The snapshot's value corresponds to the recording."},
		func(c *Config) *Ratio { return &c.CPUCost }, One/1000, 1000*One),
	newDurationKey(Key{Name: "startup_time", Default: "20s", Description: "Time from process start until the host serves and passes probes."},
		func(c *Config) *Duration { return &c.StartupTime }, 0),
	newDurationKey(Key{Name: "warmup_time", Default: "1m", Description: "Time over which the extra cost of a fresh process fades."},
		func(c *Config) *Duration { return &c.WarmupTime }, 0),
	newRatioKey(Key{Name: "warmup_cpu_cost", Default: "1.5", Description: "CPU factor right after a start."},
		func(c *Config) *Ratio { return &c.WarmupCPUCost }, One, 100*One),
	newRatioKey(Key{Name: "cold_call_factor", Default: "1", Description: "Factor on calls to callees right after a start."},
		func(c *Config) *Ratio { return &c.ColdCallFactor }, One, 100*One),
	newDurationKey(Key{Name: "request_timeout", Default: "1s", Description: "Timeout of outgoing calls."},
		func(c *Config) *Duration { return &c.RequestTimeout }, Millisecond),
	newIntegerKey(Key{Name: "max_retries", Default: "2", Description: "Retries of a failed outgoing call."},
		func(c *Config) *int { return &c.MaxRetries }, 0, 100),
	newRatioKey(Key{Name: "retry_budget", Default: "0.2", Description: "Limit on retries, as a fraction of first attempts."},
		func(c *Config) *Ratio { return &c.RetryBudget }, 0, 100*One),
	newRatioKey(Key{Name: "call_factor", Default: "1", Description: "Outgoing calls per request. The snapshot's value corresponds to the recording."},
		func(c *Config) *Ratio { return &c.CallFactor }, One/1000, 1000*One),
	newIntegerKey(Key{Name: "concurrency", Default: "8", Description: "Requests that one host processes at once."},
		func(c *Config) *int { return &c.Concurrency }, 1, maxConcurrency),
	newBooleanKey(Key{Name: "load_shedding", Default: "true", Description: "Whether a host keeps its queue short and rejects the excess."},
		func(c *Config) *bool { return &c.LoadShedding }),
	newQueueLimitKey(Key{Name: "queue_limit", Default: "auto",
		Description: "Requests that may wait on one host. auto is concurrency times 2 with load_shedding, and times 64 without."}),
	newBooleanKey(Key{Name: "drop_expired", Default: "false", Description: "Whether a queued request is dropped once its caller has timed out."},
		func(c *Config) *bool { return &c.DropExpired }),
	newRatioKey(Key{Name: "memory_cost", Default: "1", Description: "Memory of a process. The snapshot's value corresponds to the recording."},
		func(c *Config) *Ratio { return &c.MemoryCost }, One/1000, 1000*One),
	newRatioKey(Key{Name: "memory_limit", Default: "1", Description: "Memory above which a process is killed. The snapshot's value corresponds to the recording."},
		func(c *Config) *Ratio { return &c.MemoryLimit }, One/1000, 1000*One),
	newChoiceKey(Key{Name: "health_check", Default: "shallow", Description: "A deep check also fails when a hard callee fails."},
		func(c *Config) *HealthCheck { return &c.HealthCheck }, HealthCheckShallow, HealthCheckDeep),
	newChoiceKey(Key{Name: "crash", Default: "never", Description: "Whether this configuration crashes the process."},
		func(c *Config) *CrashMode { return &c.Crash }, CrashNever, CrashAlways, CrashOnBoot),
	newDurationKey(Key{Name: "crash_after", Default: "0s", Description: "Uptime on this configuration after which a leak ends the process; 0s is off."},
		func(c *Config) *Duration { return &c.CrashAfter }, 0),
	newChoiceKey(Key{Name: "reload", Default: "hot", Description: "What a push does to a host."},
		func(c *Config) *ReloadMode { return &c.Reload }, ReloadHot, ReloadRestart),
	newRatioKey(Key{Name: "reload_cpu_cost", Default: "1.1", Description: "CPU factor during the tick of a hot reload."},
		func(c *Config) *Ratio { return &c.ReloadCPUCost }, One, 100*One),
	newBooleanKey(Key{Name: "restart_on_exit", Default: "true", Description: "Whether a local supervisor restarts an exited process, whatever repair does."},
		func(c *Config) *bool { return &c.RestartOnExit }),
	newBooleanKey(Key{Name: "restart_waits_for_ready", Default: "false", Description: "Whether a rolling restart takes the next host only when the previous one is ready."},
		func(c *Config) *bool { return &c.RestartWaitsForReady }),
	newBooleanKey(Key{Name: "restart_overlaps", Default: "false", Description: "Whether the old process serves until the new one is ready."},
		func(c *Config) *bool { return &c.RestartOverlaps }),
	newBooleanKey(Key{Name: LiveBeforeReadyKey, Default: "false", Description: "Whether a process passes repair's probes while it starts, as with a liveness probe apart from readiness."},
		func(c *Config) *bool { return &c.LiveBeforeReady }),
	newBooleanKey(Key{Name: "probes_before_restart", Default: "false", Description: "Whether only a failed probe restarts a starting process, as under the kubelet. A start that ends before the deciding probe then survives."},
		func(c *Config) *bool { return &c.ProbesBeforeRestart }),
	newBooleanKey(Key{Name: "membership_push", Default: "true", Description: "Whether this service's membership changes are pushed to its callers."},
		func(c *Config) *bool { return &c.MembershipPush }),
	newIntegerKey(Key{Name: "max_backends", Default: "0", Description: "Number of this service's hosts that callers can list; 0 is no limit."},
		func(c *Config) *int { return &c.MaxBackends }, 0, maxHostCount),
	newDurationKey(Key{Name: "drain_time", Default: "3m", Description: "Time for which a removed host keeps answering."},
		func(c *Config) *Duration { return &c.DrainTime }, 0),
	newIntegerKey(Key{Name: "replicas", Description: "Host count of a service without an autoscaler. The default is the recorded count at the end."},
		func(c *Config) *int { return &c.Replicas }, 0, maxHostCount),
	newBooleanKey(Key{Name: "autoscaler.enabled", Default: "true", Description: "Whether the service is autoscaled."},
		func(c *Config) *bool { return &c.Autoscaler.Enabled }),
	newChoiceKey(Key{Name: "autoscaler.algorithm", Default: "hpa", Description: "Scaling algorithm."},
		func(c *Config) *Algorithm { return &c.Autoscaler.Algorithm }, AlgorithmHPA, AlgorithmTargetTracking),
	newChoiceKey(Key{Name: "autoscaler.metric", Default: "cpu", Description: "The utilization that is compared with autoscaler.target_cpu."},
		func(c *Config) *ScalingMetric { return &c.Autoscaler.Metric }, MetricCPU, MetricRequests, MetricConcurrency, MetricMemory),
	newDurationKey(Key{Name: "autoscaler.period", Default: "15s", Description: "Time between scaling decisions."},
		func(c *Config) *Duration { return &c.Autoscaler.Period }, Second),
	newRatioKey(Key{Name: "autoscaler.target_cpu", Description: "Target utilization, which no host reaches if it is above 1. The default keeps a replay from scaling by itself."},
		func(c *Config) *Ratio { return &c.Autoscaler.TargetCPU }, minTargetCPU, MaxTargetCPU),
	newRatioKey(Key{Name: InjectedRequestKey, Default: "0", Description: "CPU request of injected containers, over that of the manifest's. It corrects a factor of autoscaler.target_cpu."},
		func(c *Config) *Ratio { return &c.InjectedRequest }, 0, 100_000*One),
	newRatioKey(Key{Name: AssumedCoresKey, Default: "0", Description: "The capacity that an import assumes for a pod without a CPU limit. Elsewhere, the capacity to which the autoscaler.target_cpu beside it refers."},
		func(c *Config) *Ratio { return &c.AssumedCores }, 0, 100_000*One),
	newRatioKey(Key{Name: SidecarRatioKey, Default: "0", Description: "Utilization of a pod's busiest sidecar, over the recorded one. An edit that relies on a lower factor of cpu_cost is unverified."},
		func(c *Config) *Ratio { return &c.SidecarRatio }, 0, One),
	newRatioKey(Key{Name: MissingCallShareKey, Default: "0", Description: "Part of a callee's load that this service causes beyond its share in calls.csv, or 1 if that file omits a call from or to it. An edit that depends on those calls is unverified."},
		func(c *Config) *Ratio { return &c.MissingCallShare }, 0, One),
	newRatioKey(Key{Name: "autoscaler.tolerance", Default: "0.1", Description: "Relative distance from the target within which the size holds."},
		func(c *Config) *Ratio { return &c.Autoscaler.Tolerance }, 0, One),
	newDurationKey(Key{Name: "autoscaler.scale_down_window", Default: "5m", Description: "Scale-down follows the highest recommendation in this window."},
		func(c *Config) *Duration { return &c.Autoscaler.ScaleDownWindow }, 0),
	newIntegerKey(Key{Name: "autoscaler.min_hosts", Description: "Smallest size. The default is the lowest recorded host count."},
		func(c *Config) *int { return &c.Autoscaler.MinHosts }, 0, maxHostCount),
	newIntegerKey(Key{Name: "autoscaler.max_hosts", Description: "Largest size. The default is twice the highest recorded host count."},
		func(c *Config) *int { return &c.Autoscaler.MaxHosts }, 1, maxHostCount),
	newBooleanKey(Key{Name: "repair.enabled", Default: "true", Description: "Whether unhealthy hosts are repaired."},
		func(c *Config) *bool { return &c.Repair.Enabled }),
	newDurationKey(Key{Name: "repair.probe_period", Default: "10s", Description: "Time between health probes."},
		func(c *Config) *Duration { return &c.Repair.ProbePeriod }, Second),
	newDurationKey(Key{Name: "repair.probe_timeout", Default: "2s", Description: "Queueing delay at which a health probe fails."},
		func(c *Config) *Duration { return &c.Repair.ProbeTimeout }, Millisecond),
	newIntegerKey(Key{Name: "repair.failure_threshold", Default: "3", Description: "Consecutive failed probes before repair acts."},
		func(c *Config) *int { return &c.Repair.FailureThreshold }, 1, 10_000),
	newDurationKey(Key{Name: "repair.startup_grace", Default: "2m", Description: "Time after a start during which failed probes do not count."},
		func(c *Config) *Duration { return &c.Repair.StartupGrace }, 0),
	newDurationKey(Key{Name: "repair.startup_timeout", Default: "0s", Description: "If positive, repair acts only on a process that has passed no probe at this age."},
		func(c *Config) *Duration { return &c.Repair.StartupTimeout }, 0),
	newDurationKey(Key{Name: "repair.backoff", Default: "10s", Description: "Initial delay between restarts of one host."},
		func(c *Config) *Duration { return &c.Repair.Backoff }, 0),
	newDurationKey(Key{Name: "repair.max_backoff", Default: "5m", Description: "Largest delay between restarts of one host."},
		func(c *Config) *Duration { return &c.Repair.MaxBackoff }, 0),
	newIntegerKey(Key{Name: "repair.restarts_before_reimage", Default: "3", Description: "Unsuccessful restarts before a host is reimaged."},
		func(c *Config) *int { return &c.Repair.RestartsBeforeReimage }, 0, 1_000_000),
	newRatioKey(Key{Name: "repair.max_unhealthy", Default: "0.4", Description: "Unhealthy fraction of the service above which repair stops."},
		func(c *Config) *Ratio { return &c.Repair.MaxUnhealthy }, 0, One),
	newRatioKey(Key{Name: "pusher.max_error_rate", Default: "0.02", Description: "Error rate above the pre-stage rate that fails a stage."},
		func(c *Config) *Ratio { return &c.Pusher.MaxErrorRate }, 0, One),
	newBooleanKey(Key{Name: "pusher.auto_rollback", Default: "true", Description: "Whether a failed stage starts a rollback."},
		func(c *Config) *bool { return &c.Pusher.AutoRollback }),
	newDurationKey(Key{Name: "pusher.membership_debounce", Default: "30s", Description: "Time over which membership changes are merged into one push."},
		func(c *Config) *Duration { return &c.Pusher.MembershipDebounce }, 0),
	newDurationKey(Key{Name: "platform.provision_time", Default: "4m", Description: "Time to turn a spare into a service host."},
		func(c *Config) *Duration { return &c.Platform.ProvisionTime }, 0),
	newDurationKey(Key{Name: "platform.reimage_time", Default: "20m", Description: "Time to reimage a host."},
		func(c *Config) *Duration { return &c.Platform.ReimageTime }, 0),
	newIntegerKey(Key{Name: "platform.provision_rate", Default: "200", Description: "Hosts provisioned per minute in each zone."},
		func(c *Config) *int { return &c.Platform.ProvisionRate }, 1, maxHostCount),
	newIntegerKey(Key{Name: "platform.push_rate", Default: "2000", Description: "Hosts that receive a push per second."},
		func(c *Config) *int { return &c.Platform.PushRate }, 1, maxHostCount),
	newRatioKey(Key{Name: "platform.max_repairing", Default: "0.02", Description: "Fraction of a zone that may be under repair at once."},
		func(c *Config) *Ratio { return &c.Platform.MaxRepairing }, 0, One),
	newDurationKey(Key{Name: "platform.request_timeout", Default: "5m", Description: "Time after which a queued control-plane request fails."},
		func(c *Config) *Duration { return &c.Platform.RequestTimeout }, Second),
}

var keysByName = func() map[string]*Key {
	keys := make(map[string]*Key, len(builtInKeys))
	for index := range builtInKeys {
		keys[builtInKeys[index].Name] = &builtInKeys[index]
	}
	return keys
}()

func isPlatformKey(name string) bool {
	return strings.HasPrefix(name, "platform.") || strings.HasPrefix(name, "node_autoscaler.")
}

// IsControllerKey reports whether a key configures the automation rather than the service's process. Pushing such a
// key reloads no host.
func IsControllerKey(name string) bool {
	prefix, _, hasPrefix := strings.Cut(name, ".")
	return name == "replicas" || name == "disruption_budget" || hasPrefix && slices.Contains(builtInSections, prefix)
}

// IsFittedKey reports whether the model fits the recording to a key, so that the effect of a new value depends on the recorded one.
func IsFittedKey(name string) bool { return name == "concurrency" || name == "request_timeout" }

// normalizeValue validates text and returns its canonical spelling.
func (k *Key) normalizeValue(text string) (Value, error) {
	canonical, err := k.reformat(text)
	if err != nil {
		return "", err
	}
	return Value(canonical), nil
}

func bindKey[T comparable](key Key, typeName string, field func(*Config) *T, parse func(string) (T, error)) Key {
	key.Type = typeName
	key.get = func(config *Config) string { return fmt.Sprint(*field(config)) }
	key.compare = func(before, after *Config) int {
		if *field(before) == *field(after) {
			return 0
		}
		return 1
	}
	key.reformat = func(text string) (string, error) {
		value, err := parse(text)
		return fmt.Sprint(value), err
	}
	key.set = func(config *Config, text string) (err error) {
		*field(config), err = parse(text)
		return err
	}
	return key
}

func bindNumericKey[T ~int | ~int64](key Key, typeName string, field func(*Config) *T, parse func(string) (T, error)) Key {
	key = bindKey(key, typeName, field, parse)
	key.compare = func(before, after *Config) int {
		return int(10 * (*field(after) - *field(before)) / max(*field(before), *field(after), 1))
	}
	key.multiply = func(config *Config, factor Ratio) error {
		if *field(config) == 0 || factor == One {
			return nil
		}
		return key.set(config, fmt.Sprint(T(multiplyRounded(int64(*field(config)), factor).Int64())))
	}
	return key
}

// multiplyRounded returns value times factor, rounded half up.
func multiplyRounded(value int64, factor Ratio) *big.Int {
	product := new(big.Int).Mul(big.NewInt(value), big.NewInt(int64(factor)))
	return product.Div(product.Add(product, big.NewInt(int64(One/2))), big.NewInt(int64(One)))
}

func newRatioKey(key Key, field func(*Config) *Ratio, minimum, maximum Ratio) Key {
	return bindNumericKey(key, "number", field, newRangeParser(ParseRatio, minimum, maximum))
}

func newDurationKey(key Key, field func(*Config) *Duration, minimum Duration) Key {
	return bindNumericKey(key, "duration", field, newRangeParser(ParseDuration, minimum, maxDuration))
}

func newIntegerKey(key Key, field func(*Config) *int, minimum, maximum int) Key {
	return bindNumericKey(key, "integer", field, newRangeParser(parseInteger, minimum, maximum))
}

// newQueueLimitKey returns an integer key that also accepts auto. Multiplying auto starts from the limit that it implies.
func newQueueLimitKey(key Key) Key {
	parseCount := newRangeParser(parseInteger, 0, maxQueueLimit)
	key = bindNumericKey(key, "integer", func(c *Config) *QueueLimit { return &c.QueueLimit }, func(text string) (QueueLimit, error) {
		if strings.EqualFold(text, QueueLimitAuto.String()) {
			return QueueLimitAuto, nil
		}
		count, err := parseCount(text)
		return QueueLimit(count), err
	})
	multiplyCount := key.multiply
	key.multiply = func(config *Config, factor Ratio) error {
		config.QueueLimit = QueueLimit(config.ResolveQueueLimit())
		return multiplyCount(config, factor)
	}
	return key
}

func newBooleanKey(key Key, field func(*Config) *bool) Key {
	return bindKey(key, "boolean", field, parseBoolean)
}

func newChoiceKey[T ~string](key Key, field func(*Config) *T, choices ...T) Key {
	key.Choices = convertToStrings(choices)
	return bindKey(key, "choice", field, newChoiceParser(choices...))
}
