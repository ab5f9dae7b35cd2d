package workload

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/faults/history"
)

// UnhealthyRule is for `twin agent --unhealthy`. It makes some of the rollouts roll back by themselves.
const UnhealthyRule = unhealthyKey + "=" + unhealthyValue

// HealthCommand is UnhealthyRule for a real agent.
const HealthCommand = `! grep -q '"` + unhealthyKey + `": *` + unhealthyValue + `' "$TWIN_HOST_CONFIG"`

// RealAgentServices are the targets of one rollout client, and some of those of another.
var RealAgentServices = []string{"catalog", "order-gateway", "session-sync", "geo-index"}

const (
	unhealthyKey, unhealthyValue = "worker_threads", "15"
	// longHaltDuration lets the checker demand that every reachable host has recorded the halt.
	longHaltDuration = 6 * time.Second
	// catchUpTimeout exceeds the time that the checker gives a reachable host to catch up.
	catchUpTimeout = 40 * time.Second
	bakeDuration   = 100 * spec.Millisecond
)

var (
	// rolloutServices has the disjoint targets of each rollout client. Together their stages would
	// exceed the policy's max_active_hosts.
	rolloutServices = [][]string{{"auth-store", "fraud-ranker"}, {"catalog", "billing-worker"}, {"order-gateway", "session-sync", "geo-index"}}
	rolloutStages   = []spec.Stage{
		{Budget: spec.Budget{Hosts: 1}, Bake: bakeDuration},
		{Budget: spec.Budget{Fraction: spec.One / 10}, Bake: bakeDuration},
		{Budget: spec.Budget{Fraction: spec.One * 3 / 10}, Bake: bakeDuration},
	}
)

func (s *session) drawRolloutRequest(services ...string) api.RehearsalRequest {
	request := s.drawRequest(len(requiredScenarios), api.RunOptions{})
	// The profiles differ in a few of their services.
	existing := s.latestSnapshot.Load().ServiceNames()
	services = slices.DeleteFunc(slices.Clone(services), func(name string) bool { return !slices.Contains(existing, name) })
	request.Change = s.newHarmlessChange(spec.ServiceSet{Names: services})
	// The default snapshot has the committed config. On the bare recording, the gate would refuse every start
	// after the first complete rollout.
	request.Change.Rollout, request.Snapshot = rolloutStages, ""
	return request
}

// startRollout returns an empty ID if the start is refused.
func (s *session) startRollout(ctx context.Context, request api.RolloutRequest) (id string, err error) {
	started, err := call[api.Rollout](ctx, s, http.MethodPost, "/v1/rollouts", request)
	if api.HasCode(err, api.CodeGateRefused) || api.HasCode(err, api.CodeOverloaded) {
		return "", nil
	}
	return started.ID, err
}

// startWithApproval sends three starts for one approval. Only the second may succeed.
func (s *session) startWithApproval(ctx context.Context, request api.RolloutRequest) (id string, err error) {
	id, err = s.startRollout(ctx, request)
	if id != "" || err != nil {
		return id, err
	}
	_, err = call[any](ctx, s, http.MethodPost, "/v1/rehearsals/"+request.Rehearsal+"/approve", api.ApprovalRequest{Reason: s.newName()})
	if err != nil && !api.HasCode(err, api.CodeGateRefused) {
		return "", err
	}
	id, err = s.startRollout(ctx, request)
	if id == "" {
		return "", err
	}
	// With Supersede, the first rollout's lock on its keys is no reason for a refusal.
	request.Supersede = true
	repeatedID, err := s.startRollout(ctx, request)
	return cmp.Or(repeatedID, id), err
}

