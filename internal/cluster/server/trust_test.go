package server

import (
	"fmt"
	"net"
	"slices"
	"testing"

	twinv1 "github.com/kobaltline/twin/api/twin/v1"
	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/pushlink"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

func TestFollowerThatCannotAnswerItsLeaderClaimsNoLeader(t *testing.T) {
	c := startCluster(t, 3, Config{})
	leader := c.findLeader()
	follower := c.servers[slices.IndexFunc(c.servers, func(s *testServer) bool { return s != leader })]
	follower.stop()
	var proxies []*transporttest.Proxy
	follower.config.Peers = slices.Clone(follower.config.Peers)
	for index, address := range follower.config.Peers {
		if address != follower.config.Address {
			proxy := transporttest.StartProxy(t, address)
			proxies, follower.config.Peers[index] = append(proxies, proxy), proxy.Address
		}
	}
	c.runServer(follower, testsupport.RequireValue(net.Listen("tcp", follower.config.Address)))
	testsupport.RequireValue(c.newClient(follower.config.Address).ListRollouts(t.Context()))
	relay := c.issueIdentity(t.TempDir(), pki.Request{Role: pki.RoleRelay, Name: "relay"})
	conn := testsupport.RequireValue(link.DialHTTP(t.Context(), follower.config.Address, trustlink.RelayPath, relay.ClientTLS(pki.RoleServer), trustlink.Config))
	defer conn.Close()
	go func() {
		for err := error(nil); err == nil; {
			_, err = conn.Receive()
		}
		conn.Close()
	}()
	watch := testsupport.RequireValue(link.DialHTTP(t.Context(), follower.config.Address, pushlink.WatchPath, relay.ClientTLS(pki.RoleServer), pushlink.RelayConfig))
	defer watch.Close()
	waitForAnnouncement := func(hasLeader bool) {
		c.waitUntil(fmt.Sprint("the follower announces has_leader=", hasLeader), func() bool {
			var response twinv1.WatchResponse
			testsupport.RequireNoError(t, watch.ReceiveMessage(&response))
			watch.SendMessage(&twinv1.WatchRequest{Probe: response.GetProbe()})
			return response.GetProbe() > 0 && response.GetHasLeader() == hasLeader
		})
	}
	waitForAnnouncement(true)
	for _, proxy := range proxies {
		proxy.CutToTarget.Store(true)
		proxy.CutFromTarget.Store(true)
	}
	waitForAnnouncement(false)
	c.waitUntil("the follower has ended the link for revocations", func() bool { return conn.Context().Err() != nil })
}
