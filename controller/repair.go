package controller

// Repair restores the unhealthy hosts of one service. There is one instance
// per service. The platform enforces the per-zone repair limit.
type Repair = Controller[[]RepairSettings, RepairObservation]

// RepairInput is the input of a Repair controller. Settings has one element
// per config version in use, and each host is governed by its own version.
type RepairInput = Input[[]RepairSettings, RepairObservation]

// RepairHistoryRetention is how long a host must pass probes before the
// runtime resets its Restarts, Reimages and LastRepairAt to 0.
const RepairHistoryRetention Millis = 10 * 60 * 1000

// RepairSettings holds the resolved repair.* config keys of one config version.
type RepairSettings struct {
	Enabled               bool       `json:"enabled"`
	ProbePeriod           Millis     `json:"probe_period"`
	FailureThreshold      int        `json:"failure_threshold"`
	StartupGrace          Millis     `json:"startup_grace"`
	Backoff               Millis     `json:"backoff"`
	MaxBackoff            Millis     `json:"max_backoff"`
	RestartsBeforeReimage int        `json:"restarts_before_reimage"`
	MaxUnhealthy          Millionths `json:"max_unhealthy"`
	// Custom holds the settings that the controller declares.
	Custom CustomSettings `json:"custom,omitempty"`
}

// RepairObservation lists the hosts of one service that fail probes. The
// change condition is that any field differs from the previous call's, as it
// does after an action; the runtime may ignore changes while Failing stays
// empty. There is no signal.
type RepairObservation struct {
	// Hosts counts all hosts of the service, those under repair included.
	Hosts int `json:"hosts"`
	// Repairing counts hosts that await or undergo a reimage or a replacement.
	// They are not listed in Failing.
	Repairing int `json:"repairing"`
	// Failing lists hosts whose latest probe failed, starting hosts included.
	Failing []FailingHost `json:"failing,omitempty"`
}

// FailingHost is the probe and repair history of one host.
type FailingHost struct {
	// Host identifies the host within its service; it is an action's Target.
	Host int `json:"host"`
	// SettingsIndex is the index in Input.Settings of the host's config version.
	SettingsIndex int `json:"settings_index"`
	// FailingSince is the time of the first of the consecutive failed probes.
	FailingSince Millis `json:"failing_since"`
	// Starting is true if the process has passed no probe since StartedAt and
	// has not exited. The startup grace applies only then.
	Starting bool `json:"starting"`
	// StartedAt is the start time of the process, if Starting is true. It is in
	// the future while a Restart with a Count delays the start.
	StartedAt Millis `json:"started_at"`
	// Unreachable is true if the machine is down, so that neither a restart
	// nor a reimage can reach it.
	Unreachable bool `json:"unreachable"`
	// Restarts counts restarts by repair since the last reimage.
	Restarts int `json:"restarts"`
	// Reimages counts reimages of this machine.
	Reimages int `json:"reimages"`
	// LastRepairAt is the time of the latest counted restart or reimage.
	LastRepairAt Millis `json:"last_repair_at"`
}
