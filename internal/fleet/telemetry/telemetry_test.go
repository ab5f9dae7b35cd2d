package telemetry

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kobaltline/twin/api/spec"
)

// The test recording has two hosts with 72 samples, five minutes apart.
const testSampleCount = 72

var (
	testStart = time.Date(2026, time.January, 5, 6, 0, 0, 0, time.UTC)
	testHosts = []string{"web-1", "web-2"}
)

func getTestTime(sample int) time.Time { return testStart.Add(time.Duration(sample) * 5 * time.Minute) }

func getTestCPU(host, sample int) float64 { return float64(1000+3000*host+25*sample) / CPUScale }

func appendTestRows(rows []Row, sample int) []Row {
	for host, name := range testHosts {
		rows = append(rows, Row{UnixMilli: getTestTime(sample).UnixMilli(), Host: name, CPU: QuantizeCPU(getTestCPU(host, sample))})
	}
	return rows
}

func readContent(t testing.TB, fileName, content string, hosts ...string) (*Recording, error) {
	path := filepath.Join(t.TempDir(), fileName)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return ReadFile(t.Context(), path, Options{
		Hosts: slices.Concat(testHosts, hosts), Spares: []string{"spare-1"}, LatestTime: testStart.Add(24 * time.Hour),
	})
}

// formatLongForm returns the header and one row per host and sample.
func formatLongForm(header string, formatRow func(at time.Time, host string, cpu float64) string) string {
	rows := []string{header}
	for sample := range testSampleCount {
		for host, name := range testHosts {
			rows = append(rows, formatRow(getTestTime(sample), name, getTestCPU(host, sample)))
		}
	}
	return strings.Join(rows, "\n") + "\n"
}

func formatWithTimes(formatTime func(time.Time) any) string {
	return formatLongForm("timestamp,host,cpu,up", func(at time.Time, host string, cpu float64) string {
		return fmt.Sprintf("%v,%s,%v,1", formatTime(at), host, cpu)
	})
}

func formatWideForm(header, rowFormat string, scale float64) string {
	rows := []string{header}
	for sample := range testSampleCount {
		rows = append(rows, fmt.Sprintf(rowFormat, getTestTime(sample).Format(time.DateTime), scale*getTestCPU(0, sample), scale*getTestCPU(1, sample)))
	}
	return strings.Join(rows, "\r\n")
}

var cleanContent = formatWithTimes(func(at time.Time) any { return at.Unix() })

func assertTestRecording(t *testing.T, fileName, content string) {
	t.Helper()
	recording, err := readContent(t, fileName, content)
	if err != nil {
		t.Fatal(err)
	}
	expected := Recording{testStart.UnixMilli(), 5 * spec.Minute, testSampleCount, make([]Series, 2), recording.Coverage}
	for sample := range testSampleCount {
		for host := range testHosts {
			expected.Series[host].CPU = append(expected.Series[host].CPU, uint16(1000+3000*host+25*sample))
		}
	}
	if !reflect.DeepEqual(*recording, expected) || recording.Coverage.Fraction != 1 {
		t.Errorf("got %+v\nexpected %+v", *recording, expected)
	}
}

func TestCSVFormsGiveTheSameRecording(t *testing.T) {
	india := time.FixedZone("", 5*3600+1800)
	for name, content := range map[string]string{
		"Unix seconds":      cleanContent,
		"Unix milliseconds": formatWithTimes(func(at time.Time) any { return at.UnixMilli() }),
		"Unix nanoseconds":  formatWithTimes(func(at time.Time) any { return at.UnixNano() }),
		"jitter":            formatWithTimes(func(at time.Time) any { return fmt.Sprintf("%.3f", float64(at.Unix()+at.Unix()%7)-3.5) }),
		"RFC 3339":          formatWithTimes(func(at time.Time) any { return at.In(india).Format(time.RFC3339) }),
		"PostgreSQL":        formatWithTimes(func(at time.Time) any { return at.Format("2006-01-02 15:04:05.000-07") }),
		"BigQuery":          formatWithTimes(func(at time.Time) any { return at.Format("2006-01-02 15:04:05 MST") }),
		"slashes":           formatWithTimes(func(at time.Time) any { return at.Format("2006/01/02 15:04") }),
		"unpadded":          formatWithTimes(func(at time.Time) any { return fmt.Sprint(at.Format("2006/1/2 "), at.Hour(), at.Format(":04")) }),
		"twelve-hour clock": formatWithTimes(func(at time.Time) any { return at.In(india).Format("2006-01-02 3:04:05 pm -07:00") }),
		"dots":              formatWithTimes(func(at time.Time) any { return at.Format("02.01.2006 15:04") }),
		"month name":        formatWithTimes(func(at time.Time) any { return at.Format("2 Jan 2006 15:04:05") }),
		"memory in bytes":   strings.Replace(strings.ReplaceAll(cleanContent, ",1\n", ",1,4096\n"), "up", "up,memory", 1) + "1767592800,web-1,0.1,1,1\n",
		"spare and old row": cleanContent + "1767592800,spare-1,0.01,1\n1767000000,web-1,0.9,0\n",
		"percent column": formatLongForm("CPU (%);Instance;Time", func(at time.Time, host string, cpu float64) string {
			return strings.Replace(fmt.Sprintf("%.2f;%s:9100;%d", 100*cpu, host, at.Unix()), ".", ",", 1)
		}),
		"host columns":         formatWideForm("timestamp,WEB-1,web-2,Remarks,", "%s,%v,%v,ok,", 1),
		"host columns percent": formatWideForm("Time,web-1 (%),web-2 (%)", "%s,%.2f,%.2f", 100),
		"Grafana": formatWideForm(`"Time","{instance=""web-1:9100"", job=""node""}","{instance=""web-2:9100"", job=""node""}"`,
			"%s,%.2f%%,%.2f%%", 100),
	} {
		t.Run(name, func(t *testing.T) { assertTestRecording(t, "telemetry.csv", content) })
	}
}

