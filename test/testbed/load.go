package testbed

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kobaltline/twin/test/testbed/appserver"
)

// maxArrivalLag is the real time by which a request may be sent late without counting as late.
const maxArrivalLag = 20 * time.Millisecond

// generateLoad sends Poisson arrivals until ctx ends. It is open-loop: it never waits for a response, and never retries.
func (s *service) generateLoad(ctx context.Context) {
	client := appserver.NewClient(s.system.getBalancerSocket(s.Name))
	defer client.GetTransport().CloseIdleConnections()
	arrival := time.Now()
	for ctx.Err() == nil {
		rate := s.ExternalRate * *s.surgeFactor.Load()
		arrival = arrival.Add(s.system.Speed.ToReal(Duration(rand.ExpFloat64() / rate * float64(second))))
		time.Sleep(time.Until(arrival))
		s.system.arrivalCount.Add(1)
		if time.Since(arrival) > maxArrivalLag {
			s.system.lateArrivalCount.Add(1)
		}
		go client.SendRequest("/", s.system.Speed.ToReal(2*gatewayTimeout))
	}
}