// pushChange rehearses and pushes a change, and intervenes at random until the rollout ends.
func (s *session) pushChange(ctx context.Context) error {
	isUndisturbed := s.options.WaitsForCatchUp && s.random.IntN(2) == 0
	if isUndisturbed {
		if err := s.waitForCatchUp(ctx, rolloutServices[s.index]...); err != nil {
			return err
		}
	}
	request := s.drawRolloutRequest(rolloutServices[s.index]...)
	if s.options.HasAgeingLoad {
		s.addAgedKeys(request.Change)
	}
	if s.random.IntN(6) == 0 {
		request.Change.Edits[0].Set[unhealthyKey] = unhealthyValue
	}
	start := s.startRollout
	if s.random.IntN(3) == 0 {
		request.Change.Accept = []spec.Acceptance{{Service: rolloutServices[s.index][0], Check: "failed_requests", UpTo: spec.One / 100}}
		start = s.startWithApproval
	}
	rehearsed, err := s.runRehearsal(ctx, request)
	if err != nil {
		return err
	}
	id, err := start(ctx, api.RolloutRequest{Rehearsal: rehearsed.ID})
	if id == "" || err != nil {
		return err
	}
	if err := s.superviseRollout(ctx, id, !isUndisturbed); err != nil || !s.options.SendsLateRequests {
		return err
	}
	return s.revertCompletedRollout(ctx, id)
}

// superviseRollout returns once the rollout has ended. It stops intervening when the workload stops.
func (s *session) superviseRollout(ctx context.Context, id string, mayIntervene bool) error {
	for {
		current, err := call[api.Rollout](ctx, s, http.MethodGet, "/v1/rollouts/"+id+"?hosts=true", nil)
		if err != nil || current.Status.IsFinal() {
			return err
		}
		s.sleepUpTo(ctx, time.Second)
		if !mayIntervene || s.isStopping.Load() || current.Status == api.RolloutHalted || s.random.IntN(4) > 0 {
			continue
		}
		if err := s.haltAndRelease(ctx, id); err != nil {
			return err
		}
	}
}

// haltAndRelease halts a rollout, and then resumes, reverts or aborts it.
func (s *session) haltAndRelease(ctx context.Context, id string) (err error) {
	halts, path := s.holdHalt(ctx, api.HaltRequest{Rollout: id}, s.drawHaltDuration()), "/v1/rollouts/"+id
	if err := s.repeatInterventions(ctx); err != nil {
		s.reportError(ctx, err)
	}
	switch s.random.IntN(10) {
	case 0:
		err = s.sendIntervention(ctx, path+"/abort", nil)
	case 1, 2:
		err = s.sendIntervention(ctx, path+"/revert", halts)
	case 3, 4: // The second halt can overtake the resume on its way to the agents.
		s.sendUntilDefinite(ctx, s.newRequest(http.MethodPost, path+"/resume", halts))
		_, err = call[any](ctx, s, http.MethodPost, path+"/resume", s.holdHalt(ctx, api.HaltRequest{Rollout: id}, s.drawHaltDuration()))
	default:
		err = s.sendIntervention(ctx, path+"/resume", halts)
	}
	if api.HasCode(err, api.CodeConflict) {
		return nil // The rollout ended before the halt.
	}
	return err
}

func (s *session) haltFleetOccasionally(ctx context.Context) error {
	if s.sleepUpTo(ctx, 2*time.Second); s.random.IntN(12) > 0 {
		return nil
	}
	return s.haltFleet(ctx, s.drawHaltDuration())
}

// HaltFleet halts all rollouts, and resumes them after longHaltDuration.
func (w *Workload) HaltFleet(ctx context.Context) error {
	return w.newProbeSession().haltFleet(ctx, longHaltDuration)
}

func (s *session) haltFleet(ctx context.Context, duration time.Duration) error {
	_, err := call[any](ctx, s, http.MethodPost, "/v1/rollouts/resume", s.holdHalt(ctx, api.HaltRequest{All: true}, duration))
	return err
}

func (s *session) drawHaltDuration() time.Duration {
	return time.Duration(s.random.IntN(2))*longHaltDuration + time.Duration(s.random.IntN(200))*time.Millisecond
}

// holdHalt commits a halt, with the CLI or through a single server, and waits for duration.
// It returns the request that clears the halt.
func (s *session) holdHalt(ctx context.Context, halt api.HaltRequest, duration time.Duration) api.ResumeRequest {
	halt.ID = s.newName()
	r, scope := s.newRequest(http.MethodPost, "/v1/halts", halt), halt.Rollout
	if halt.All {
		scope = "--all"
	}
	if s.random.IntN(2) == 0 || !s.runCommand(ctx, r, "halt", scope, "--id", halt.ID).IsSuccess() {
		s.serverIndex = s.random.IntN(len(s.config.Servers))
		if _, err := decodeReply[api.Halt](s.sendUntilDefinite(ctx, r)); err != nil {
			s.reportError(ctx, err)
		}
	}
	sleep(ctx, duration)
	return api.ResumeRequest{Halts: []string{halt.ID}}
}

