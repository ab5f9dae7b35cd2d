package workload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
)

const (
	maxLedgerDelay = 200 * time.Millisecond
	// readTimeout outlasts a pause, so that a server answers old requests when it continues.
	readTimeout     = 5 * time.Second
	ownedTokenCount = 3
	// For extraScenarioSeconds of every policyPeriodSeconds, the policy also requires extraScenario,
	// which no client rehearses.
	extraScenario        = "zone-loss-2"
	extraScenarioSeconds = 2
	policyPeriodSeconds  = 15
)

var (
	requiredScenarios = []string{"no-fault", "rollback", "zone-loss-1", "bad-value-1", "restart-storm"}
	ledgerReadPaths   = []string{"/v1/policy", "/v1/tokens", "/v1/snapshots"}
)

func (s *session) requireNewCluster(ctx context.Context) error {
	list, err := call[api.SnapshotList](ctx, s, http.MethodGet, "/v1/snapshots", nil)
	if len(list.Snapshots) > 0 {
		return errors.New("the cluster already has snapshots; the workload replaces the policy, so it runs only on a new cluster")
	}
	return err
}

// updatePolicy ends with a write that lacks extraScenario, so that the last policy lets rollouts finish.
func (s *session) updatePolicy(ctx context.Context) error {
	for time.Now().Unix()%policyPeriodSeconds < extraScenarioSeconds {
		if err := s.writePolicy(ctx, append(slices.Clone(requiredScenarios), extraScenario)); err != nil {
			return err
		}
	}
	return s.writePolicy(ctx, requiredScenarios)
}

// writePolicy uses the policy as a register: each write has a unique max_snapshot_age.
func (s *session) writePolicy(ctx context.Context, names []string) error {
	s.sleepUpTo(ctx, 2*maxLedgerDelay)
	scenarios, err := spec.SelectScenarios(scenario.ListBuiltIn(), names)
	if err != nil {
		return err
	}
	_, err = call[any](ctx, s, http.MethodPut, "/v1/policy", spec.Policy{
		MaxStageHosts: 8, MaxServicePercent: 25 * spec.One, MaxActiveHosts: 12,
		MaxSnapshotAge: spec.Hour + spec.Duration(s.sequence.Add(1)), Scenarios: scenarios,
	})
	return err
}

// rotateToken creates a token, and revokes the session's oldest one.
func (s *session) rotateToken(ctx context.Context) error {
	s.sleepUpTo(ctx, 2*maxLedgerDelay)
	name := s.newName()
	if _, err := call[any](ctx, s, http.MethodPost, "/v1/tokens", api.TokenRequest{Name: name, Role: api.RoleViewer}); err != nil {
		return err
	}
	if s.ownedIDs = append(s.ownedIDs, name); len(s.ownedIDs) <= ownedTokenCount {
		return nil
	}
	_, err := call[any](ctx, s, http.MethodDelete, "/v1/tokens/"+s.ownedIDs[0], nil)
	s.ownedIDs = s.ownedIDs[1:]
	return err
}

// readOwnServer never fails over, so it keeps reading from a server that is cut off or recovering.
func (s *session) readOwnServer(ctx context.Context) error {
	s.serverIndex = s.index
	for _, path := range ledgerReadPaths {
		s.sleepUpTo(ctx, maxLedgerDelay)
		s.sendOnce(ctx, s.newRequest(http.MethodGet, path, nil), readTimeout)
	}
	list, _ := decodeReply[api.RehearsalList](s.sendOnce(ctx, s.newRequest(http.MethodGet, "/v1/rehearsals?limit=20", nil), readTimeout))
	if count := len(list.Rehearsals); count > 0 {
		s.sendOnce(ctx, s.newRequest(http.MethodGet, "/v1/rehearsals/"+list.Rehearsals[s.random.IntN(count)].ID, nil), readTimeout)
	}
	return nil
}

// readAllServers requires every server to answer for the ledger and for every stored chunk.
func (s *session) readAllServers(ctx context.Context) error {
	paths := append([]string{"/v1/status"}, ledgerReadPaths...)
	for _, digests := range s.storedSnapshots.Range {
		for _, digest := range digests.([]string) {
			paths = append(paths, "/v1/chunks/"+digest)
		}
	}
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		s.resetWatchdog()
		for s.serverIndex = range s.config.Servers {
			if err := s.readWithoutFailover(ctx, path); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *session) readWithoutFailover(ctx context.Context, path string) error {
	for ; ; s.sleepUpTo(ctx, maxRetryDelay) {
		exchange := s.sendOnce(ctx, s.newRequest(http.MethodGet, path, nil), maxAttemptTimeout)
		if exchange.IsSuccess() {
			return nil
		}
		if exchange.IsDefinite() || ctx.Err() != nil {
			return fmt.Errorf("%v", exchange)
		}
	}
}
