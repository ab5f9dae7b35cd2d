package ledger_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kobaltline/twin/internal/store/backup"
	"github.com/kobaltline/twin/internal/store/blobstore"
	"github.com/kobaltline/twin/internal/store/ledger"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/ledgertest"
)

var backupPath = flag.String("backup", "", "file to which BenchmarkLargeLedger writes a backup of its ledger")

// newRealisticVerdict returns a verdict of about 900 bytes; 50 consecutive numbers share a change.
func newRealisticVerdict(number int) ledger.Verdict {
	computeDigest := func(kind string, value int) string { return blobstore.ComputeDigest(fmt.Append(nil, kind, value)) }
	key := ledger.VerdictKey{
		Change: computeDigest("change", number/50), Snapshot: computeDigest("snapshot", number/100_000), Scenario: computeDigest("scenario", number%50),
	}
	canonical := fmt.Appendf(nil, `{"result":"pass","trace_digest":%q,"scenario_digest":%q,"model_version":1,"weaknesses":[`,
		computeDigest("trace", number), key.Scenario)
	for i := range 6 {
		canonical = fmt.Appendf(canonical, `{"check":"failed_requests","service":"service-%d","control":0.%d,"candidate":0.%d},`,
			number*(i+7)%3000, number*(i+13)%999_983, number*(i+31)%999_979)
	}
	stats := fmt.Appendf(nil, `{"engine":"optimistic","partitions":4,"workers":4,"attempts":1,"events_committed":%d,`+
		`"events_executed":%d,"rollbacks":%d,"cpu_seconds":1.%d}`, number*17, number*19, number%9973, number%997)
	return ledger.Verdict{Key: key, Result: ledger.ResultPass, Canonical: append(canonical, "{}]}"...), Stats: stats}
}

// runClients calls operation with each number below b.N from clientCount goroutines.
func runClients(b *testing.B, clientCount int, operation func(number int) error) {
	var next atomic.Int64
	var group errgroup.Group
	b.ResetTimer()
	for range clientCount {
		group.Go(func() (err error) {
			for number := int(next.Add(1)) - 1; number < b.N && err == nil; number = int(next.Add(1)) - 1 {
				err = operation(number)
			}
			return err
		})
	}
	testsupport.RequireNoError(b, group.Wait())
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
}

func measureLatency(b *testing.B, clientCount int, operation func(leader *ledger.Ledger, number int) error) {
	cluster := ledgertest.Start(b, 3)
	leader := cluster.Servers[cluster.WaitForLeader()].Ledger
	firstTerm, latencies := leader.GetStatus().Term, make([]time.Duration, b.N)
	runClients(b, clientCount, func(number int) error {
		start := time.Now()
		err := operation(leader, number)
		latencies[number] = time.Since(start)
		return err
	})
	reportLatencies(b, "", latencies)
	b.ReportMetric(float64(leader.GetStatus().Term-firstTerm), "elections")
}

func reportLatencies(b *testing.B, prefix string, latencies []time.Duration) {
	slices.Sort(latencies)
	for name, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(latencies[min(len(latencies)*percentile/100, len(latencies)-1)].Seconds()*1000, prefix+name)
	}
}

func BenchmarkSaveVerdict(b *testing.B) {
	for _, clientCount := range []int{1, 50, 5000} {
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) {
			measureLatency(b, clientCount, func(leader *ledger.Ledger, number int) error {
				_, err := ledgertest.SaveVerdict(b.Context(), leader, newRealisticVerdict(number))
				return err
			})
		})
	}
}

func BenchmarkLinearizableRead(b *testing.B) {
	measureLatency(b, 50, func(leader *ledger.Ledger, _ int) error {
		return leader.Read(b.Context(), func(view *ledger.View) error {
			if _, found := view.AuthenticateToken(ledgertest.OperatorSecret); !found {
				return errors.New("operator token not found")
			}
			return nil
		})
	})
}

// BenchmarkFailover measures the time from stopping the leader to the next saved verdict, and from
// restarting it to its first saved verdict.
func BenchmarkFailover(b *testing.B) {
	cluster := ledgertest.Start(b, 3)
	var failovers, restarts []time.Duration
	measureSave := func(index int, fault func(int), target int) time.Duration {
		start := time.Now()
		fault(target)
		_, err := ledgertest.SaveVerdict(b.Context(), cluster.Servers[index].Ledger, newRealisticVerdict(len(failovers)+len(restarts)))
		testsupport.RequireNoError(b, err)
		return time.Since(start)
	}
	for b.Loop() {
		leader := cluster.WaitForLeader()
		failovers = append(failovers, measureSave((leader+1)%3, cluster.StopServer, leader))
		restarts = append(restarts, measureSave(leader, cluster.StartServer, leader))
	}
	reportLatencies(b, "failover-", failovers)
	reportLatencies(b, "restart-", restarts)
}

// BenchmarkLargeLedger saves b.N verdicts (-benchtime 10000000x), restarts, and reads a sample back.
// It uses one replica, so that the peak RSS of the process is that of one replica.
func BenchmarkLargeLedger(b *testing.B) {
	cluster := ledgertest.Start(b, 1)
	server := cluster.Servers[0]
	runClients(b, 2000, func(number int) error {
		_, err := ledgertest.SaveVerdict(b.Context(), server.Ledger, newRealisticVerdict(number))
		return err
	})
	cluster.StopServer(0)
	start := time.Now()
	cluster.StartServer(0)
	cluster.WaitForRecovery()
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	cluster.Read(0, func(view *ledger.View) {
		for number := 0; number < b.N; number += 97 {
			expected := newRealisticVerdict(number)
			if saved, _ := view.GetVerdict(expected.Key); !slices.Equal(saved.Canonical, expected.Canonical) {
				b.Fatalf("verdict %d = %+v, expected %+v", number, saved, expected)
			}
		}
	})
	if *backupPath != "" {
		file, err := os.Create(*backupPath)
		testsupport.RequireNoError(b, err)
		testsupport.RequireNoError(b, errors.Join(backup.Write(b.Context(), file, server.Ledger, server.Blobs), file.Close()))
	}
	var usage syscall.Rusage
	testsupport.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss)/1024, "peak-RSS-MiB")
}
