package promimport

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/internal/fleet/snapshot"
	"github.com/kobaltline/twin/test/testsupport"
)

func runImport(t *testing.T, url string, modify func(*Options)) (Result, error) {
	options := NewDefaultOptions()
	options.URL, options.End, options.Interval = url, testEnd, time.Minute
	options.OutputDirectory, options.TelemetryFileName = t.TempDir(), "telemetry.csv.gz"
	if modify != nil {
		modify(&options)
	}
	return Import(t.Context(), options)
}

func TestImportFromRealPrometheus(t *testing.T) {
	url := startPrometheus(t, listTestTargets())
	for name, test := range map[string]func(*testing.T, string){
		"node_exporter defaults": testDefaults, "equivalent options": testEquivalentOptions,
		"calls": testCalls, "existing hosts.csv": testKeepHosts, "invalid input": testInvalidInput, "spares": testSpares,
	} {
		t.Run(name, func(t *testing.T) { test(t, url) })
	}
}

func TestStalenessResetsAndNaNInRealPrometheus(t *testing.T) {
	url := startPrometheus(t, []testTarget{
		{`instance="a-removed",service="web",zone="a"`, 0.5, scrapeAbsent, 100, 360},
		{`instance="b-rebooted",service="web",zone="a"`, 0.2, scrapeRebooting, 200, 202},
		{`instance="c-nan",service="web",zone="a"`, 0.3, scrapeNaN, 50, 52},
		{`instance="d-moved",service="web",zone="a"`, 0.9, scrapeAbsent, 357, 360},
		{`instance="d-moved",service="db",zone="a"`, 0.1, scrapeAbsent, -10, 357},
		{`instance="e:9100",service="db",zone="a"`, 0.1, scrapeAbsent, 200, 360},
		{`instance="e",service="db",zone="a"`, 0.1, scrapeAbsent, -10, 200},
		{labels: `instance="f",service="worker",zone="a"`, cpu: 0.1},
	})
	result, err := runImport(t, url, nil)
	testsupport.RequireNoError(t, err)
	database, web := result.Snapshot.Services[0], result.Snapshot.Services[1]
	testsupport.AssertEqual(t, "last sample of the removed target", web.Slots[0].LastSample, 99)
	testsupport.AssertEqual(t, "CPU during NaN samples", web.CPURow(51)[2], 3000)
	testsupport.AssertEqual(t, "slot count of the service that a host joined in the last minutes", len(database.Slots), 2)
	testsupport.AssertEqual(t, "samples of the relabeled target", []int{database.Slots[1].FirstSample, database.Slots[1].LastSample}, []int{0, 359})
	if cpu := web.CPURow(202)[1]; cpu > 2000 || len(web.Failures) != 1 || web.Failures[0].FirstSample != 200 {
		t.Errorf("CPU across a counter reset is %d with failures %+v; expected at most 2000 and one onset at 200", cpu, web.Failures)
	}

	result, err = runImport(t, url, func(o *Options) { o.UpQuery = `up{job="misspelled"}` })
	testsupport.RequireNoError(t, err)
	if !strings.Contains(strings.Join(result.Coverage.Warnings, "\n"), "no series of --up-query") {
		t.Errorf("warnings %q do not report that failures were not recorded", result.Coverage.Warnings)
	}
}

func testDefaults(t *testing.T, url string) {
	result, err := runImport(t, url, nil)
	testsupport.RequireNoError(t, err)
	fleet := result.Snapshot
	testsupport.AssertEqual(t, "window", fleet.Window, snapshot.Window{StartUnixMilli: testStart.UnixMilli(), Interval: spec.Minute, SampleCount: 360})
	testsupport.AssertEqual(t, "zones", fleet.Zones, []snapshot.Zone{{Name: "a", Region: "east"}, {Name: "b"}})
	testsupport.AssertEqual(t, "spares", fleet.Spares, []snapshot.Host{{Name: "idle", Capacity: spec.One}})
	database, web := fleet.Services[0], fleet.Services[1]
	testsupport.AssertEqual(t, "slots", database.Slots, []snapshot.Slot{
		{Host: snapshot.Host{Name: "db-1", Rack: "r1", Capacity: spec.One}, LastSample: 359},
		{Host: snapshot.Host{Name: "db-2", Zone: 1, Capacity: spec.One}, FirstSample: 201, LastSample: 359},
		{Host: snapshot.Host{Name: "moved", Capacity: spec.One}, FirstSample: 61, LastSample: 359},
	})
	testsupport.AssertEqual(t, "failures", database.Failures, []snapshot.Failure{{FirstSample: 100, LastSample: 110}})
	testsupport.AssertEqual(t, "CPU at the onset", database.CPURow(100), []uint16{0, 0, 1000})
	testsupport.AssertEqual(t, "CPU when db-2 joins", database.CPURow(201), []uint16{6000, 2000, 1000})
	testsupport.AssertEqual(t, "CPU of the last web host", web.CPURow(359)[29], 5900)
	testsupport.AssertEqual(t, "warnings", result.Coverage.Warnings, []string{
		`hosts imported as spares because they have no "service" label: 1 (idle)`,
		"hosts with several services, recorded only for the latest: 1 (moved)",
		"targets left out because they have no CPU samples: 1 (dead:9100)",
		"the fleet has no calls, so rehearsals cannot show harm to a service's callers or callees; see --calls-query",
	})
	if result.QueryCount <= 3 {
		t.Errorf("the import sent %d queries; the server's sample limit should have split them", result.QueryCount)
	}
}

