package kernelbench_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/internal/bench/kernelbench"
	"github.com/kobaltline/twin/internal/distributed"
	"github.com/kobaltline/twin/internal/rehearsal/engine"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/sim/timewarp"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/clustertest"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

// measureVariants runs a benchmark with each variant of flags, and checks that all
// runs have the same digest.
func measureVariants(t *testing.T, command string, variants ...string) (measurements []kernelbench.Measurement) {
	t.Helper()
	for _, variant := range variants {
		measurement := clustertest.RunJSON[kernelbench.Measurement](t, nil, 0, strings.Fields("bench "+command+" "+variant)...)
		measurements = append(measurements, measurement)
		if measurement.TraceDigest == "" || measurement.TraceDigest != measurements[0].TraceDigest {
			t.Errorf("%s: digest is %q, expected %q", variant, measurement.TraceDigest, measurements[0].TraceDigest)
		}
	}
	return measurements
}

// Other kernels that use the same generator commit these numbers of events.
func TestPHOLDCommitsTheReferenceCounts(t *testing.T) {
	for parameters, expectedCount := range map[string]int64{"--lookahead 0.01 --end 256": 4_151_479, "--lookahead 1 --end 512": 4_187_824} {
		for _, measurement := range measureVariants(t, "phold --lps 16384 --remote 0.25 "+parameters, "--engine sequential", "--partitions 2") {
			if measurement.EventsCommitted != expectedCount {
				t.Errorf("%s: %+v, expected %d committed events", parameters, measurement, expectedCount)
			}
		}
	}
}

func TestEnginesAgreeOnPHOLD(t *testing.T) {
	measurements := measureVariants(t, "phold --lps 1024 --lookahead 0.5 --end 30 --partitions 3",
		"--tcp --round-trip 2ms", "--engine sequential", "", "--engine conservative", "--engine conservative --tcp")
	if overTCP := measurements[0]; overTCP.Processes != 3 || overTCP.RemoteEvents == 0 {
		t.Errorf("run over TCP is %+v, expected remote events among 3 processes", overTCP)
	}
}

func TestStormDigestIsIndependentOfTheControls(t *testing.T) {
	measureVariants(t, "storm --lps 400 --end 8 --partitions 4", "--engine sequential", "", "--disable all")
}

func newNodeOptions(credentials string) kernelbench.NodeOptions {
	return kernelbench.NodeOptions{ListenAddress: "127.0.0.1:0", CredentialsDirectory: credentials, Logger: slog.New(slog.DiscardHandler)}
}

func startNode(t *testing.T, credentials string) *kernelbench.Node {
	node := testsupport.RequireValue(kernelbench.StartNode(t.Context(), newNodeOptions(credentials)))
	t.Cleanup(node.Close)
	return node
}

func TestStormResumesFromACheckpointAfterANodeFails(t *testing.T) {
	credentials := transporttest.IssueCredentials(t)[pki.RoleWorker]
	failing := startNode(t, credentials)
	cluster := testsupport.RequireValue(kernelbench.StartCluster(t.Context(), kernelbench.ClusterOptions{
		Node: newNodeOptions(credentials), RemoteAddresses: []string{startNode(t, credentials).Address(), failing.Address()},
	}))
	defer cluster.Close()
	workload := testsupport.RequireValue(kernelbench.Storm{HostCount: 300, Factor: 100, Minutes: 4}.NewWorkload(t.Context(), 3))
	expected := testsupport.RequireValue(kernelbench.Benchmark{Workload: workload, Engine: engine.Sequential}.Measure(t.Context()))
	actual := testsupport.RequireValue(kernelbench.Benchmark{
		Workload: workload, PartitionCount: 3, Cluster: cluster, CheckpointInterval: time.Millisecond,
		Settings: distributed.Settings{AddedRoundTrip: 4 * time.Millisecond, Limits: timewarp.Limits{MaxWindow: 1}},
		OnProgress: func(fraction float64) {
			if fraction > 0.9 {
				failing.Close()
			}
		},
	}.Measure(t.Context()))
	if actual.TraceDigest != expected.TraceDigest || actual.Processes != 2 || actual.ResumeStep == 0 {
		t.Errorf("measurement is %+v, expected digest %s from a resumed attempt on 2 processes", actual, expected.TraceDigest)
	}
}

func TestStormUsesRunningNodesAndSkipsStoppedOnes(t *testing.T) {
	credentials := transporttest.IssueCredentials(t)[pki.RoleWorker]
	running, stopped := startNode(t, credentials), startNode(t, credentials)
	stopped.Close()
	flags := "--credentials " + credentials + " --nodes " + running.Address() + "," + stopped.Address()
	if measurement := measureVariants(t, "storm --lps 300 --end 4 --partitions 3", flags, "--engine sequential")[0]; measurement.Processes != 2 {
		t.Errorf("run used %d processes, expected 2", measurement.Processes)
	}
}

func TestScenarioRunsOnNodesThatFetchTheSnapshot(t *testing.T) {
	directory := t.TempDir()
	clustertest.RunJSON[any](t, nil, 0, "fleet", "generate", "--hosts", "400", "--services", "30", "--calls", "120", "--out", directory)
	measureVariants(t, "scenario "+directory+" zone-loss-1", "--engine sequential", "--partitions 4 --tcp")
}

func TestInvalidFlagsAreInvalidInput(t *testing.T) {
	for _, arguments := range []string{"phold --lps 0", "phold --partitions 0", "phold --engine other", "storm --factor 0", "storm --disable other"} {
		clustertest.RunJSON[any](t, nil, 2, strings.Fields("bench "+arguments)...)
	}
}
