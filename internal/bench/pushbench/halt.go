package pushbench

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
)

const (
	// confirmationTimeout ends a trial in which some host never confirms. The report counts it as a miss.
	confirmationTimeout = 15 * time.Second
	commitTimeout       = 2 * time.Minute
	// settleDelay lets a resume reach the hosts before the next trial.
	settleDelay = 250 * time.Millisecond
)

// HaltSender runs `twin halt --all` as a new process, as an operator would. Each halt's ID
// holds a label and the time before that process started, so the agents' records alone
// suffice for a report.
type HaltSender struct {
	Client *client.Client
	// ConfigPath is the client.yaml of the command.
	ConfigPath string
	// HostCount is the number of hosts whose confirmation ends a trial.
	HostCount int
}

// RunTrial halts, waits for the hosts, calls repair unless it is nil, waits for the commit, and resumes.
func (s HaltSender) RunTrial(ctx context.Context, label string, repair func() error) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	id := fmt.Sprintf("%s%s%d", label, timeSeparator, time.Now().UnixNano())
	command := exec.CommandContext(ctx, executable, "halt", "--all", "--id", id)
	command.Env = append(os.Environ(), client.ConfigVariable+"="+s.ConfigPath)
	if err := command.Start(); err != nil {
		return err
	}
	defer func() {
		// Without a majority the command may still be retrying.
		_ = command.Process.Kill()
		_ = command.Wait()
	}()
	// The wait costs the servers time, so it begins when most trials are over.
	time.Sleep(settleDelay)
	_ = s.waitForHalt(ctx, id, confirmationTimeout, func(progress api.HaltProgress) bool { return progress.ConfirmedCount >= s.HostCount })
	if repair != nil {
		if err := repair(); err != nil {
			return err
		}
	}
	if err := s.waitForHalt(ctx, id, commitTimeout, func(progress api.HaltProgress) bool { return progress.Committed }); err != nil {
		return err
	}
	_, err = client.Call[api.HaltList](ctx, s.Client, http.MethodPost, "/v1/rollouts/resume", api.ResumeRequest{Halts: []string{id}})
	time.Sleep(settleDelay)
	return err
}

func (s HaltSender) waitForHalt(ctx context.Context, id string, timeout time.Duration, isDone func(api.HaltProgress) bool) error {
	return waitUntil(ctx, timeout, "halt "+id+" takes effect", func(ctx context.Context) bool {
		return slices.ContainsFunc(s.Client.ListServers(), func(address string) bool {
			progress, err := client.CallServer[api.HaltProgress](ctx, s.Client, address, http.MethodGet, "/v1/halts/"+id+"?limit=0", nil)
			return err == nil && isDone(progress)
		})
	})
}
