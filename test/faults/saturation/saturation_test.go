// Package saturation injects faults into a leader that fake workers saturate. The fault harness's
// real workers are too few and too slow to cause large verdict batches.
package saturation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/cluster/client"
	"github.com/kobaltline/twin/internal/fleet/generator"
	"github.com/kobaltline/twin/internal/rehearsal/scenario"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/test/faults"
	"github.com/kobaltline/twin/test/faults/history"
	"github.com/kobaltline/twin/test/faults/injector"
	"github.com/kobaltline/twin/test/faults/workload"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/snapshottest"
)

const (
	fakeProcessCount   = 3
	machinesPerProcess = 80
	clientCount        = 24
	maxRoundCount      = 8
)

// Fake workers simulate nothing, so their verdicts are compared with earlier replies and not with local runs.
func TestSaturatedLeaderLosesNoVerdictAndNoWorker(t *testing.T) {
	plans := regexp.MustCompile("^(server/(leader/(pause|cut-inbound)|unreplicated-writes|outage-with-disk-loss)|worker/one/(pause|silent-kill))$")
	directory := clustertest.CreateOutputDirectory(t)
	historyPath := filepath.Join(directory, "history.jsonl.zst")
	recorder := testsupport.RequireValue(history.NewRecorder(historyPath))
	testsupport.RequireNoError(t, errors.Join(injectFaultsUnderLoad(t, filepath.Join(directory, "cluster"), plans, recorder), recorder.Close()))
	report := testsupport.RequireValue(faults.CheckFiles(t.Context(), historyPath))
	report.WriteText(t.Output())
	testsupport.AssertEqual(t, "violation count", len(report.Violations), 0)
}

func injectFaultsUnderLoad(t *testing.T, dataDirectory string, plans *regexp.Regexp, recorder *history.Recorder) error {
	cluster, err := injector.StartCluster(t.Context(), injector.Options{
		Executable: clustertest.BuildExecutable(t), DataDirectory: dataDirectory,
		ServerCount: 3, WorkerCount: fakeProcessCount, FakeMachineCount: machinesPerProcess,
		FakeWorkerExecutable: clustertest.BuildFakeWorkers(t), Fleet: workload.GetFleetOptions(generator.ProfileCalm),
	}, recorder)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	load := startSaturatingLoad(t, cluster)
	defer load.stopAndVerify()
	// One round usually suffices, but the size of a batch depends on the interleaving of the processes.
	for seed := uint64(1); seed <= maxRoundCount; seed++ {
		err = cluster.InjectFaults(t.Context(), injector.Schedule{Seed: seed, Plans: plans, RoundCount: 1, ProgressTimeout: faults.DefaultProgressTimeout})
		if err != nil || t.Failed() || load.hasLargeBatch.Load() {
			break
		}
	}
	return err
}

// saturatingLoad keeps every fake worker busy, and remembers the replies.
type saturatingLoad struct {
	t             *testing.T
	client        *client.Client
	stop          context.CancelFunc
	goroutines    sync.WaitGroup
	changeCount   atomic.Int64
	hasLargeBatch atomic.Bool

	mutex   sync.Mutex
	replies []api.Rehearsal
}

func startSaturatingLoad(t *testing.T, cluster *injector.Cluster) *saturatingLoad {
	config := testsupport.RequireValue(client.LoadConfig(cluster.ClientConfigPath))
	ctx, stop := context.WithCancel(t.Context())
	load := &saturatingLoad{t: t, client: testsupport.RequireValue(client.New(config)), stop: stop}
	t.Cleanup(load.client.Close)
	load.client.FailoverTimeout = faults.DefaultProgressTimeout
	fleet := snapshottest.Fleet{Services: []snapshottest.Service{{Name: "api", HostCount: 6, CPU: 0.4}}}
	testsupport.RequireValue(load.client.UploadSnapshot(ctx, snapshottest.New(t, fleet)))
	for range clientCount {
		load.goroutines.Go(func() {
			for ctx.Err() == nil && !t.Failed() {
				load.rehearseChange()
			}
		})
	}
	for _, address := range config.Servers {
		load.goroutines.Go(func() { load.watchMetrics(ctx, config, address) })
	}
	return load
}

func (l *saturatingLoad) rehearseChange() {
	ctx, cancel := context.WithTimeout(l.t.Context(), faults.DefaultProgressTimeout)
	defer cancel()
	text := fmt.Sprintf("{name: load-%d, services: [api], multiply: {cpu_cost: 1.%06[1]d}}", l.changeCount.Add(1))
	reply, err := l.client.SubmitRehearsal(ctx, api.RehearsalRequest{ChangeFile: &api.SourceFile{Name: "change.yaml", Text: text}})
	if err == nil {
		reply, err = l.client.WaitForRehearsal(ctx, reply.ID, nil)
	}
	if err != nil || reply.Status != api.StatusFail || len(reply.Verdicts) != len(scenario.ListBuiltIn()) {
		l.t.Errorf("%s: status %q, %d verdicts, error %v; expected a fake worker's failing verdict for every scenario", text, reply.Status, len(reply.Verdicts), err)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.replies = append(l.replies, reply)
}

// watchMetrics polls one server until ctx ends, because a restart resets its counters.
func (l *saturatingLoad) watchMetrics(ctx context.Context, config client.Config, address string) {
	tlsConfig := testsupport.RequireValue(pki.NewTokenClientTLS([]byte(config.CACertificate)))
	scraper := http.Client{Timeout: time.Second, Transport: client.NewTransport(tlsConfig)}
	defer scraper.CloseIdleConnections()
	request := testsupport.RequireValue(http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+config.Token)
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		response, err := scraper.Do(request)
		if err != nil {
			continue
		}
		text, err := io.ReadAll(response.Body)
		if response.Body.Close(); err == nil {
			l.hasLargeBatch.CompareAndSwap(false, parseCounter(text, "twin_verdict_batch_size_count") > parseCounter(text, `twin_verdict_batch_size_bucket{le="64"}`))
		}
	}
}

// parseCounter returns 0 if the Prometheus exposition text lacks the series.
func parseCounter(text []byte, series string) (value float64) {
	if match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(text); match != nil {
		value, _ = strconv.ParseFloat(string(match[1]), 64)
	}
	return value
}

func (l *saturatingLoad) stopAndVerify() {
	t := l.t
	l.stop()
	l.goroutines.Wait()
	t.Logf("%d rehearsals", len(l.replies))
	testsupport.AssertEqual(t, "a batch had over 64 verdicts", l.hasLargeBatch.Load(), true)
	for _, reply := range l.replies {
		testsupport.AssertEqual(t, "verdicts of "+reply.ID, testsupport.RequireValue(l.client.GetRehearsal(t.Context(), reply.ID)).Verdicts, reply.Verdicts)
	}
	const workerCount = fakeProcessCount * machinesPerProcess
	var status api.Status
	testsupport.WaitUntil(t, "all fake workers are connected and the queue is empty", func() bool {
		status = testsupport.RequireValue(l.client.GetStatus(t.Context()))
		return len(status.Workers) == workerCount && status.QueueDepth == 0
	})
	testsupport.AssertEqual(t, "determinism alarm count", len(status.Alarms), 0)
}
