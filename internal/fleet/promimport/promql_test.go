package promimport

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/kobaltline/twin/api/spec"
	"github.com/kobaltline/twin/test/testsupport"
)

// Google's managed service needs a metric's exact name in each selector, also in those for a label's values.
func TestEverySelectorHasAnExactMetricName(t *testing.T) {
	address := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := scrapeCluster(minute)
		maps.Copy(values, scrapeTarget(testTarget{labels: `instance="web-1",service="web"`, cpu: 0.5}, minute))
		return values
	})
	upstream, namelessPattern := httputil.NewSingleHostReverseProxy(testsupport.RequireValue(url.Parse(address))), regexp.MustCompile(`(^|[^\w])\{|__name__`)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if query := request.FormValue("query"); namelessPattern.MatchString(query) || query == "" && !strings.HasPrefix(request.FormValue("match[]"), `{__name__="`) {
			t.Errorf("%s has a selector without a name: %v", request.URL.Path, request.Form)
		}
		forwarded := httptest.NewRequestWithContext(request.Context(), http.MethodGet, request.URL.Path+"?"+request.Form.Encode(), nil)
		forwarded.SetBasicAuth("twin", "secret")
		upstream.ServeHTTP(writer, forwarded)
	}))
	defer proxy.Close()
	for _, preset := range []string{PresetKubernetes, PresetNodeExporter} {
		testsupport.RequireValue(runImport(t, proxy.URL, func(o *Options) { o.Preset = preset }))
	}
}

func TestTimeoutsAndSelectorsInAnySpelling(t *testing.T) {
	address := startPrometheus(t, []testTarget{{labels: `instance="a",service="web"`, cpu: 0.5}})
	for selector, timeout := range map[string]time.Duration{
		"service='web'": 7500 * time.Millisecond, "{ \"service\" =~ `w\\w+`,\n}": time.Minute + time.Microsecond, `service!="a,b}"`: 25 * time.Hour,
	} {
		testsupport.RequireValue(runImport(t, address, func(o *Options) { o.Selector, o.QueryTimeout = selector, timeout }))
	}
	testsupport.RequireValue(runImport(t, address, func(o *Options) { o.UpQuery += " # a comment" }))
	for _, selector := range []string{"service=web", `service="web"} or up{job="a"`, `service="a" or service="b"`} {
		if _, err := runImport(t, address, func(o *Options) { o.Selector = selector }); !strings.Contains(fmt.Sprint(err), "expected label matchers") {
			t.Errorf("--selector %s: got error %v", selector, err)
		}
	}
}

func TestMachineCPUIsWhatItsProcessesUse(t *testing.T) {
	fractions := map[string]map[string]float64{
		"disk":       {"user": 0.2, "iowait": 0.6, "idle": 0.2},
		"hypervisor": {"user": 0.2, "guest": 0.15, "idle": 0.8},
		"virtual":    {"user": 0.2, "steal": 0.5, "idle": 0.3},
	}
	address := startPrometheusWith(t, func(minute int) map[string]float64 {
		values := map[string]float64{}
		for service, byMode := range fractions {
			labels := fmt.Sprintf(`,instance="%s:9100",service=%[1]q`, service)
			values[`__name__="up"`+labels] = 1
			for mode, fraction := range byMode {
				values[`__name__="node_cpu_seconds_total",cpu="0",mode="`+mode+`"`+labels] = fraction * 60 * float64(minute+10)
			}
		}
		return values
	})
	fleet := testsupport.RequireValue(runImport(t, address, nil)).Snapshot
	for _, service := range fleet.Services {
		testsupport.AssertEqual(t, "CPU of "+service.Name, service.CPURow(359), []uint16{2000})
		testsupport.AssertEqual(t, "steal of "+service.Name, fleet.Config.GetUnmodelled(service.Name, spec.UnmodelledCPUKey) != "", service.Name == "virtual")
	}
	fleet = testsupport.RequireValue(runImport(t, address, func(o *Options) {
		o.KeepHosts = true
		writeTestFile(t, o.OutputDirectory, "hosts.csv", "host,service,zone\nVIRTUAL,web,a\n")
	})).Snapshot
	testsupport.AssertEqual(t, "steal of a kept host", fleet.Config.GetUnmodelled("web", spec.UnmodelledCPUKey) != "", true)
}

func TestCauseAfterARepeatedQueryClassifiesTheError(t *testing.T) {
	prefix := fmt.Sprintf("error when executing query=%q for (time=1): cannot evaluate %[1]q: ", strings.Repeat(`resource_limits{a="b"} + `, 100))
	for cause, isTooLarge := range map[string]bool{"duplicate time series on the right side": false, "the number of matching timeseries exceeds 300000": true} {
		_, err := classifyError("query", &promv1.Error{Type: "422", Msg: prefix + cause})
		testsupport.AssertEqual(t, cause, errors.Is(err, errQueryTooLarge), isTooLarge)
	}
}
