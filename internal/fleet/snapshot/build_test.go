package snapshot_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

const (
	validHosts    = "host,service,zone,rack,region,capacity\nweb-2,web,b\nweb-1,web,a,r1,east,2\n007,db,a,,,\nspare-1,,b,,west,\nold-1,cache,a\n"
	metricsHeader = "service,requests_per_second,latency_p50_ms,latency_p99_ms,error_rate,timestamp\n"
	validCalls    = "caller,callee,share,kind,caller_fraction\nweb,db,50%,Hard,0.25\ndb,db,0.1,soft,\nweb,cache,1,hard,\n"
)

// writeFleetDirectory writes a valid fleet directory with some files replaced; "-" omits a file.
func writeFleetDirectory(t *testing.T, replacements map[string]string) string {
	telemetry := "timestamp,web-1,web-2,007\n"
	for sample := range 72 {
		telemetry += fmt.Sprintf("%d,0.1,0.2,0.3\n", 1767592800+300*sample)
	}
	files := map[string]string{"hosts.csv": validHosts, "calls.csv": validCalls, "telemetry.csv": telemetry}
	maps.Copy(files, replacements)
	directory := t.TempDir()
	for name, content := range files {
		if content == "-" {
			continue
		}
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestBuildReadsEveryFile(t *testing.T) {
	built, coverage, err := snapshot.Build(t.Context(), writeFleetDirectory(t, map[string]string{
		"fleet.yaml": "services: {web: {startup_time: 40s}}\ncontrollers: {repair: {executable: ./repair.py}}\n", "repair.py": "script",
	}))
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "zones", built.Zones, []snapshot.Zone{{Name: "a", Region: "east"}, {Name: "b", Region: "west"}})
	testsupport.AssertEqual(t, "services", built.ServiceNames(), []string{"db", "web"})
	testsupport.AssertEqual(t, "spares", built.Spares, []snapshot.Host{{Name: "spare-1", Zone: 1, Capacity: spec.One}})
	testsupport.AssertEqual(t, "slot", built.Services[1].Slots[0],
		snapshot.Slot{Host: snapshot.Host{Name: "web-1", Rack: "r1", Capacity: 2 * spec.One}, LastSample: 71})
	testsupport.AssertEqual(t, "CPU row", built.Services[1].CPURow(71), []uint16{1000, 2000})
	testsupport.AssertEqual(t, "calls", built.Calls, []snapshot.Call{
		{Kind: snapshot.CallSoft, Share: spec.One / 10, CallerFraction: spec.One},
		{Caller: 1, Kind: snapshot.CallHard, Share: spec.One / 2, CallerFraction: spec.One / 4},
	})
	testsupport.AssertEqual(t, "config", built.Config.Services["web"]["startup_time"], "40s")
	testsupport.AssertEqual(t, "warning", coverage.Warnings[1], "services left out, with their calls, because no host has samples: 1 (cache)")

	opened, err := snapshot.Open(t.Context(), built.ID, built.FetchChunk)
	testsupport.RequireNoError(t, err)
	executable, err := opened.ReadExecutable(t.Context(), opened.ControllerDigests[spec.Repair])
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "executable", string(executable), "script")
}

func TestBuildWarnsAboutNamesThatDifferInCase(t *testing.T) {
	_, coverage, err := snapshot.Build(t.Context(), writeFleetDirectory(t, map[string]string{"hosts.csv": validHosts + "spare-2,,B\n"}))
	testsupport.RequireNoError(t, err)
	if report := coverage.String(); !strings.HasSuffix(report, "differ only in spelling: 1 (B and b)") {
		t.Errorf("got report %q", report)
	}
}

func TestBuildScalesRoundedSharesToOne(t *testing.T) {
	built, _, err := snapshot.Build(t.Context(), writeFleetDirectory(t, map[string]string{
		"calls.csv": "caller,callee,share,kind\nweb,db,0.501,hard\ndb,db,0.501,hard\n",
	}))
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "share", built.Calls[0].Share, spec.One/2)
}

func TestBuildErrorsNameFileLineAndCause(t *testing.T) {
	for _, test := range []struct{ file, content, expected string }{
		{"hosts.csv", "-", "the fleet directory has no hosts.csv"},
		{"telemetry.csv", "-", "no telemetry.csv or telemetry.csv.gz or telemetry.parquet"},
		{"telemetry.parquet", "", "has telemetry.csv and telemetry.parquet; keep one"},
		{"hosts.csv", "host,service,zone\n", "hosts.csv:1: no row below the header"},
		{"hosts.csv", validHosts + "web-1,db,a\n", `hosts.csv:7: duplicate host "web-1"`},
		{"hosts.csv", validHosts + "web-3,web\n", `hosts.csv:7: zone of host "web-3" is empty`},
		{"hosts.csv", validHosts + "web-3,web,a,,west\n", `hosts.csv:7: zone "a" is in both region "east" and region "west"`},
		{"hosts.csv", validHosts + "web-3,web,a,,,0\n", `hosts.csv:7: capacity of host "web-3" is 0`},
		{"calls.csv", validCalls + "wbe,db,0.1,hard\n", `calls.csv:5: caller "wbe" is not a service in hosts.csv; did you mean`},
		{"calls.csv", validCalls + "web,db,0.1,hard\n", "calls.csv:5: duplicate hard call"},
		{"calls.csv", validCalls + "cache,db,0.5,hard\n", `calls.csv:5: the shares of calls to "db" sum to 1.1`},
		{"calls.csv", validCalls + "db,web,30,hard\n", `calls.csv:5: share "30" is outside the range 0 to 1`},
		{"calls.csv", validCalls + "db,web,0.1,queued\n", `calls.csv:5: kind "queued" is not one of hard, soft, boot`},
		{"service_metrics.csv", metricsHeader + "web,10,80,20\n", "service_metrics.csv:2: latency_p99_ms (20) is below latency_p50_ms (80)"},
		{"service_metrics.csv", metricsHeader + "web,10,1,2\nweb,11,1,2\n", `:3: service "web" has other values for the same time on line 2`},
		{"service_metrics.csv", strings.ReplaceAll(metricsHeader, ",", ";") + "web;4.961;1,5;2\n", `requests_per_second "4.961" is ambiguous`},
		{"service_metrics.csv", metricsHeader + "web,-1,1,2\n", `requests_per_second "-1" is outside the range`},
		{"service_metrics.csv", metricsHeader + "Web,1,1,2\n", `did you mean "web"?`},
		{"fleet.yaml", "services:\n  wbe: {cpu_cost: 2}\n", "fleet.yaml:2: "},
		{"fleet.yaml", "controllers: {repair: {executable: ./absent}}\n", "fleet.yaml: controllers.repair.executable: "},
	} {
		_, _, err := snapshot.Build(t.Context(), writeFleetDirectory(t, map[string]string{test.file: test.content}))
		if _, isInput := errors.AsType[*spec.InputError](err); !isInput || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("got error %v; expected an input error with %q", err, test.expected)
		}
	}
}

