package server

import (
	"net"
	"slices"
	"testing"

	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/internal/rpc/pki"
	"github.com/kobaltline/twin/internal/rpc/trustlink"
	"github.com/kobaltline/twin/test/testsupport"
	"github.com/kobaltline/twin/test/testsupport/transporttest"
)

func TestFollowerThatCannotAnswerItsLeaderEndsItsLinksForRevocations(t *testing.T) {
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
	for _, proxy := range proxies {
		proxy.CutToTarget.Store(true)
		proxy.CutFromTarget.Store(true)
	}
	c.waitUntil("the follower has ended the link", func() bool { return conn.Context().Err() != nil })
}
