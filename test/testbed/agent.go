package testbed

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/kobaltline/twin/test/testbed/appserver"
)

const (
	// The agent's reload command creates restartFileName, and waits until the supervisor has removed it.
	restartFileName = "restart-requested"
	// hangDelay lets the agent confirm its apply before appserver.VersionHang freezes the machine.
	hangDelay = 15 * second
)

// superviseAgent keeps twin's agent running, and restarts the server when the agent asks for it.
func (h *host) superviseAgent(now Duration) (err error) {
	if h.service.system.cluster == nil || h.isLost {
		return nil
	}
	if !h.agent.isRunning() {
		h.agent, err = startProcess(h.newAgentCommand(), h.directory+".agent.log")
		return err
	}
	restartPath := filepath.Join(h.directory, restartFileName)
	if _, err := os.Stat(restartPath); err == nil {
		if err := h.restartServer(false); err != nil {
			return err
		}
		return os.Remove(restartPath)
	}
	if h.version == appserver.VersionHang && now >= h.startedAt+hangDelay {
		h.agent.sendSignal(syscall.SIGSTOP)
	}
	return nil
}

func (h *host) newAgentCommand() *exec.Cmd {
	system, config := h.service.system, &h.service.config
	const healthInterval = 5 * second
	command := exec.Command(system.TwinExecutable, "agent", "--host", h.name, "--service", h.service.Name,
		"--relays", strings.Join(system.cluster.relays, ","), "--credentials", filepath.Join(system.cluster.directory, "credentials", "agent"),
		"--data-dir", "agent", "--cgroup", ".", "--config-file", appserver.ConfigFileName,
		"--reload-command", fmt.Sprintf("touch %s; while [ -e %[1]s ]; do sleep 0.1; done", restartFileName),
		"--health-command", "curl -fs -m 2 --unix-socket "+appserver.SocketFileName+" http://localhost/health",
		"--health-interval", system.Speed.ToReal(healthInterval).String(), "--health-attempts", fmt.Sprint(2*int(config.StartupTime/healthInterval)))
	command.Dir = h.directory
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	return command
}
