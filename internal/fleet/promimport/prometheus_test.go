package promimport

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kobaltline/twin/test/testsupport"
)

// The recording has one scrape a minute, at minutes -10 to 359 of the window.
var (
	testEnd   = time.Date(2026, time.January, 5, 11, 59, 0, 0, time.UTC)
	testStart = testEnd.Add(-359 * time.Minute)
)

// testPasswordHash is the bcrypt hash of "secret" at the lowest cost.
const testPasswordHash = "$2b$04$tgRat0EWNXH0ZdAw3cZTS.pczjinqRWnliUWJ4R95whIQ2HFkdtsK"

// stalenessMarkerBits is the NaN with which Prometheus ends a series.
const stalenessMarkerBits = 0x7ff0000000000002

type scrapeState int

const (
	scrapeUp scrapeState = iota
	scrapeDown
	scrapeAbsent
	scrapeRebooting // down, and afterwards the counters restart
	scrapeNaN
)

type testTarget struct {
	labels string
	cpu    float64
	// The target is in state from fromMinute until before untilMinute, and otherwise up.
	state                   scrapeState
	fromMinute, untilMinute int
}

func listTestTargets() []testTarget {
	targets := []testTarget{
		{`instance="db-1:9100",service="db",zone="a",rack="r1",region="east"`, 0.6, scrapeDown, 100, 110},
		{`instance="db-2:9100",service="db",zone="b"`, 0.2, scrapeAbsent, -10, 200},
		{`instance="dead:9100",service="db",zone="b"`, 0, scrapeDown, -10, 360},
		{`instance="idle:9100",zone="a"`, 0, scrapeUp, 0, 0},
		{`instance="moved:9100",service="web",zone="a"`, 0.9, scrapeAbsent, 60, 360},
		{`instance="moved:9100",service="db",zone="a"`, 0.1, scrapeAbsent, -10, 60},
	}
	for i := range 30 {
		targets = append(targets, testTarget{labels: fmt.Sprintf(`instance="web-%02d.example:9100",service="web",zone="b"`, i), cpu: 0.3 + float64(i)/100})
	}
	return targets
}

// scrapeTarget returns the values of a target's series at one minute of the window.
func scrapeTarget(target testTarget, minute int) map[string]float64 {
	labels, seconds := `job="node",`+target.labels, 60*float64(minute+10)
	switch {
	case minute >= target.untilMinute && target.state == scrapeRebooting:
		seconds = 10 + 60*float64(minute-target.untilMinute)
	case minute < target.fromMinute || minute >= target.untilMinute:
	case target.state == scrapeAbsent:
		return nil
	case target.state == scrapeNaN:
		seconds = math.NaN()
	default:
		return map[string]float64{`__name__="up",` + labels: 0}
	}
	values := map[string]float64{`__name__="up",` + labels: 1}
	for cpu := range 2 {
		series := fmt.Sprintf(`__name__="node_cpu_seconds_total",%s,cpu="%d"`, labels, cpu)
		values[series+`,mode="idle"`], values[series+`,mode="user"`] = seconds*(1-target.cpu), seconds*target.cpu
	}
	return values
}

// encodeRemoteWrite returns all scrapes as one remote write request. Like the scraper, it ends a
// series with a staleness marker. A nil scrape is an outage of Prometheus, which writes none.
func encodeRemoteWrite(scrape func(minute int) map[string]float64) []byte {
	var request []byte
	var previous map[string]float64
	for minute := -10; minute < 360; minute++ {
		scrapeTime := testStart.Add(time.Duration(minute) * time.Minute)
		current := scrape(minute)
		if current == nil {
			continue
		}
		for series, value := range current {
			delete(previous, series)
			request = appendSample(request, series, math.Float64bits(value), scrapeTime)
		}
		for series := range previous {
			request = appendSample(request, series, stalenessMarkerBits, scrapeTime)
		}
		previous = current
	}
	return snappy.Encode(nil, request)
}

// appendSample appends a prometheus.TimeSeries with one sample to a prometheus.WriteRequest.
func appendSample(request []byte, labels string, valueBits uint64, sampleTime time.Time) []byte {
	appendField := func(message []byte, number protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), content)
	}
	var series []byte
	for _, label := range slices.Sorted(strings.SplitSeq(labels, ",")) {
		name, value, _ := strings.Cut(label, "=")
		series = appendField(series, 1, appendField(appendField(nil, 1, []byte(name)), 2, []byte(strings.Trim(value, `"`))))
	}
	if strings.Contains(labels+",", "="+nativeHistogramName+",") {
		return appendField(request, 1, appendField(series, 4, encodeHistogram(uint64(math.Float64frombits(valueBits)), sampleTime)))
	}
	sample := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), valueBits)
	sample = protowire.AppendVarint(protowire.AppendTag(sample, 2, protowire.VarintType), uint64(sampleTime.UnixMilli()))
	return appendField(request, 1, appendField(series, 2, sample))
}

