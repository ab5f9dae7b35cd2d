package search

import (
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/rehearsal"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

func TestAProbeFindsTheLoopOfAnIndirectCaller(t *testing.T) {
	fleet := testsupport.RequireValue(rehearsal.NewFleet(snapshottest.New(t, snapshottest.Fleet{
		Services: []snapshottest.Service{
			{Name: "api", HostCount: 6, CPU: 0.02}, {Name: "db", HostCount: 6, CPU: 0.02}, {Name: "edge", HostCount: 6, CPU: 0.02}, {Name: "web", HostCount: 6, CPU: 0.5},
		},
		Calls: []snapshottest.Call{{Caller: "edge", Callee: "web", Share: 1}, {Caller: "web", Callee: "api", Share: 1}, {Caller: "api", Callee: "db", Share: 1}},
		ConfigYAML: "defaults: {autoscaler.enabled: false, max_retries: 0}\n" +
			"services: {web: {load_shedding: false, queue_limit: 5000}, edge: {max_retries: 3, retry_budget: 3}}",
	})))
	result := testsupport.RequireValue(ExecuteTask(t.Context(), rehearsal.Executor{Cache: NewLocalCache()}, fleet, Task{Kind: taskProbe, Service: "db"}))
	if !slices.ContainsFunc(result.Candidates, func(found candidate) bool { return found.Services[0] == "web" }) {
		t.Errorf("the probes of db find %+v; expected a loop of web", result.Candidates)
	}
}
