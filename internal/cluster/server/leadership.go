package server

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/store/ledger"
)

const (
	// forwardedHeader marks a request that a server forwarded, which is not forwarded again.
	forwardedHeader = "Twin-Forwarded"
	// leaderWaitTimeout is how long a request waits for an election to end.
	leaderWaitTimeout = time.Second
)

// followLeadership runs one leaderState for each term in which this server leads.
func (s *Server) followLeadership(ctx context.Context) {
	changed, unsubscribe := s.ledger.Subscribe()
	defer unsubscribe()
	waitForStatus := func(isExpected func(ledger.ReplicaStatus) bool) ledger.ReplicaStatus {
		for {
			if status := s.ledger.GetStatus(); isExpected(status) || ctx.Err() != nil {
				return status
			}
			select {
			case <-changed:
				s.leaderChanges.NotifyAll()
			case <-ctx.Done():
			}
		}
	}
	for {
		term := waitForStatus(ledger.ReplicaStatus.IsLeader).Term
		if ctx.Err() != nil {
			return
		}
		s.logger.Info("leadership acquired", "term", term)
		termContext, endTerm := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(newLeaderState(termContext, s).run)
		waitForStatus(func(status ledger.ReplicaStatus) bool { return !status.IsLeader() || status.Term != term })
		endTerm()
		running.Wait()
		s.logger.Info("leadership ended", "term", term)
	}
}

// findLeader returns this server's leaderState, or else the address of the
// leader. Both are zero if there is no leader within leaderWaitTimeout.
func (s *Server) findLeader(ctx context.Context) (*leaderState, string) {
	return s.findLeaderExcept(ctx, "")
}

// findLeaderExcept is findLeader that does not count another server at excludedAddress as the leader.
func (s *Server) findLeaderExcept(ctx context.Context, excludedAddress string) (*leaderState, string) {
	ctx, cancel := context.WithTimeout(ctx, leaderWaitTimeout)
	defer cancel()
	for {
		changed := s.leaderChanges.Subscribe()
		if l := s.leaderState.Load(); l != nil && l.term.Err() == nil {
			return l, ""
		}
		if leader := s.ledger.GetStatus().Leader; leader != "" && leader != s.config.Address && leader != excludedAddress {
			return nil, leader
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ""
		case <-s.draining:
			return nil, ""
		}
	}
}

// serveOnLeader is serveJSON for a method of the leaderState. A server that does
// not lead forwards the request.
func serveOnLeader[Response any](s *Server, handle func(*leaderState, *http.Request) (Response, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		l, leader := s.findLeader(r.Context())
		if l != nil {
			response, err := handle(l, r)
			writeResult(w, response, err)
		} else if err := s.forwardRequest(w, r, leader); err != nil {
			writeError(w, err)
		}
	})
}

// forwardIfUnrecovered wraps a handler that falls back on the local replica. While that replica
// is recovering or suspended, a leader answers instead, if one is reachable.
func (s *Server) forwardIfUnrecovered(local http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.ledger.ReadLocal(func(*ledger.View) error { return nil }) != nil {
			for _, replica := range s.ledger.ListReplicas(r.Context()) {
				if replica.IsLeader() && s.forwardRequest(w, r, replica.Address) == nil {
					return
				}
			}
		}
		local.ServeHTTP(w, r)
	})
}

// forwardRequest proxies r to leader, which checks the token again. It writes
// nothing if it returns an error.
func (s *Server) forwardRequest(w http.ResponseWriter, r *http.Request, leader string) (err error) {
	if leader == "" || r.Header.Get(forwardedHeader) != "" {
		return api.Errorf(api.CodeUnavailable, "server %s reaches no ledger leader", s.config.Address)
	}
	proxy := httputil.ReverseProxy{
		Transport: s.forwardTransport,
		ErrorLog:  slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "https", Host: leader})
			request.Out.Header.Set(forwardedHeader, s.config.Address)
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, cause error) {
			err = api.Errorf(api.CodeUnavailable, "server %s cannot reach the leader %s: %v", s.config.Address, leader, cause)
		},
	}
	w.Header().Del(api.LeaderHeader)
	proxy.ServeHTTP(w, r)
	return err
}