// probeGate tries to push a failed, partial, stale, timed-out or unfinished rehearsal.
func (s *session) probeGate(ctx context.Context) error {
	s.sleepUpTo(ctx, 2*time.Second)
	request, rehearse := s.drawRolloutRequest("review-api"), s.runRehearsal
	switch s.random.IntN(5) {
	case 0:
		request.Change = s.newHarmfulChange()
	case 1:
		request.ScenarioNames = request.ScenarioNames[1:]
	case 2:
		options := GetFleetOptions(s.options.Profile)
		options.End = staleEndTime
		stale, err := s.storeSnapshot(ctx, history.Snapshot{Options: options})
		if err != nil {
			return err
		}
		request.Snapshot = stale.ID
	case 3:
		request.Speed, request.TimeoutSeconds = pacedSpeed, 0.1
	default:
		request.Speed, rehearse = 4*pacedSpeed, s.submitRehearsal
	}
	rehearsed, err := rehearse(ctx, request)
	if err == nil {
		_, err = s.startRollout(ctx, api.RolloutRequest{Rehearsal: rehearsed.ID})
	}
	return err
}

// readAllRollouts waits for the end of every rollout and of catching up, and then reads the rollouts and
// the snapshots that the gate has derived.
func (s *session) readAllRollouts(ctx context.Context) error {
	list, err := call[api.RolloutList](ctx, s, http.MethodGet, "/v1/rollouts?limit=10000", nil)
	if err != nil {
		return err
	}
	for _, listed := range list.Rollouts {
		s.resetWatchdog()
		if err := s.superviseRollout(ctx, listed.ID, false); err != nil {
			return err
		}
	}
	s.watchdog.Reset(catchUpTimeout + s.options.ProgressTimeout)
	if err := s.waitForCatchUp(ctx); err != nil {
		return err
	}
	for _, listed := range list.Rollouts {
		s.resetWatchdog()
		for _, path := range []string{"/v1/rollouts/" + listed.ID + "?hosts=true", "/v1/history?rollout=" + listed.ID} {
			if _, err := call[any](ctx, s, http.MethodGet, path, nil); err != nil {
				return err
			}
		}
	}
	return s.readDerivedSnapshots(ctx)
}

// waitForCatchUp waits for the hosts of services, or for all hosts. It leaves those that stay behind to the
// checker, because an abort during a revert causes some.
func (s *session) waitForCatchUp(ctx context.Context, services ...string) error {
	isAwaited := func(host api.HostDifference) bool {
		return len(services) == 0 || slices.Contains(services, host.Service)
	}
	for deadline := time.Now().Add(catchUpTimeout); time.Now().Before(deadline); sleep(ctx, time.Second) {
		status, err := call[api.Status](ctx, s, http.MethodGet, "/v1/status", nil)
		if err != nil || status.Error == nil && !slices.ContainsFunc(status.Behind, isAwaited) {
			return err
		}
	}
	return nil
}

// readDerivedSnapshots records the mix of each derived snapshot, and adds its own chunks to those that
// readAllServers downloads.
func (s *session) readDerivedSnapshots(ctx context.Context) error {
	snapshots, listError := call[api.SnapshotList](ctx, s, http.MethodGet, "/v1/snapshots?derived=true", nil)
	cluster, err := client.New(s.config)
	if err = cmp.Or(listError, err); err != nil {
		return err
	}
	defer cluster.Close()
	for _, stored := range snapshots.Snapshots {
		if stored.BaseID == "" {
			continue
		}
		s.resetWatchdog()
		derived, err := snapshot.OpenTopology(ctx, stored.ID, cluster.FetchChunk)
		if err != nil {
			return err
		}
		s.recorder.Append(history.History{Snapshots: []history.Snapshot{{ID: stored.ID, BaseID: stored.BaseID, Mix: derived.Mix}}})
		s.storedSnapshots.Store(stored.ID, slices.Concat([]string{stored.ID}, derived.Manifest.Mix.PushChunks, derived.Manifest.Mix.StageChunks))
	}
	return nil
}
