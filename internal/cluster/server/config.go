package server

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/fleet/spec"
	"github.com/kobaltline/twin/internal/push/mix"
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
	pinned, recording, err := l.readCurrentFleet(ctx)
	if err != nil {
		return api.Config{}, err
	}
	inferred, err := l.topologies.getInferred(ctx, pinned.Snapshot)
	if err != nil {
		return api.Config{}, err
	}
	document, err := mix.DescribeConfig(&pinned.Fleet, inferred, r.URL.Query().Get("service"))
	if err != nil {
		return document, err
	}
	err = l.readLedger(ctx, func(view *ledger.View) error {
		directory := l.newHostDirectory(view, recording)
		for _, service := range slices.Sorted(maps.Keys(document.Services)) {
			document.Overrides = append(document.Overrides, mix.ListOverrides(&pinned.Fleet, service, view.GetServiceConfig(service))...)
			directory.compareHosts(service, &document.HostDifferences)
		}
		return nil
	})
	return document, err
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
	pinned, recording, err := l.readCurrentFleet(r.Context())
	if err = cmp.Or(decodeError, err); err != nil {
		return api.Adoption{}, err
	}
	if services := pinned.ServiceNames(); !slices.Contains(services, request.Service) {
		return api.Adoption{}, spec.Errorf("", 0, "service %.80q does not exist%s", request.Service, spec.SuggestName(request.Service, services))
	}
	requestID := getRequestID(r)
	platformID := ledger.FormatStepID(requestID, "platform")
	for {
		adoption, stepID, needsCommand := rollout.Adoption{Service: request.Service}, requestID, false
		var mixRevision uint64
		err := l.readLedger(r.Context(), func(view *ledger.View) error {
			if keys, isRetry, err := view.FindAdoption(requestID); isRetry {
				adoption.Keys = keys
				return err
			}
			_, hasPlatformOutcome, err := view.FindAdoption(platformID)
			if err != nil {
				return err
			}
			config := view.GetServiceConfig(request.Service)
			adoption = rollout.PlanAdoption(recording, request.Service, &config, l.newHostDirectory(view, recording).listHosts(request.Service))
			adoptImportedDrift(view, recording, &adoption)
			mixRevision = view.MixRevision()
			err = checkAdoption(pinned, adoption)
			// The platform goes first, so that the drift remains if the request ends between the two commands.
			if platform := adoption.PlanPlatform(recording, view.GetServiceConfig); len(platform.Keys) > 0 && !hasPlatformOutcome {
				adoption, stepID = platform, platformID
			}
			// An empty adoption is stored too, so that its retry adopts no later drift.
			needsCommand = len(adoption.Keys) > 0 || view.HasVersion3()
			return err
		})
		if err == nil && needsCommand {
			err = l.callLedger(r.Context(), func(ctx context.Context) error {
				return l.ledger.AdoptConfig(ctx, stepID, adoption, mixRevision, getCaller(r).Name)
			})
		}
		if !errors.Is(err, ledger.ErrConflict) && (err != nil || adoption.Service != "") {
			return api.Adoption{Service: request.Service, Keys: append([]string{}, adoption.Keys...)}, err
		}
	}
}

// checkAdoption refuses a value that the model rejects, because every later rehearsal would fail on it.
func checkAdoption(pinned pinnedConfig, adoption rollout.Adoption) error {
	for _, layer := range append(slices.Clip(adoption.Layers), rollout.Layer{}) {
		edits := append(mix.ListEdits(adoption.Committed), mix.ListEdits(layer.Settings)...)
		if _, err := mix.ResolveValues(&pinned.Fleet, nil, adoption.Service, "", edits...); err != nil {
			return api.Errorf(api.CodeGateRefused, "a host holds an invalid value: %v", err)
		}
	}
	return nil
}

// hostDirectory finds the records of the hosts that are connected or in the recording, and of connected controllers' agents.
type hostDirectory struct {
	view                   *ledger.View
	recording              *rollout.Recording
	connected, controllers *rollout.Membership
}

func (s *Server) newHostDirectory(view *ledger.View, recording *rollout.Recording) *hostDirectory {
	return &hostDirectory{view, recording, s.hub.Presence.Connected(), s.hub.Presence.GetControllers()}
}

// listHosts returns the records of a service, sorted by name.
func (d *hostDirectory) listHosts(service string) (hosts []rollout.HostConfig) {
	members := map[string]rollout.Member{}
	for _, member := range slices.Concat(d.connected.ListMembers(service), d.controllers.ListMembers(service), d.recording.ListMembers(service)) {
		members[member.Name] = member
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if host, isKnown := d.view.GetHostConfig(name); isKnown && host.Service == service {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// compareHosts adds the imported drift of service, and its hosts that do not hold their desired config, to differences.
func (d *hostDirectory) compareHosts(service string, differences *api.HostDifferences) {
	d.compareImport(service, differences)
	view, recording, hosts := d.view, d.recording, d.listHosts(service)
	if len(hosts) == 0 {
		return
	}
	resolver := rollout.NewHostResolver(recording, service, view.GetServiceConfig(service))
	for _, host := range hosts {
		desired := resolver.ResolveAgent(&host)
		describeKeys := func(keys []string, hasDrifted bool) api.HostDifference {
			difference := api.HostDifference{Host: host.Name, Service: service, Error: host.Error}
			for _, key := range keys {
				setting := desired.GetSetting(&host, key)
				entry := api.KeyDifference{Key: key, Desired: mix.DescribeValue(&recording.Config, setting, setting.Value)}
				if hasDrifted {
					entry.Held = mix.DescribeValue(&recording.Config, setting, host.GetDriftValue(key))
				}
				difference.Keys = append(difference.Keys, entry)
			}
			return difference
		}
		drifted, behind := desired.CompareHost(&host)
		if len(drifted) > 0 {
			differences.DriftCount++
			differences.Drift = append(differences.Drift, describeKeys(drifted, true))[:min(differences.DriftCount, maxNamedHostCount)]
		}
		if len(behind) > 0 || host.Error != "" {
			differences.BehindCount++
			differences.Behind = append(differences.Behind, describeKeys(behind, false))[:min(differences.BehindCount, maxNamedHostCount)]
		}
	}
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
	recording := s.getRecording()
	services := slices.Sorted(slices.Values(append(recording.ListServices(), s.hub.Presence.Connected().ListServices()...)))
	cache.differences = api.HostDifferences{}
	_ = s.ledger.ReadLocal(func(view *ledger.View) error {
		directory := s.newHostDirectory(view, recording)
		for _, service := range slices.Compact(services) {
			if service != "" {
				directory.compareHosts(service, &cache.differences)
			}
		}
		return nil
	})
	cache.expiresAt = start.Add(differenceReuseFactor * time.Since(start))
	return cache.differences
}
