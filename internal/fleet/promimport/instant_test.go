package promimport

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestOversizedInstantQueriesAreHalved(t *testing.T) {
	address := startPrometheusWith(t, scrapeCluster)
	upstream := httputil.NewSingleHostReverseProxy(testsupport.RequireValue(url.Parse(address)))
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if query := request.FormValue("query"); strings.Contains(query, "[6h") && !strings.Contains(query, "=~") {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		forwarded := httptest.NewRequestWithContext(request.Context(), http.MethodGet, request.URL.Path+"?"+request.Form.Encode(), nil)
		forwarded.SetBasicAuth("twin", "secret")
		upstream.ServeHTTP(writer, forwarded)
	}))
	defer proxy.Close()
	setPreset := func(o *Options) { o.Preset = PresetKubernetes }
	actual, err := runImport(t, proxy.URL, setPreset)
	testsupport.RequireNoError(t, err)
	testsupport.AssertEqual(t, "snapshot ID", actual.Snapshot.ID, testsupport.RequireValue(runImport(t, address, setPreset)).Snapshot.ID)
}
