package workerlink

import (
	"fmt"
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/kobaltline/twin/test/testsupport"
)

func TestSearchFollowsOneRedirectAndAvoidsTheUnreachableServer(t *testing.T) {
	search := leaderSearch{address: "a", servers: []string{"a", "b", "c"}}
	for index, step := range []struct {
		wasAccepted bool
		cause       error
		// expected holds the next address, the unreachable address, and whether there is a delay.
		expected []any
	}{
		{false, &redirectError{"b"}, []any{"b", "", false}},
		{true, os.ErrDeadlineExceeded, []any{"c", "b", true}},
		{true, io.EOF, []any{"c", "", true}},
		{false, syscall.ECONNREFUSED, []any{"a", "c", true}},
		{false, &redirectError{"c"}, []any{"c", "", false}},
		{false, &redirectError{"a"}, []any{"b", "", true}},
		{false, &redirectError{}, []any{"c", "", true}},
	} {
		delay := search.selectNextServer(step.wasAccepted, step.cause)
		testsupport.AssertEqual(t, fmt.Sprint("step ", index), []any{search.address, search.unreachableAddress, delay > 0}, step.expected)
	}
}

// countAttempts returns the number of sessions until one of a follower forwards to the leader, or zero after 20.
// The follower isolated redirects but cannot forward, and no further server is reachable.
func countAttempts(search leaderSearch, leader, follower, isolated string) int {
	for attemptCount := 1; attemptCount <= 20; attemptCount++ {
		switch {
		case search.address == follower && search.unreachableAddress == leader:
			return attemptCount
		case search.address == follower || search.address == isolated:
			search.selectNextServer(false, &redirectError{leader})
		default:
			search.selectNextServer(false, os.ErrDeadlineExceeded)
		}
	}
	return 0
}

func TestSearchFindsTheOnlyFollowerThatForwards(t *testing.T) {
	servers := []string{"a", "b", "c", "d", "e"}
	for _, leader := range servers {
		for _, follower := range servers {
			for _, isolated := range append(servers, "none") {
				if follower == leader || isolated == leader {
					continue
				}
				if countAttempts(leaderSearch{address: servers[0], servers: servers}, leader, follower, isolated) == 0 {
					t.Errorf("no session with leader %s, follower %s and isolated follower %s", leader, follower, isolated)
				}
			}
		}
	}
}
