package rollouts

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/cluster/access"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/migration"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

// DescribeConfig returns the committed config of service, or of all if that is empty, with overrides and differing hosts.
func (s *Service) DescribeConfig(ctx context.Context, service string) (api.Config, error) {
	pinned, _, err := s.catalog.ReadCurrentFleet(ctx)
	if err != nil {
		return api.Config{}, err
	}
	inferred, err := s.catalog.GetInferred(ctx, pinned.Snapshot)
	if err != nil {
		return api.Config{}, err
	}
	config, err := mix.DescribeConfig(&pinned.Fleet, inferred, service)
	if err != nil {
		return config, err
	}
	err = s.ReadDocuments(ctx, func(reader *document.Reader) error {
		if !reader.View.HasPushRecords() {
			state, err := migration.ReadState(reader.View, reader.Recording)
			if reader.Mirror = (&records.Mirror{State: state}); err != nil {
				return err
			}
		}
		for _, service := range slices.Sorted(maps.Keys(config.Services)) {
			reader.MarkFoundValues(service, config.Services[service])
			config.Overrides = append(config.Overrides, reader.ListOverrides(service, config.Services[service])...)
			reader.CompareHosts(service, &config.HostDifferences)
			config.Services[service] = reader.RedactKeys(config.Services[service])
		}
		return nil
	})
	return config, err
}

// WaitForFleet precedes a decision that counts the votes or the drift of the hosts of services. It waits only just after the server's start.
func (s *Service) WaitForFleet(ctx context.Context, services ...string) error {
	_ = s.catalog.WaitForRecording(ctx) // Without it, the wait ends once all hosts have connected or have timed out.
	return s.push.WaitForPresences(ctx, 2*rollout.ReconnectTimeout, services...)
}

// AdoptConfig keeps the drift of a service's hosts. It is idempotent by requestID.
func (s *Service) AdoptConfig(ctx context.Context, requestID string, request api.AdoptionRequest) (api.Adoption, error) {
	pinned, _, err := s.catalog.ReadCurrentFleet(ctx)
	if err != nil {
		return api.Adoption{}, err
	}
	if services := pinned.ServiceNames(); !slices.Contains(services, request.Service) {
		return api.Adoption{}, spec.Errorf("", 0, "service %.80q does not exist%s", request.Service, spec.SuggestName(request.Service, services))
	}
	adoption := api.Adoption{Service: request.Service, Keys: []string{}}
	if err := s.WaitForFleet(ctx, request.Service); err != nil {
		return adoption, err
	}
	err = s.CommitDecision(ctx, requestID, func(view *ledger.View, mirror *records.Mirror, decision *plan.Decision) error {
		if keys, isRetry, err := view.FindAdoption(requestID); isRetry {
			records.AttachAdoption(decision, requestID, keys)
			return err
		}
		adopted, err := decision.AdoptDrift(request.Service, access.GetToken(ctx).Name)
		// An empty adoption is stored too, so that its retry adopts no later drift.
		records.AttachAdoption(decision, requestID, adopted.ListNames())
		return cmp.Or(err, checkAdoption(&pinned.Fleet, mirror.State, request.Service, adopted))
	})
	if err != nil {
		return adoption, err
	}
	err = s.ledger.ReadLocal(func(view *ledger.View) error {
		keys, err := records.ReadAdoption(view, requestID)
		adoption.Keys = append(adoption.Keys, keys...)
		return err
	})
	return adoption, err
}

// checkAdoption refuses a drifted value of adopted that the model rejects, because every later rehearsal would fail on it.
func checkAdoption(fleet *snapshot.Fleet, state *plan.State, service string, adopted revision.Paths) error {
	edits := map[string]spec.Edit{}
	for _, difference := range state.ListDrift(service) {
		key := string(difference.Path)
		if adopted.Has(difference.Path) && difference.From != "" && (difference.Host == "" || state.IsInFleet(difference.Host)) && !state.IsSecret(service, difference.Path) {
			edits[difference.Host] = edits[difference.Host].Override(spec.Edit{Set: spec.Settings{key: difference.From.Decode()}})
		}
	}
	for _, host := range slices.Sorted(maps.Keys(edits)) {
		if _, err := mix.ResolveValues(fleet, nil, service, "", edits[host]); err != nil {
			return api.Errorf(api.CodeGateRefused, "a host holds an invalid value: %v", err)
		}
	}
	return nil
}

// ReleaseConfig applies plan.Decision.ReleasePath. It is idempotent by requestID.
func (s *Service) ReleaseConfig(ctx context.Context, requestID string, request api.Release) (api.Release, error) {
	if request.Service == "" || request.Key == "" {
		return request, api.Errorf(api.CodeInvalidInput, "the request needs a service and a key")
	}
	if err := s.WaitForFleet(ctx, request.Service); err != nil {
		return request, err
	}
	return request, s.CommitDecision(ctx, requestID, func(_ *ledger.View, _ *records.Mirror, decision *plan.Decision) error {
		return decision.ReleasePath(request.Service, revision.ParsePath(request.Key), access.GetToken(ctx).Name)
	})
}