func TestMetricsAndMemorySurviveStorageAndFiles(t *testing.T) {
	const start = 1767592800
	telemetry := fmt.Sprintf("timestamp,host,cpu,memory\n%d,007,0.3,0.99\n", start-300) // before the window
	for sample := range 72 {
		telemetry += fmt.Sprintf("%[1]d,web-1,0.1,\n%[1]d,web-2,0.2,\n%[1]d,007,0.3,%d%%\n", start+300*sample, sample%50)
	}
	built, _, err := snapshot.Build(t.Context(), writeFleetDirectory(t, map[string]string{
		"telemetry.csv": telemetry, "calls.csv": validCalls + "db,web,0.1,Async\n",
		"service_metrics.csv": metricsHeader + fmt.Sprintf("db,5,0.25,NaN\nweb,7,1,2,0,%d\nweb,100,10,50,0,%d\nweb,300,30,90,4%%,%d\n",
			start+3000, start+300, start+330),
	}))
	testsupport.RequireNoError(t, err)
	const one = spec.One
	testsupport.AssertEqual(t, "peak memory", built.Services[0].Slots[0].PeakMemory, 4900)
	testsupport.AssertEqual(t, "constant metrics", built.Services[0].Metrics, []snapshot.MetricsPoint{{RequestsPerSecond: 5 * one, LatencyP50Millis: one / 4}})
	testsupport.AssertEqual(t, "timed metrics", built.Services[1].Metrics, []snapshot.MetricsPoint{
		{RequestsPerSecond: 200 * one, LatencyP50Millis: 25 * one, LatencyP99Millis: 80 * one, ErrorRate: 3 * one / 100},
		{FirstSample: 10, RequestsPerSecond: 7 * one, LatencyP50Millis: one, LatencyP99Millis: 2 * one},
	})
	opened := testsupport.RequireValue(snapshot.Open(t.Context(), built.ID, built.FetchChunk))
	testsupport.AssertEqual(t, "stored services", opened.Services, built.Services)
	for _, fileName := range snapshot.TelemetryFileNames {
		directory := t.TempDir()
		testsupport.RequireNoError(t, opened.WriteRecording(t.Context(), directory, fileName))
		rebuilt, _, err := snapshot.Build(t.Context(), directory)
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "ID after writing "+fileName, rebuilt.ID, built.ID)
	}
}

func TestRetiredServiceIsAWarning(t *testing.T) {
	built, coverage, err := snapshot.Build(t.Context(), writeFleetDirectory(t, map[string]string{
		"fleet.yaml": "services: {web2: {cpu_cost: 2}, web: {cpu_cost: 3}}", "calls.csv": validCalls + "legacy,db,0.1,hard\n",
	}))
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "settings", built.Config.Services, map[string]spec.Settings{"web": {"cpu_cost": "3"}})
	if report := coverage.String(); !strings.Contains(report, "no host of theirs: 2 (legacy, web2)") {
		t.Errorf("got report %q", report)
	}
}

func TestOptionalFileIsReadOrNamed(t *testing.T) {
	for name, isRead := range map[string]bool{"Calls.CSV": true, "calls.csv.txt": true, "calls.tsv": true, "calls (1).csv": false, "call.csv": false, "calls.xlsx": false} {
		built, coverage, err := snapshot.Build(t.Context(), writeFleetDirectory(t, map[string]string{"calls.csv": "-", name: validCalls}))
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, name+" is read", len(built.Calls) > 0, isRead)
		testsupport.AssertEqual(t, name+" is named", strings.Contains(coverage.String(), name), !isRead)
	}
}

func FuzzBuild(f *testing.F) {
	f.Add(validHosts, validCalls)
	f.Fuzz(func(t *testing.T, hosts, calls string) {
		built, _, err := snapshot.Build(t.Context(), writeFleetDirectory(t, map[string]string{"hosts.csv": hosts, "calls.csv": calls}))
		if _, isInput := errors.AsType[*spec.InputError](err); isInput {
			return
		}
		testsupport.RequireNoError(t, err)
		opened, err := snapshot.Open(t.Context(), built.ID, built.FetchChunk)
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "services", opened.Services, built.Services)
	})
}
