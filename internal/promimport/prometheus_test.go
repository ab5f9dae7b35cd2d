package promimport

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// The backfilled recording has one scrape a minute, at minutes -10 to 359 of the window.
var (
	testEnd   = time.Date(2026, time.January, 5, 11, 59, 0, 0, time.UTC)
	testStart = testEnd.Add(-359 * time.Minute)
)

// testPasswordHash is the bcrypt hash of "secret" at the lowest cost.
const testPasswordHash = "$2b$04$tgRat0EWNXH0ZdAw3cZTS.pczjinqRWnliUWJ4R95whIQ2HFkdtsK"

type scrapeState int

const (
	scrapeUp scrapeState = iota
	scrapeDown
	scrapeAbsent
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

func formatOpenMetrics() []byte {
	var text bytes.Buffer
	for minute := -10; minute < 360; minute++ {
		writeSample := func(series string, value float64) {
			fmt.Fprintf(&text, "%s %v %d\n", series, value, testStart.Unix()+60*int64(minute))
		}
		seconds := 60 * float64(minute+10)
		for _, target := range listTestTargets() {
			labels := `job="node",` + target.labels
			if minute < target.fromMinute || minute >= target.untilMinute {
				writeSample("up{"+labels+"}", 1)
				for cpu := range 2 {
					writeSample(fmt.Sprintf(`node_cpu_seconds_total{%s,cpu="%d",mode="idle"}`, labels, cpu), seconds*(1-target.cpu))
					writeSample(fmt.Sprintf(`node_cpu_seconds_total{%s,cpu="%d",mode="user"}`, labels, cpu), seconds*target.cpu)
				}
			} else if target.state == scrapeDown {
				writeSample("up{"+labels+"}", 0)
			}
		}
		writeSample(`up{job="postgres",instance="db-1:9100"}`, 1)
		writeSample(`requests_total{caller="internet",callee="web"}`, 100*seconds)
		writeSample(`requests_total{caller="web",callee="db"}`, 25*seconds)
		writeSample(`requests_total{caller="db",callee="db",kind="soft"}`, 25*seconds)
	}
	return append(text.Bytes(), "# EOF\n"...)
}

func writeTestFile(t *testing.T, directory, name, content string) string {
	path := filepath.Join(directory, name)
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// startPrometheus backfills a real Prometheus and starts it with basic authentication and a sample
// limit that one query for all hosts exceeds. It returns the server's address.
func startPrometheus(t *testing.T) string {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("this test needs Debian's prometheus package")
	}
	directory := t.TempDir()
	storage := filepath.Join(directory, "data")
	backfill := exec.Command("promtool", "tsdb", "create-blocks-from", "openmetrics", writeTestFile(t, directory, "metrics.txt", string(formatOpenMetrics())), storage)
	if output, err := backfill.CombinedOutput(); err != nil {
		t.Fatalf("promtool: %v\n%s", err, output)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	address := listener.Addr().String()
	requireNoError(t, listener.Close())
	process := exec.CommandContext(t.Context(), "prometheus", "--web.listen-address", address, "--query.max-samples", "5000",
		"--storage.tsdb.path", storage, "--storage.tsdb.retention.time", "100y",
		"--config.file", writeTestFile(t, directory, "prometheus.yml", ""),
		"--web.config.file", writeTestFile(t, directory, "web.yml", "basic_auth_users: {twin: '"+testPasswordHash+"'}"))
	var log bytes.Buffer
	process.Stderr = &log
	requireNoError(t, process.Start())
	t.Cleanup(func() {
		if err := process.Wait(); t.Failed() {
			t.Logf("prometheus: %v\n%s", err, &log)
		}
	})
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if response, err := http.Get("http://twin:secret@" + address + "/-/ready"); err == nil {
			requireNoError(t, response.Body.Close())
			if response.StatusCode == http.StatusOK {
				return address
			}
		}
	}
	t.Fatal("prometheus was not ready within one minute")
	return ""
}
