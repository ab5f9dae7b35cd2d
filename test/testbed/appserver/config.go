package appserver

import (
	"encoding/json"
	"fmt"
	"os"
	"time"
)

// The files in a host's directory.
const (
	ProgramFileName = "program.json"
	ConfigFileName  = "config.json" // the file that twin's agent writes
	SocketFileName  = "http.sock"
	CPUFileName     = "cpu.stat" // in the format of a cgroup
)

// Duration is a time.Duration that is written as in twin's files, such as "40s".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// Speed is the number of seconds of fleet time in one real second. Every duration and rate in the
// testbed is in fleet time, so a higher speed changes no ratio between them.
type Speed float64

// ToReal converts a duration of fleet time.
func (s Speed) ToReal(duration Duration) time.Duration {
	return time.Duration(float64(duration) / float64(s))
}

// MeasureSince returns the fleet time that has passed since start.
func (s Speed) MeasureSince(start time.Time) Duration {
	return Duration(float64(time.Since(start)) * float64(s))
}

// The values of Config.Version that have a defect. Any other version is healthy.
const (
	VersionCrash     = "crash"      // exits at once, on every start
	VersionCrashLoop = "crash-loop" // exits after crashLoopUptime
	VersionHang      = "hang"       // stops answering, and takes the machine's agent with it
	VersionErrors    = "errors"     // passes probes, and fails half of the requests
	VersionDoubleCPU = "double-cpu"
)

// Config holds the config keys that the server process itself reads.
type Config struct {
	Version        string   `json:"version"`
	CPUCost        float64  `json:"cpu_cost"`
	Concurrency    int      `json:"concurrency"`
	QueueLimit     int      `json:"queue_limit"`
	DropExpired    bool     `json:"drop_expired"`
	StartupTime    Duration `json:"startup_time"`
	WarmupTime     Duration `json:"warmup_time"`
	WarmupCPUCost  float64  `json:"warmup_cpu_cost"`
	CallFactor     float64  `json:"call_factor"`
	ColdCallFactor float64  `json:"cold_call_factor"`
	RequestTimeout Duration `json:"request_timeout"`
	MaxRetries     int      `json:"max_retries"`
	RetryBudget    float64  `json:"retry_budget"`
	HealthCheck    string   `json:"health_check"`
}

// Program is what a server does regardless of its config, with the faults that are injected into it.
type Program struct {
	Speed Speed
	// MeanWork is the mean CPU time of a request at a cpu_cost of 1, and WorkShape its distribution.
	MeanWork  Duration
	WorkShape string
	// BurnsCPU makes the workers compute, sharing one core. Otherwise each sleeps, in place of a core of its own.
	BurnsCPU           bool
	Calls              []Call
	HasSequentialCalls bool

	AddedLatency Duration
	ErrorRate    float64
}

// Call is a request to another service, made after the server's own work.
type Call struct {
	Callee   string  `yaml:"callee"`
	IsSoft   bool    `yaml:"soft"`     // the request survives the call's failure
	Fraction float64 `yaml:"fraction"` // of the requests that make the call
	// SocketPath is the callee's load balancer.
	SocketPath string `yaml:"-"`
}

// ReadJSON decodes the file at path into target.
func ReadJSON(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, target); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}