// nativeHistogramName is the metric whose samples become native histograms.
const nativeHistogramName = "istio_request_duration_milliseconds"

// encodeHistogram returns a prometheus.Histogram whose only bucket, from 31.9 to 32, has count observations.
func encodeHistogram(count uint64, sampleTime time.Time) []byte {
	appendVarint := func(message []byte, number protowire.Number, value uint64) []byte {
		return protowire.AppendVarint(protowire.AppendTag(message, number, protowire.VarintType), value)
	}
	const countField, schemaField, spansField, deltasField, timestampField, schema = 1, 4, 11, 12, 15, 8
	span := appendVarint(appendVarint(nil, 1, protowire.EncodeZigZag(5<<schema)), 2, 1)
	message := appendVarint(appendVarint(nil, countField, count), schemaField, protowire.EncodeZigZag(schema))
	message = protowire.AppendBytes(protowire.AppendTag(message, spansField, protowire.BytesType), span)
	return appendVarint(appendVarint(message, deltasField, protowire.EncodeZigZag(int64(count))), timestampField, uint64(sampleTime.UnixMilli()))
}

func writeTestFile(t *testing.T, directory, name, content string) string {
	path := filepath.Join(directory, name)
	testsupport.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// startPrometheus starts a real Prometheus that has scraped targets, and returns its URL.
func startPrometheus(t *testing.T, targets []testTarget) string {
	return startPrometheusWith(t, func(minute int) map[string]float64 {
		seconds := 60 * float64(minute+10)
		current := map[string]float64{
			`__name__="up",job="postgres",instance="db-1:9100"`:             1,
			`__name__="requests_total",caller="internet",callee="web"`:      100 * seconds,
			`__name__="requests_total",caller="web",callee="db"`:            25 * seconds,
			`__name__="requests_total",caller="db",callee="db",kind="soft"`: 25 * seconds,
		}
		for _, target := range targets {
			maps.Copy(current, scrapeTarget(target, minute))
		}
		return current
	})
}

// startPrometheusWith is startPrometheus for the series that scrape returns for each minute.
func startPrometheusWith(t *testing.T, scrape func(minute int) map[string]float64) string {
	url := "http://twin:secret@" + startEmptyPrometheus(t)
	response, err := http.Post(url+"/api/v1/write", "application/x-protobuf", bytes.NewReader(encodeRemoteWrite(scrape)))
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, response.Body.Close())
	if response.StatusCode != http.StatusNoContent {
		t.Fatalf("remote write: %s", response.Status)
	}
	return url
}

// startEmptyPrometheus returns the address of a server with basic authentication and a sample limit
// that one query for all hosts exceeds.
func startEmptyPrometheus(t *testing.T) string {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("this test needs Debian's prometheus package")
	}
	directory := t.TempDir()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	address := listener.Addr().String()
	testsupport.RequireNoError(t, listener.Close())
	process := exec.CommandContext(t.Context(), "prometheus", "--web.listen-address", address, "--query.max-samples", "5000",
		"--storage.tsdb.path", filepath.Join(directory, "data"), "--storage.tsdb.retention.time", "100y", "--web.enable-remote-write-receiver",
		"--enable-feature", "native-histograms", "--config.file", writeTestFile(t, directory, "prometheus.yml", ""),
		"--web.config.file", writeTestFile(t, directory, "web.yml", "basic_auth_users: {twin: '"+testPasswordHash+"'}"))
	var log bytes.Buffer
	process.Stderr = &log
	testsupport.RequireNoError(t, process.Start())
	t.Cleanup(func() {
		if err := process.Wait(); t.Failed() {
			t.Logf("prometheus: %v\n%s", err, &log)
		}
	})
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if response, err := http.Get("http://twin:secret@" + address + "/-/ready"); err == nil {
			testsupport.RequireNoError(t, response.Body.Close())
			if response.StatusCode == http.StatusOK {
				return address
			}
		}
	}
	t.Fatal("prometheus was not ready within one minute")
	return ""
}
