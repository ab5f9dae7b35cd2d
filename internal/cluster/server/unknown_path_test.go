package server

import (
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestUnknownPathsHaveAnErrorDocument(t *testing.T) {
	address := startCluster(t, 1, Config{}).clientConfig.Servers[0]
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	for path, method := range map[string]string{"/rehearsals": http.MethodGet, "/readyz": http.MethodPost, "/assets/missing.js": http.MethodGet} {
		response, err := transport.RoundTrip(testsupport.RequireValue(http.NewRequestWithContext(t.Context(), method, "https://"+address+path, nil)))
		testsupport.RequireNoError(t, err)
		body := testsupport.RequireValue(io.ReadAll(response.Body))
		testsupport.RequireNoError(t, response.Body.Close())
		if response.StatusCode != http.StatusNotFound || !strings.Contains(string(body), `"not_found"`) {
			t.Errorf("%s %s answers %d with %s; expected an error document", method, path, response.StatusCode, body)
		}
	}
}
