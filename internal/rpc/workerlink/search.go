package workerlink

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"
)

const (
	meanReconnectDelay = 100 * time.Millisecond
	// After promptRetryCount timeouts each further one doubles the delay, or the
	// handshakes of thousands of workers would keep an overloaded server overloaded.
	promptRetryCount    = 2
	maxBackoffDoublings = 5
)

// redirectError ends a session with a server that does not lead.
type redirectError struct{ leaderAddress string }

func (e *redirectError) Error() string {
	return fmt.Sprintf("redirected to leader %q", e.leaderAddress)
}

// leaderSearch selects the server of each session.
type leaderSearch struct {
	// address is the server to try, and unreachableAddress the one tried before, if it did not answer.
	address, unreachableAddress string

	servers      []string
	serverIndex  int
	isRedirected bool
	// forwarderAddress is the follower that redirected to address, unless that has just failed to forward the session.
	forwarderAddress string
	timeoutCount     int
}

func newLeaderSearch(servers []string) *leaderSearch {
	index := rand.IntN(len(servers))
	return &leaderSearch{address: servers[index], servers: servers, serverIndex: index}
}

// selectNextServer takes the outcome of the session with s.address, and returns the delay before the next.
func (s *leaderSearch) selectNextServer(wasAccepted bool, cause error) time.Duration {
	redirect, isRedirect := errors.AsType[*redirectError](cause)
	networkError, isNetworkError := errors.AsType[net.Error](cause)
	isTimeout := isNetworkError && networkError.Timeout()
	if wasAccepted {
		s.timeoutCount = 0
	} else if isTimeout {
		s.timeoutCount++
	}
	forwarderAddress, reportedAddress := s.forwarderAddress, s.unreachableAddress
	s.forwarderAddress, s.unreachableAddress = "", ""
	// Two servers can name each other during an election, so only one redirect is followed.
	s.isRedirected = isRedirect && redirect.leaderAddress != "" && !s.isRedirected
	if s.isRedirected {
		if redirect.leaderAddress != reportedAddress {
			s.forwarderAddress = s.address
		}
		s.address = redirect.leaderAddress
		return 0
	}
	if forwarderAddress != "" && !wasAccepted && !isRedirect {
		s.address, s.unreachableAddress = forwarderAddress, s.address
	} else if !wasAccepted || isTimeout { // A server that closed an accepted session may still lead, and is tried again.
		if !isRedirect {
			s.unreachableAddress = s.address
		}
		s.serverIndex++
		if s.servers[s.serverIndex%len(s.servers)] == s.unreachableAddress {
			s.serverIndex++
		}
		s.address = s.servers[s.serverIndex%len(s.servers)]
	}
	return 1 + rand.N(2*meanReconnectDelay<<min(max(s.timeoutCount-promptRetryCount, 0), maxBackoffDoublings))
}
