package server

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/test/testsupport"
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
