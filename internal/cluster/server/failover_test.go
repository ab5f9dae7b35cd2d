package server

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestTasksOfDeadWorkerRunAgain(t *testing.T) {
	c := startRehearsalCluster(t, 1, Config{})
	first := c.startWorker(reportNothing)
	id := c.submitRehearsal(newRequest(30))
	c.waitUntil("the first worker has the tasks", func() bool { return first.countStartedTasks() == 3 })
	first.stop()
	c.waitUntil("the first worker is disconnected", func() bool { return len(c.getStatus().Workers) == 0 })
	c.startWorker(reportPass)
	if result := c.waitForStatus(id, api.StatusPass); result.Verdicts[0].Stats.Attempts < 2 {
		t.Fatalf("statistics: %+v", result.Verdicts[0].Stats)
	}
}

func TestRunningRehearsalSurvivesLeaderChanges(t *testing.T) {
	c := startRehearsalCluster(t, 3, Config{})
	worker := c.startWorker(reportPassExcept("surge"))
	request := newRequest(30)
	request.NoReuse = true
	id := c.submitRehearsal(request)
	isLastScenarioRunning := func() bool {
		progress := testsupport.RequireValue(c.operator.GetRehearsal(t.Context(), id))
		return len(progress.Pending) == 1 && progress.Pending[0].Worker != ""
	}
	for range 2 {
		c.waitUntil("only the last scenario runs", isLastScenarioRunning)
		leader := c.findLeader()
		leader.stop()
		c.runServer(leader, testsupport.RequireValue(net.Listen("tcp", leader.config.Address)))
	}
	c.waitUntil("only the last scenario runs", isLastScenarioRunning)
	worker.setEvaluate(reportPass)
	if result := c.waitForStatus(id, api.StatusPass); worker.countStartedTasks() != 3 || result.CPUSeconds != 6 {
		t.Fatalf("%d tasks started and %v CPU seconds; expected each task once", worker.countStartedTasks(), result.CPUSeconds)
	}
}

func TestMinorityReportsStatusAndAnswersNothingElse(t *testing.T) {
	c := startRehearsalCluster(t, 3, Config{})
	id := c.submitRehearsal(newRequest(30))
	c.waitUntil("the first server is ready", func() bool { return c.sendRequest(rawRequest{path: "/readyz"}).statusCode == http.StatusOK })
	c.servers[1].stop()
	c.servers[2].stop()
	c.waitUntil("the status shows no leader", func() bool { return c.getStatus().Leader == "" })
	if status := c.getStatus(); status.Error == nil || len(status.Replicas) != 3 || status.Replicas[2].State != "unreachable" {
		t.Errorf("status: %+v", status)
	}
	c.operator.FailoverTimeout = time.Millisecond
	_, err := c.operator.GetRehearsal(t.Context(), id)
	c.requireCode(err, api.CodeUnavailable)
	for path, expected := range map[string]int{"/healthz": http.StatusOK, "/metrics": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		if response := c.sendRequest(rawRequest{path: path, token: c.clientConfig.Token}); response.statusCode != expected {
			t.Errorf("%s: status %d; expected %d", path, response.statusCode, expected)
		}
	}
}
