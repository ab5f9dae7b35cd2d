package server

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/api/spec"
)

const maxServiceChangeCount = 100

func (l *leaderState) listServices(r *http.Request) (list api.ServiceList, err error) {
	fleet, recording, err := l.catalog.ReadCurrentFleet(r.Context())
	if err != nil {
		return list, err
	}
	for _, name := range fleet.ServiceNames() {
		list.Services = append(list.Services, api.ServiceSummary{Name: name, HostCount: len(recording.ListMembers(name))})
	}
	for _, call := range fleet.Calls {
		list.Services[call.Callee].CallerCount++
	}
	return list, nil
}

func (l *leaderState) getService(r *http.Request) (api.Service, error) {
	fleet, recording, err := l.catalog.ReadCurrentFleet(r.Context())
	if err != nil {
		return api.Service{}, err
	}
	name := r.PathValue("name")
	index, found := fleet.FindService(name)
	if !found {
		return api.Service{}, api.Errorf(api.CodeNotFound, "service %.200q does not exist%s", name, spec.SuggestName(name, fleet.ServiceNames()))
	}
	service := api.Service{Callers: []api.ServiceCall{}, Callees: []api.ServiceCall{}}
	for _, call := range fleet.Calls {
		describeCall := func(peer int) api.ServiceCall {
			return api.ServiceCall{Service: fleet.Services[peer].Name, Kind: call.Kind.String(), Share: call.Share}
		}
		if call.Callee == index {
			service.Callers = append(service.Callers, describeCall(call.Caller))
		}
		if call.Caller == index {
			service.Callees = append(service.Callees, describeCall(call.Callee))
		}
	}
	for _, calls := range [][]api.ServiceCall{service.Callers, service.Callees} {
		slices.SortStableFunc(calls, func(a, b api.ServiceCall) int { return cmp.Compare(b.Share, a.Share) })
	}
	service.ServiceSummary = api.ServiceSummary{Name: name, HostCount: len(recording.ListMembers(name)), CallerCount: len(service.Callers)}
	service.Changes, err = l.rollouts.ListChanges(r.Context(), name, maxServiceChangeCount)
	return service, err
}
