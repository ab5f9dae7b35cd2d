package server

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/document"
	"github.com/kobaltline/twin/internal/push/migration"
	"github.com/kobaltline/twin/internal/push/mix"
	"github.com/kobaltline/twin/internal/push/plan"
	"github.com/kobaltline/twin/internal/push/records"
	"github.com/kobaltline/twin/internal/push/revision"
	"github.com/kobaltline/twin/internal/push/rollout"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	maxNamedHostCount = 100
	// differenceReuseFactor is how many times its own duration a comparison of all hosts stays valid.
	differenceReuseFactor = 20
)

// differenceCache bounds the share of a core that status requests spend on comparing hosts.
type differenceCache struct {
	mutex       sync.Mutex
	differences api.HostDifferences
	expiresAt   time.Time
}

func (l *leaderState) getConfig(r *http.Request) (api.Config, error) {
	ctx := r.Context()
	pinned, _, err := l.readCurrentFleet(ctx)
	if err != nil {
		return api.Config{}, err
	}
	inferred, err := l.topologies.getInferred(ctx, pinned.Snapshot)
	if err != nil {
		return api.Config{}, err
	}
	config, err := mix.DescribeConfig(&pinned.Fleet, inferred, r.URL.Query().Get("service"))
	if err != nil {
		return config, err
	}
	err = l.readDocuments(ctx, func(reader *document.Reader) error {
		if !reader.View.HasPushRecords() {
			state, err := migration.ReadState(reader.View, reader.Recording)
			if reader.Mirror = (&records.Mirror{State: state}); err != nil {
				return err
			}
		}
		for _, service := range slices.Sorted(maps.Keys(config.Services)) {
			config.Overrides = append(config.Overrides, reader.ListOverrides(service, config.Services[service])...)
			reader.CompareHosts(service, &config.HostDifferences)
		}
		return nil
	})
	return config, err
}

func (l *leaderState) exportConfig(r *http.Request) (spec.FleetConfig, error) {
	pinned, _, err := l.readCurrentFleet(r.Context())
	if err != nil {
		return spec.FleetConfig{}, err
	}
	return mix.ExportConfig(&pinned.Fleet), nil
}

// readCurrentFleet returns the result of pinCommitted after a linearizable read, and its recording.
func (s *Server) readCurrentFleet(ctx context.Context) (pinnedConfig, *rollout.Recording, error) {
	if err := s.callLedger(ctx, s.ledger.RequireCommittedConfig); err != nil {
		return pinnedConfig{}, nil, err
	}
	pinned, err := s.pinCommitted(ctx)
	if err != nil {
		return pinned, nil, err
	}
	recording, err := s.loadRecording(ctx, pinned.recordingID)
	return pinned, recording, err
}

func (l *leaderState) adoptConfig(r *http.Request) (api.Adoption, error) {
	request, decodeError := decodeBody[api.AdoptionRequest](r)
	pinned, _, err := l.readCurrentFleet(r.Context())
	if err = cmp.Or(decodeError, err); err != nil {
		return api.Adoption{}, err
	}
	if services := pinned.ServiceNames(); !slices.Contains(services, request.Service) {
		return api.Adoption{}, spec.Errorf("", 0, "service %.80q does not exist%s", request.Service, spec.SuggestName(request.Service, services))
	}
	adoption, requestID := api.Adoption{Service: request.Service, Keys: []string{}}, getRequestID(r)
	err = l.commitDecision(r.Context(), requestID, func(view *ledger.View, mirror *records.Mirror, decision *plan.Decision) error {
		if keys, isRetry, err := view.FindAdoption(requestID); isRetry {
			records.AttachAdoption(decision, requestID, keys)
			return err
		}
		adopted, err := decision.AdoptDrift(request.Service, getCaller(r).Name)
		// An empty adoption is stored too, so that its retry adopts no later drift.
		records.AttachAdoption(decision, requestID, adopted.ListNames())
		return cmp.Or(err, checkAdoption(&pinned.Fleet, mirror.State, request.Service, adopted))
	})
	if err != nil {
		return adoption, err
	}
	err = l.ledger.ReadLocal(func(view *ledger.View) error {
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
		if adopted.Has(difference.Path) && difference.From != "" && !state.IsSecret(service, difference.Path) {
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

func (s *Server) releaseConfig(r *http.Request) (api.Release, error) {
	request, err := decodeBody[api.Release](r)
	if err != nil {
		return request, err
	}
	if request.Service == "" || request.Key == "" {
		return request, api.Errorf(api.CodeInvalidInput, "the request needs a service and a key")
	}
	return request, s.commitDecision(r.Context(), getRequestID(r), func(_ *ledger.View, _ *records.Mirror, decision *plan.Decision) error {
		return decision.ReleasePath(request.Service, revision.ParsePath(request.Key), getCaller(r).Name)
	})
}

// compareAllHosts returns the differences in the local replica, or none while that is recovering.
func (s *Server) compareAllHosts() api.HostDifferences {
	cache := &s.differences
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	start := time.Now()
	if start.Before(cache.expiresAt) {
		return cache.differences
	}
	cache.differences = api.HostDifferences{}
	_ = s.push.ReadLocal(func(view *ledger.View, mirror *records.Mirror) error {
		reader := s.newDocumentReader(view, mirror)
		for _, service := range mirror.State.ListServiceNames() {
			if service != "" && service != plan.SpareService {
				reader.CompareHosts(service, &cache.differences)
			}
		}
		return nil
	})
	cache.expiresAt = start.Add(differenceReuseFactor * time.Since(start))
	return cache.differences
}
