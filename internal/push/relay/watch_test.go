package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobaltline/twin/internal/rpc/link"
	"github.com/kobaltline/twin/test/testsupport"
)

func TestSlowLeaderIsNotAlsoWatchedThroughAFollower(t *testing.T) {
	leader, follower := new(link.Conn), new(link.Conn)
	for name, loseLeader := range map[string]func(*leaderContact){
		"its link has ended": func(c *leaderContact) { c.removeLink(leader) },
		"it has resigned":    func(c *leaderContact) { c.recordResponse(leader, false) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var c leaderContact
			c.recordResponse(leader, true)
			c.recordResponse(leader, false) // This is a heartbeat or an invitation.
			time.Sleep(2 * leaderTimeout)
			c.recordResponse(follower, false)
			c.removeLink(follower)
			testsupport.AssertEqual(t, "direct link to a silent leader", c.hasDirectLink(), true)
			loseLeader(&c)
			testsupport.AssertEqual(t, "direct link after "+name, c.hasDirectLink(), false)
		})
	}
}
