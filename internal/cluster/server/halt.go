package server

import (
	"net/http"
	"strconv"

	"github.com/kobaltline/twin/api"
)

const maxHostNameCount = 1_000_000

func (s *Server) createHalt(r *http.Request) (api.Halt, error) {
	request, err := decodeBody[api.HaltRequest](r)
	if err != nil {
		return api.Halt{}, err
	}
	return s.halts.CreateHalt(r.Context(), request)
}

func (s *Server) listHalts(r *http.Request) (api.HaltList, error) {
	return s.halts.ListHalts(r.Context()), nil
}

func (s *Server) getHalt(r *http.Request) (api.HaltProgress, error) {
	nameLimit, err := parseQuery(r, "limit", strconv.Atoi, defaultListLimit, maxHostNameCount)
	if err != nil {
		return api.HaltProgress{}, err
	}
	return s.halts.GetHalt(r.Context(), r.PathValue("id"), nameLimit)
}

func (s *Server) resumeAllRollouts(r *http.Request) (api.HaltList, error) {
	if err := s.applyIntervention(r, s.rollouts.ResumeRollout); err != nil {
		return api.HaltList{}, err
	}
	return s.listHalts(r)
}
