package server

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

const (
	workerAddressesPath     = "/peer/worker-addresses"
	workerAddressesInterval = 2 * time.Second
)

func (l *leaderState) listWorkerAddresses(*http.Request) (addresses []string, err error) {
	for _, worker := range l.dispatcher.GetStatus().Workers {
		addresses = append(addresses, worker.Address)
	}
	return addresses, nil
}

// followWorkerAddresses records the leader's workers until ctx ends, so that this server can name
// those that fail together with the leader.
func (s *Server) followWorkerAddresses(ctx context.Context) {
	ticker := time.NewTicker(workerAddressesInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		leader := s.ledger.GetStatus().Leader
		if leader == "" || leader == s.config.Address {
			continue
		}
		addresses, err := s.fetchWorkerAddresses(ctx, leader)
		if err != nil {
			s.logger.Debug("cannot list the leader's workers", "leader", leader, "cause", err)
		}
		for _, address := range addresses {
			s.seenWorkers.RecordSeen(time.Now(), address)
		}
	}
}

func (s *Server) fetchWorkerAddresses(ctx context.Context, leader string) (addresses []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, workerAddressesInterval)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+leader+workerAddressesPath, nil)
	if err != nil {
		return nil, err
	}
	response, err := s.peerClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&addresses) // An error document is not a list.
	return addresses, err
}
