package testbed

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/kobaltline/twin/test/testbed/appserver"
)

const rolloutPollInterval = 10 * second

// cluster is a `twin up` process.
type cluster struct {
	*process
	directory string
	relays    []string
}

// StartCluster starts twin's servers, a worker and relays, with policy and a snapshot of fleetDirectory.
// From the next Run on, every host has an agent. Close stops them all.
func (s *System) StartCluster(ctx context.Context, fleetDirectory string, policy any) error {
	directory := filepath.Join(s.Directory, "cluster")
	command := exec.Command(s.TwinExecutable, "up", "--data-dir", directory, "--servers=1", "--workers=1", "--worker-cores=2", "--relays=2")
	started, err := startProcess(command, directory+".log")
	if err != nil {
		return err
	}
	s.cluster = &cluster{process: started, directory: directory}
	var description struct {
		Processes []struct{ Role, Address string }
	}
	err = waitUntil(ctx, "twin's cluster is up", func() bool {
		return appserver.ReadJSON(filepath.Join(directory, "cluster.json"), &description) == nil
	})
	policyPath := filepath.Join(s.Directory, "policy.yaml")
	if err := errors.Join(err, WriteJSON(policyPath, policy)); err != nil {
		return err
	}
	for _, node := range description.Processes {
		if node.Role == "relay" {
			s.cluster.relays = append(s.cluster.relays, node.Address)
		}
	}
	return errors.Join(s.CallTwin(ctx, new(any), "policy", "apply", policyPath), s.CallTwin(ctx, new(any), "snapshot", "create", fleetDirectory))
}

// CallTwin runs a command of twin on the cluster, and decodes its JSON output into result.
func (s *System) CallTwin(ctx context.Context, result any, arguments ...string) error {
	command := exec.CommandContext(ctx, s.TwinExecutable, append(arguments, "--json")...)
	command.Env = append(os.Environ(), "TWIN_CONFIG="+filepath.Join(s.cluster.directory, "client.yaml"))
	output, err := RunCommand(command)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, result)
}

// GetSignals returns the signals of a policy, on the Prometheus that Record started.
func (s *System) GetSignals() map[string]string {
	const requests = "sum by (instance) (rate(request_seconds_count[5s]))"
	return map[string]string{
		"prometheus": s.monitoring.url, "requests_per_second": requests,
		"error_rate": "sum by (instance) (rate(request_seconds_count{result='error'}[5s])) / " + requests,
	}
}

// Rollout is the state of a live push, as `twin rollout show` reports it.
type Rollout struct {
	ID         string `json:"id"`
	Status     string `json:"status"`
	Reason     string `json:"reason"`
	WaitingFor string `json:"waiting_for"`
	EndedAt    string `json:"ended_at"`
}

// PushChange rehearses a change and pushes it through the agents. It runs the fleet until the rollout
// ends or timeout has passed.
func (s *System) PushChange(ctx context.Context, change any, timeout Duration) (rollout Rollout, err error) {
	changePath := filepath.Join(s.Directory, "change.yaml")
	if err := WriteJSON(changePath, change); err != nil {
		return rollout, err
	}
	var rehearsal struct{ ID string }
	err = s.runDuring(ctx, func() error { return s.CallTwin(ctx, &rehearsal, "rehearse", changePath) })
	if err != nil {
		return rollout, err
	}
	err = s.runDuring(ctx, func() error { return s.CallTwin(ctx, &rollout, "rollout", "start", rehearsal.ID) })
	for deadline := s.now + timeout; err == nil && rollout.EndedAt == "" && s.now < deadline; {
		rollout = Rollout{ID: rollout.ID}
		err = s.runDuring(ctx, func() error { return s.CallTwin(ctx, &rollout, "rollout", "show", rollout.ID) })
	}
	return rollout, err
}

// runDuring runs the fleet, in steps of rolloutPollInterval, until call has returned.
func (s *System) runDuring(ctx context.Context, call func() error) error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	for {
		if _, err := s.Run(ctx, rolloutPollInterval); err != nil || len(result) > 0 {
			return errors.Join(err, <-result)
		}
	}
}

// CountVersionHosts returns how many hosts have ever started a server with version, and how many did so last.
func (s *System) CountVersionHosts(version string) (everCount, currentCount int) {
	for _, service := range s.services {
		everCount += len(service.selectHosts(func(h *host) bool { return h.hasRunVersion[version] }))
		currentCount += len(service.selectHosts(func(h *host) bool { return h.version == version }))
	}
	return everCount, currentCount
}
