package testbed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/kobaltline/twin/test/testbed/appserver"
)

const (
	// unreadyProbeCount consecutive failed probes take a host out of the load balancer.
	unreadyProbeCount = 3
	cpuWindow         = minute
	// initialCPUWindow suffices for the initial hosts, which stand for hosts that have been running.
	initialCPUWindow = 25 * second

	// exitBackoffReset is the uptime after which the supervisor restarts at once again, as the kubelet does.
	exitBackoffReset = 10 * minute
)

type hostState int

const (
	hostUnused       hostState = iota
	hostProvisioning           // requested by the autoscaler
	hostRepairing              // being reimaged or replaced
	hostActive
	hostDraining // removed by the autoscaler, and still answering
)

// host is one server entry of the load balancer, and the machine that is behind it at present.
type host struct {
	service   *service
	index     int
	name      string
	directory string
	client    *appserver.Client

	state    hostState
	stateEnd Duration // of provisioning, repairing or draining
	isListed bool     // in the host list that the callers have
	isRouted bool     // enabled in HAProxy
	isLost   bool
	agent    *process
	repairs  repairHistory

	exitBackoff   Duration
	version       string // of the latest server on this machine
	hasRunVersion map[string]bool
	serverState
}

// serverState is what the control plane knows of one server process.
type serverState struct {
	server       *process
	startedAt    Duration
	restartAt    Duration // the end of a backoff; 0 while the process runs
	needsRestart bool     // by a rolling restart

	nextProbeAt      Duration
	probeResult      chan bool // nil unless a probe is under way
	failedProbeCount int
	failingSince     Duration
	hasPassedProbe   bool
	isReady          bool

	cpuSamples []cpuSample // of the last cpuWindow, since the first passed probe
}

type cpuSample struct {
	at    Duration
	usage time.Duration
}

func (h *host) getSocketPath() string { return filepath.Join(h.directory, appserver.SocketFileName) }

func (h *host) getZone() string { return fmt.Sprintf("z%d", h.index%zoneCount) }

func (h *host) isActive() bool { return h.state == hostActive }

func (h *host) isMember() bool { return h.state == hostActive || h.state == hostRepairing }

func (h *host) isListening() bool {
	_, err := os.Stat(h.getSocketPath())
	return err == nil && h.server.isRunning() && !h.isLost
}

// installMachine gives the host an empty disk with the service's config, and boots it.
func (h *host) installMachine(isWarm bool) error {
	h.state, h.exitBackoff = hostActive, 0
	err := errors.Join(
		os.RemoveAll(h.directory),
		os.MkdirAll(h.directory, 0o755),
		os.WriteFile(filepath.Join(h.directory, appserver.CPUFileName), []byte("usage_usec 0\n"), 0o644),
		WriteJSON(filepath.Join(h.directory, appserver.ProgramFileName), h.service.program),
		WriteJSON(filepath.Join(h.directory, appserver.ConfigFileName), h.service.settings))
	if err != nil {
		return err
	}
	return h.restartServer(isWarm)
}

// shutDownMachine ends the host's processes, and enters state for about the given duration.
func (h *host) shutDownMachine(state hostState, duration Duration) {
	h.server.stop(syscall.SIGKILL)
	h.agent.stop(syscall.SIGKILL)
	h.serverState, h.agent, h.isLost, h.version = serverState{}, nil, false, ""
	h.state, h.stateEnd = state, h.service.system.now+Duration(float64(duration)*(0.9+0.2*rand.Float64()))
}

// stopServer lets the load balancer react to the next state, and then ends the process.
func (h *host) stopServer(next serverState) error {
	previous := h.server
	h.serverState = next
	err := h.service.updateBalancer()
	previous.stop(syscall.SIGKILL)
	return errors.Join(err, os.RemoveAll(h.getSocketPath()))
}