func testEquivalentOptions(t *testing.T, url string) {
	expected, err := runImport(t, url, nil)
	testsupport.RequireNoError(t, err)
	for name, modify := range map[string]func(*Options){
		"small batches": func(o *Options) { o.HostsPerQuery = 3 },
		"selector":      func(o *Options) { o.Selector = `{job="node"}` },
		"split by time": func(o *Options) { o.CPUQuery, o.UpQuery = strings.ReplaceAll(o.CPUQuery, ",$selector", ""), "up" },
		"HTTP config": func(o *Options) {
			writeTestFile(t, o.OutputDirectory, "password", "secret\n")
			o.URL = strings.Replace(url, "twin:secret@", "", 1)
			o.HTTPConfigFile = writeTestFile(t, o.OutputDirectory, "http.yml", "basic_auth: {username: twin, password_file: password}")
		},
	} {
		actual, err := runImport(t, url, modify)
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "snapshot ID with "+name, actual.Snapshot.ID, expected.Snapshot.ID)
	}
}

func testCalls(t *testing.T, url string) {
	result, err := runImport(t, url, func(o *Options) {
		o.CallsQuery, o.RequestsQuery = "rate(requests_total[1h])", `2 * sum by (callee) (rate(requests_total{callee="db"}[1h]))`
	})
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "calls", result.Snapshot.Calls, []snapshot.Call{
		{Kind: snapshot.CallSoft, Share: spec.One / 4, CallerFraction: spec.One / 4},
		{Caller: 1, Kind: snapshot.CallHard, Share: spec.One / 4, CallerFraction: spec.One / 4},
	})
}

func testSpares(t *testing.T, url string) {
	for percent, expectedCount := range map[int]int{0: 0, 1: 1, 50: 15} {
		result, err := runImport(t, url, func(o *Options) { o.Selector, o.SparePercent = `service="web",zone="b"`, percent })
		testsupport.RequireNoError(t, err)
		testsupport.AssertEqual(t, "spare count", len(result.Snapshot.Spares), expectedCount)
		testsupport.AssertEqual(t, "has a warning", strings.Contains(result.Coverage.String(), "the fleet has no spares"), expectedCount == 0)
	}
}

func testKeepHosts(t *testing.T, url string) {
	result, err := runImport(t, url, func(o *Options) {
		o.KeepHosts = true
		writeTestFile(t, o.OutputDirectory, "hosts.csv", "host,service,zone\ndb-1,storage,z\nweb-00.example:9100,storage,z\n")
	})
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "services", result.Snapshot.ServiceNames(), []string{"storage"})
	testsupport.AssertEqual(t, "CPU", result.Snapshot.Services[0].CPURow(0), []uint16{6000, 3000})
	if !slices.ContainsFunc(result.Coverage.Warnings, func(warning string) bool { return strings.Contains(warning, "not in hosts.csv: 32") }) {
		t.Errorf("warnings %q do not count the unlisted hosts", result.Coverage.Warnings)
	}
}

func testInvalidInput(t *testing.T, url string) {
	for expected, modify := range map[string]func(*Options){
		"authentication failed":           func(o *Options) { o.URL = strings.Replace(url, "secret", "secret-2", 1) },
		"the URL must end before /api/v1": func(o *Options) { o.URL += "/api/v1" },
		"http:// or https:// URL":         func(o *Options) { o.URL = strings.TrimPrefix(url, "http://") },
		"parse error":                     func(o *Options) { o.CPUQuery = "sum(limit" },
		"returned no samples":             func(o *Options) { o.Selector = `env="absent"` },
		"divide the query by 100":         func(o *Options) { o.CPUQuery = "100 * (" + o.CPUQuery + ")" },
		`label "instance" is missing`:     func(o *Options) { o.CPUQuery = "avg(" + o.CPUQuery + ")" },
		"set --service-label":             func(o *Options) { o.ServiceLabels = []string{"team"} },
		"too little coverage":             func(o *Options) { o.End = testEnd.Add(-3 * time.Hour) },
		"--spare-percent (-1)":            func(o *Options) { o.SparePercent = -1 },
		"needs kube-state-metrics":        func(o *Options) { o.Preset = PresetKubernetes },
		"not of the form KEY=PROMQL":      func(o *Options) { o.SettingQueries = []string{`up{job="node"}`} },
		"has several series":              func(o *Options) { o.ServiceQueries.Rate = "rate(requests_total[5m])" },
		"in the future":                   func(o *Options) { o.End = time.Now().Add(time.Hour) },
		"names services of the fleet":     func(o *Options) { o.CallsQuery, o.CallerLabel = "rate(requests_total[1h])", "source" },
	} {
		_, err := runImport(t, url, modify)
		_, isInput := errors.AsType[*spec.InputError](err)
		if !isInput || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("got error %v; expected an input error with %q and without the password", err, expected)
		}
	}
}
