package server

import (
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/knownbug"
)

func TestRecoveringServerBroadcastsAuthorizedHalt(t *testing.T) {
	c := startCluster(t, 3, Config{})
	for _, s := range c.servers {
		s.stop()
	}
	c.runServer(c.servers[0], testsupport.RequireValue(net.Listen("tcp", c.servers[0].config.Address)))
	for token, isBroadcast := range map[string]bool{c.clientConfig.Token: true, "unknown": false} {
		response := c.sendRequest(rawRequest{method: http.MethodPost, path: "/v1/halts", token: token, body: `{"id": "a", "all": true}`})
		if c.requireCode(response.Error, api.CodeUnavailable); strings.Contains(response.body, "has broadcast the halt") != isBroadcast {
			t.Errorf("response %s; expected a broadcast: %t", response.body, isBroadcast)
		}
	}
}

func TestRecoveringServerAnswersMonitoringRequests(t *testing.T) {
	c := startCluster(t, 3, Config{})
	testsupport.WaitUntil(t, "the halt commits", func() bool {
		return c.sendRequest(rawRequest{method: http.MethodPost, path: "/v1/halts", token: c.clientConfig.Token, body: `{"id": "stored", "all": true}`}).statusCode == http.StatusOK
	})
	for _, s := range c.servers {
		s.stop()
	}
	c.runServer(c.servers[0], testsupport.RequireValue(net.Listen("tcp", c.servers[0].config.Address)))
	for path, expected := range map[string]string{"/v1/halts": `"stored"`, "/v1/halts/stored": `"committed":true`, "/v1/status": "recovering", "/metrics": "twin_"} {
		if response := c.sendRequest(rawRequest{method: http.MethodGet, path: path, token: c.clientConfig.Token}); !strings.Contains(response.body, expected) || response.statusCode != http.StatusOK {
			t.Errorf("GET %s = %d %.300s; expected 200 with %s", path, response.statusCode, response.body, expected)
		}
	}
}

func TestServerWithAnEmptyDiskBroadcastsHalt(t *testing.T) {
	c := startCluster(t, 3, Config{})
	for _, s := range c.servers {
		s.stop()
	}
	testsupport.RequireNoError(t, os.RemoveAll(c.servers[0].config.DataDirectory))
	c.runServer(c.servers[0], testsupport.RequireValue(net.Listen("tcp", c.servers[0].config.Address)))
	response := c.sendRequest(rawRequest{method: http.MethodPost, path: "/v1/halts", token: c.clientConfig.Token, body: `{"id": "a", "all": true}`})
	c.requireCode(response.Error, api.CodeUnavailable)
	knownbug.Expect(t, "known-32", !strings.Contains(response.body, "has broadcast the halt"), "the server cannot authenticate the halt: "+response.body)
}
