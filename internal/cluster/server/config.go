package server

import (
	"net/http"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/push/mix"
)

func (l *leaderState) exportConfig(r *http.Request) (spec.FleetConfig, error) {
	pinned, _, err := l.catalog.ReadCurrentFleet(r.Context())
	if err != nil {
		return spec.FleetConfig{}, err
	}
	return mix.ExportConfig(&pinned.Fleet), nil
}

func (l *leaderState) getConfig(r *http.Request) (api.Config, error) {
	return l.rollouts.DescribeConfig(r.Context(), r.URL.Query().Get("service"))
}

func (l *leaderState) adoptConfig(r *http.Request) (api.Adoption, error) {
	return callCommand(r, l.rollouts.AdoptConfig)
}

func (s *Server) releaseConfig(r *http.Request) (api.Release, error) {
	return callCommand(r, s.rollouts.ReleaseConfig)
}