func encodeTestRecording(t testing.TB, fileName string) string {
	var output bytes.Buffer
	if err := WriteRows(t.Context(), &output, fileName, Table{SampleCount: testSampleCount, AppendRows: appendTestRows}); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestWrittenFilesReadBack(t *testing.T) {
	for _, fileName := range []string{"telemetry.csv", "telemetry.csv.gz", "telemetry.parquet"} {
		assertTestRecording(t, fileName, encodeTestRecording(t, fileName))
	}
}

func assertInputError(t *testing.T, err error, expected string) {
	t.Helper()
	if _, isInput := errors.AsType[*spec.InputError](err); !isInput || !strings.Contains(err.Error(), expected) {
		t.Errorf("got error %v; expected an input error with %q", err, expected)
	}
}

func TestTruncatedFilesAreRejected(t *testing.T) {
	for _, fileName := range []string{"telemetry.csv.gz", "telemetry.parquet"} {
		content := encodeTestRecording(t, fileName)
		_, err := readContent(t, fileName, content[:len(content)-6])
		assertInputError(t, err, "cannot read the file")
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	lines := strings.SplitAfter(cleanContent, "\n")
	for expected, content := range map[string]string{
		`:146: cpu "45" is outside the range 0 to 1; if the values are percentages`: cleanContent + "1767592800,web-1,45,1",
		`:146: cpu "high" is not a finite number`:                                   cleanContent + "1767592800,web-1,high,1",
		`:146: host "wbe-1" is not in hosts.csv; did you mean "web-1"?`:             cleanContent + "1767592800,wbe-1,0.5,1",
		`:146: up "2" is not 0 or 1`:                                                cleanContent + "1767592800,web-1,0.5,2",
		`:146: timestamp "01/02/2026 10:00" may have the day or the month first`:    cleanContent + "01/02/2026 10:00,web-1,0.5,1",
		`(2026-02-01T00:00:00Z) is in the future`:                                   cleanContent + "2026-02-01 00:00,web-1,0.5,1",
		`:146: the row starting with "1767592800" has 2 fields`:                     cleanContent + "1767592800,web",
		`:1: required column "cpu" (0 to 1) or "cpu_percent"`:                       "timestamp,host,load\n",
		`:1: required column "host"`:                                                "timestamp,cpu\n",
		`:1: the header has both`:                                                   "timestamp,host,cpu,cpu_percent\n",
		`unknown columns: 2 ("node", "value")`:                                      "timestamp,node,value\n",
		"spreadsheet day numbers":                                                   formatWithTimes(func(at time.Time) any { return 25569 + float64(at.Unix())/86400 }),
		`:2: cpu of web-1 "10" is outside the range 0 to 1`:                         formatWideForm("time,web-1,web-2", "%s,%.0f,%.0f", 100),
		"no CPU sample": lines[0],
		"no host has samples at two different times": lines[0] + lines[1],
		"too little coverage: the samples span 1h":   strings.Join(lines[:25], ""),
		"the interval between a host's samples is 10m; expected 10s to 5m": formatWithTimes(func(at time.Time) any {
			return at.Add(at.Sub(testStart)).Unix()
		}),
	} {
		_, err := readContent(t, "telemetry.csv", content)
		assertInputError(t, err, expected)
	}
	_, err := readContent(t, "telemetry.csv", cleanContent, "db-1", "db-2", "db-3")
	assertInputError(t, err, "too little coverage: at least 50% is required; coverage 40.0%")
}

func TestMembershipGapsDuplicatesAndOutages(t *testing.T) {
	content := cleanContent
	for _, row := range []struct {
		sample int
		fields string
	}{
		{10, "db-1,0.1,1"}, {11, "db-1,NaN,1"}, {13, "db-1,0.3,1"}, {13, "db-1,0.2,1"},
		{14, "db-1,0.9,1"}, {14, "db-1,,0"}, {16, "db-1,1.02,true"}, {-100, "db-2,0.5,1"},
	} {
		content += fmt.Sprintf("%d,%s\n", getTestTime(row.sample).Unix(), row.fields)
	}
	recording, err := readContent(t, "telemetry.csv", content, "db-1", "db-2", "db-3")
	if err != nil {
		t.Fatal(err)
	}
	expected := []Series{{10, []uint16{1000, 1000, 1000, 3000, 0, 0, 10000}, []Outage{{14, 15}}, 0}, {}, {}}
	if !reflect.DeepEqual(recording.Series[2:], expected) {
		t.Errorf("got series %v; expected %v", recording.Series[2:], expected)
	}
	const expectedReport = `coverage 66.4% from 2026-01-05T06:00:00Z to 2026-01-05T11:55:00Z every 5m: 3 hosts, 148 samples recorded, 3 filled, 1 host failures
warning: hosts left out because they have no samples: 1 (db-3)
warning: hosts left out because their last sample precedes the window: 1 (db-2)
warning: CPU values slightly out of range and clamped: 1
warning: hosts with different CPU values for one timestamp, of which the highest is used: 1 (db-1)`
	if report := recording.Coverage.String(); report != expectedReport {
		t.Errorf("got report\n%s\nexpected\n%s", report, expectedReport)
	}
}

// createManyRows returns several blocks of rows over 20 hours, with duplicates, gaps and outages.
func createManyRows(random *rand.Rand) (hosts, rows []string) {
	for host := range 40 {
		hosts = append(hosts, fmt.Sprint("host-", host))
		for second := host; second < 20*3600; second += 30 {
			copyCount := random.IntN(4)
			if second+30 >= 20*3600 {
				copyCount = 1 // a gap at the end would end the host's membership
			}
			cpu := 0.9 * random.Float64() // Copies differ as two replicas' measurements do.
			for range copyCount {
				rows = append(rows, fmt.Sprintf("%d,host-%d,%.4f,%d\n", testStart.Unix()+int64(second), host, cpu+0.04*random.Float64(), min(1, random.IntN(50))))
			}
		}
	}
	return hosts, rows
}

func TestRowOrderDoesNotMatter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	hosts, rows := createManyRows(random)
	var recordings []*Recording
	for range 3 {
		recording, err := readContent(t, "telemetry.csv", "timestamp,host,cpu,up\n"+strings.Join(rows, ""), hosts...)
		if err != nil {
			t.Fatal(err)
		}
		if recordings = append(recordings, recording); !reflect.DeepEqual(recording, recordings[0]) {
			t.Fatal("shuffled rows gave another recording")
		}
		random.Shuffle(len(rows), reflect.Swapper(rows))
	}
	for host, series := range recordings[0].Series[len(testHosts):] {
		if len(series.CPU) != 720 {
			t.Errorf("host-%d has %d samples; expected 720 at any scrape offset", host, len(series.CPU))
		}
	}
}

func TestFirstInvalidRowIsReportedAcrossBlocks(t *testing.T) {
	hosts, rows := createManyRows(rand.New(rand.NewPCG(2, 2)))
	for index := 70_000; index < len(rows); index++ {
		rows[index] = "invalid,host-1,0.5,1\n"
	}
	_, err := readContent(t, "telemetry.csv", "timestamp,host,cpu,up\n"+strings.Join(rows, ""), hosts...)
	assertInputError(t, err, "telemetry.csv:70002: ")
}

func TestCollectorDropsSamplesBeforeTheWindow(t *testing.T) {
	samples := newCollector(Options{Hosts: testHosts})
	sink := samples.newSink()
	for second := range int64(30 * batchSampleCount) {
		sink.addSample(sample{unixMilli: second * 1000})
	}
	if len(samples.batches) != 1 {
		t.Errorf("the collector retains %d batches; only the last overlaps the window", len(samples.batches))
	}
}

// fuzzReadFile checks that any content yields an input error or a recording within its bounds.
func fuzzReadFile(f *testing.F, fileName string) {
	f.Add(encodeTestRecording(f, fileName))
	f.Fuzz(func(t *testing.T, content string) {
		recording, err := readContent(t, fileName, content)
		if err != nil {
			assertInputError(t, err, fileName)
			return
		}
		for _, series := range recording.Series {
			if series.FirstSample+len(series.CPU) > recording.SampleCount || len(series.CPU) > 0 && slices.Max(series.CPU) > CPUScale {
				t.Errorf("series %v is outside the bounds of a recording with %d samples", series, recording.SampleCount)
			}
		}
	})
}

func FuzzReadCSV(f *testing.F) { fuzzReadFile(f, "telemetry.csv") }

func FuzzReadParquet(f *testing.F) { fuzzReadFile(f, "telemetry.parquet") }

func TestSeveralSeriesOfOneHostAreRefused(t *testing.T) {
	content := cleanContent
	for sample := range testSampleCount {
		content += fmt.Sprintf("%[1]d,db-1,0.08,1\n%[1]d,db-1,0.9,1\n", getTestTime(sample).Unix())
	}
	_, err := readContent(t, "telemetry.csv", content, "db-1")
	assertInputError(t, err, `host "db-1" has 72 rows whose CPU conflicts`)
}
