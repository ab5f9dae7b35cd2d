package promimport

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/common/model"

	"github.com/kobaltline/twin/test/testsupport"
)

// stubServer gives responses that one Prometheus does not: warnings, replicas and overload.
type stubServer struct {
	warnings     []string
	isPartial    bool
	omitsHost    atomic.Bool
	failureCodes []int // the status codes of the first requests
	requestCount atomic.Int64
}

func (s *stubServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if index := int(s.requestCount.Add(1)) - 1; index < len(s.failureCodes) {
		writer.WriteHeader(s.failureCodes[index])
		_, _ = io.WriteString(writer, "the proxy's connection timed out")
		return
	}
	if request.Header.Get("Authorization") != "Bearer token" {
		writer.WriteHeader(http.StatusUnauthorized)
		return
	}
	var data any = []string{"kept", "removed"}
	if query := request.FormValue("query"); strings.HasPrefix(query, "up") {
		data = formatMatrix(formatSeries("kept", "1", 360, "1", "0"), formatSeries("kept", "2", 360, "1"), formatSeries("removed", "1", 100, "1"))
	} else if strings.Contains(query, "timestamp(") {
		data = formatMatrix()
	} else if query != "" && s.omitsHost.Load() {
		data = formatMatrix(formatSeries("kept", "1", 360, "0.5"))
	} else if query != "" {
		data = formatMatrix(formatSeries("kept", "1", 360, "0.5", "NaN", "+Inf", "-0.2"), formatSeries("removed", "1", 104, "0.25"))
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"status": "success", "data": data, "warnings": s.warnings, "isPartial": s.isPartial})
}

func formatMatrix(series ...any) any { return map[string]any{"resultType": "matrix", "result": series} }

// formatSeries repeats values over the first sampleCount minutes of the window.
func formatSeries(instance, replica string, sampleCount int, values ...string) any {
	var points [][]any
	for sample := range sampleCount {
		points = append(points, []any{testStart.Unix() + 60*int64(sample), values[sample%len(values)]})
	}
	return map[string]any{"metric": map[string]string{"instance": instance, "job": "web", "zone": "a", "replica": replica}, "values": points}
}

func importFromStub(t *testing.T, stub *stubServer, allowPartial bool) (result Result, outputDirectory string, err error) {
	server := httptest.NewServer(stub)
	defer server.Close()
	result, err = runImport(t, server.URL, func(o *Options) {
		o.BearerTokenFile, o.AllowPartial = writeTestFile(t, t.TempDir(), "token", "token\n"), allowPartial
		outputDirectory = o.OutputDirectory
	})
	return result, outputDirectory, err
}

func TestStalenessReplicasAndNonFiniteValues(t *testing.T) {
	result, _, err := importFromStub(t, &stubServer{}, false)
	testsupport.RequireNoError(t, err)
	web := result.Snapshot.Services[0]
	testsupport.AssertEqual(t, "last sample of the removed target", web.Slots[1].LastSample, 99)
	testsupport.AssertEqual(t, "failures that only one replica saw", len(web.Failures), 0)
	testsupport.AssertEqual(t, "CPU", web.CPU[:8], []uint16{5000, 2500, 5000, 2500, 5000, 2500, 0, 2500})
	testsupport.AssertEqual(t, "filled samples", result.Coverage.FilledSampleCount, 180)
}

func TestTransientFailuresAreRetried(t *testing.T) {
	result, _, err := importFromStub(t, &stubServer{failureCodes: []int{http.StatusServiceUnavailable, http.StatusTooManyRequests}}, false)
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "query count", result.QueryCount, 7)
}

func TestPartialResultsNeedAllowPartial(t *testing.T) {
	warnings := []string{"store 2 is unavailable"}
	_, outputDirectory, err := importFromStub(t, &stubServer{warnings: warnings}, false)
	if err == nil || !strings.Contains(err.Error(), "store 2 is unavailable; pass --allow-partial") {
		t.Errorf("got error %v", err)
	}
	entries, err := os.ReadDir(outputDirectory)
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "files written by the failed import", len(entries), 0)

	result, _, err := importFromStub(t, &stubServer{warnings: warnings}, true)
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "first warning", result.Coverage.Warnings[0], "--cpu-query: store 2 is unavailable")
}

func TestPartialMarkNeedsAllowPartial(t *testing.T) {
	t.Parallel()
	if _, _, err := importFromStub(t, &stubServer{isPartial: true}, false); !errors.Is(err, errPartialResult) {
		t.Errorf("got error %v", err)
	}
	_, _, err := importFromStub(t, &stubServer{isPartial: true}, true)
	testsupport.RequireNoError(t, err)
}

func TestHostThatVanishesFromThePastIsAPartialResult(t *testing.T) {
	stub, directory := &stubServer{}, t.TempDir()
	server := httptest.NewServer(stub)
	defer server.Close()
	importWithSelector := func(selector string) error {
		_, err := runImport(t, server.URL, func(o *Options) {
			o.BearerTokenFile, o.OutputDirectory, o.Selector = writeTestFile(t, t.TempDir(), "token", "token"), directory, selector
		})
		return err
	}
	testsupport.RequireNoError(t, importWithSelector(""))
	stub.omitsHost.Store(true)
	if err := importWithSelector(""); !errors.Is(err, errPartialResult) || !strings.Contains(err.Error(), "1 (removed)") {
		t.Errorf("got error %v", err)
	}
	testsupport.RequireNoError(t, importWithSelector(`instance="kept"`))
}

func TestSelectorExpandsToValidMatchers(t *testing.T) {
	dotted := &server{options: &Options{HostLabel: "host.name"}}
	testsupport.AssertEqual(t, "without hosts", dotted.expandSelector(`up{$selector, job="a"}`, nil), `up{ job="a"}`)
	testsupport.AssertEqual(t, "with hosts", dotted.expandSelector(`up{$selector}`, model.LabelValues{"a", "b"}), `up{"host.name"=~"a|b"}`)
}

func TestCredentialsAreNotRedirectedToAnotherOrigin(t *testing.T) {
	stub := &stubServer{}
	other := httptest.NewServer(stub)
	defer other.Close()
	for _, test := range []struct {
		location   string
		status     int
		isFollowed bool
	}{
		{other.URL, http.StatusTemporaryRedirect, false},
		{"/moved", http.StatusFound, false}, // The body of a query would be dropped.
		{"/moved", http.StatusTemporaryRedirect, true},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/moved") {
				(&stubServer{}).ServeHTTP(writer, request)
			} else {
				http.Redirect(writer, request, test.location+request.URL.RequestURI(), test.status)
			}
		}))
		_, err := runImport(t, server.URL, func(o *Options) { o.BearerTokenFile = writeTestFile(t, t.TempDir(), "token", "token") })
		server.Close()
		if (err == nil) != test.isFollowed || err != nil && !strings.Contains(err.Error(), "redirects to") {
			t.Errorf("%+v: got error %v", test, err)
		}
	}
	testsupport.AssertEqual(t, "request count of the other origin", stub.requestCount.Load(), 0)
}