func (h *host) restartServer(isWarm bool) error {
	system := h.service.system
	next := serverState{
		startedAt: system.now, nextProbeAt: system.now + rand.N(h.service.config.ProbePeriod),
		isReady: isWarm, hasPassedProbe: isWarm,
	}
	if !isWarm {
		next.failedProbeCount, next.failingSince = 1, system.now
	}
	err := h.stopServer(next)
	var config appserver.Config
	if err := errors.Join(err, appserver.ReadJSON(filepath.Join(h.directory, appserver.ConfigFileName), &config)); err != nil {
		return err
	}
	h.version, h.hasRunVersion[config.Version] = config.Version, true
	command := exec.Command(system.ServerExecutable, fmt.Sprintf("--warm=%t", isWarm), h.directory)
	if h.service.BurnsCPU { // at the same priority, the many processes that wake up take half of its core
		command = exec.Command("nice", append([]string{"-n", "-20"}, command.Args...)...)
	}
	command.Env = []string{"GOMAXPROCS=1"}
	h.server, err = startProcess(command, h.directory+".log")
	return err
}

// advance does the work of the provisioner, the supervisor, the prober and the metrics agent for one host.
func (h *host) advance(now Duration) error {
	switch {
	case h.state == hostActive:
		h.probeServer(now)
		return errors.Join(h.sampleCPU(now), h.superviseAgent(now), h.superviseServer(now))
	case h.state == hostUnused || now < h.stateEnd:
		return nil
	case h.state == hostDraining:
		h.shutDownMachine(hostUnused, 0)
		h.isReady = h.isListed // nothing probes a removed host, so callers with a stale list keep using it
		return nil
	default:
		return h.installMachine(false)
	}
}

func (h *host) superviseServer(now Duration) error {
	if h.server.isRunning() || h.isLost || h.restartAt == 0 && !h.service.config.RestartOnExit {
		return nil
	}
	if h.restartAt == 0 {
		if now-h.startedAt >= exitBackoffReset {
			h.exitBackoff = 0
		}
		h.restartAt = now + h.exitBackoff
		h.exitBackoff = min(max(2*h.exitBackoff, h.service.config.Backoff), h.service.config.MaxBackoff)
	}
	if now < h.restartAt {
		return nil
	}
	return h.restartServer(false)
}

func (h *host) probeServer(now Duration) {
	select {
	case isSuccess := <-h.probeResult:
		h.probeResult = nil
		h.recordProbe(now, isSuccess && !h.service.system.hasFault(FaultFalseHealth, h))
	default:
	}
	if h.probeResult != nil || now < h.nextProbeAt {
		return
	}
	result := make(chan bool, 1)
	h.probeResult, h.nextProbeAt = result, max(now, h.nextProbeAt+h.service.config.ProbePeriod)
	timeout := h.service.system.Speed.ToReal(h.service.config.ProbeTimeout)
	go func() { result <- h.client.SendRequest("/health", timeout) }()
}

func (h *host) recordProbe(now Duration, isSuccess bool) {
	if isSuccess {
		h.failedProbeCount, h.hasPassedProbe, h.isReady = 0, true, true
		h.repairs.expire(now)
		return
	}
	if h.failedProbeCount == 0 {
		h.failingSince = now
	}
	h.failedProbeCount++
	h.repairs.lastFailureAt = now
	h.isReady = h.isReady && h.failedProbeCount < unreadyProbeCount
}

func (h *host) sampleCPU(now Duration) error {
	if !h.hasPassedProbe || h.isLost {
		h.cpuSamples = nil
		return nil
	}
	usage, err := appserver.ReadCPUUsage(h.directory)
	h.cpuSamples = append(h.cpuSamples, cpuSample{now, usage})
	for len(h.cpuSamples) > 1 && now-h.cpuSamples[1].at >= cpuWindow {
		h.cpuSamples = h.cpuSamples[1:]
	}
	return err
}

// measureUtilization returns the mean over cpuWindow. It reports false until the host has served for that long.
func (h *host) measureUtilization() (float64, bool) {
	if len(h.cpuSamples) == 0 {
		return 0, false
	}
	first, last := h.cpuSamples[0], h.cpuSamples[len(h.cpuSamples)-1]
	if span := last.at - first.at; span < cpuWindow && (h.startedAt > 0 || span < initialCPUWindow) {
		return 0, false
	}
	coreCount := appserver.CountCores(h.service.BurnsCPU, h.service.config.Concurrency)
	return min(1, float64(last.usage-first.usage)/float64(h.service.system.Speed.ToReal(last.at-first.at))/float64(coreCount)), true
}
