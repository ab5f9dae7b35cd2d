package testbed

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kobaltline/twin/test/testbed/appserver"
)

// lateLag is the real time after its scheduled arrival from which a request counts as late.
const lateLag = 20 * time.Millisecond

// lagMeter measures how far the load generators fall behind their schedules.
type lagMeter struct {
	mutex                   sync.Mutex
	requestCount, lateCount int
	maxLag                  time.Duration
}

func (m *lagMeter) addLag(lag time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestCount++
	m.maxLag = max(m.maxLag, lag)
	if lag > lateLag {
		m.lateCount++
	}
}

// generateLoad sends Poisson arrivals until ctx ends. It is open-loop: it never waits for a response, and never retries.
func (s *service) generateLoad(ctx context.Context) {
	client := appserver.NewClient(s.system.getBalancerSocket(s.Name))
	defer client.GetTransport().CloseIdleConnections()
	arrival := time.Now()
	for ctx.Err() == nil {
		rate := s.ExternalRate * *s.surgeFactor.Load()
		arrival = arrival.Add(s.system.Speed.ToReal(Duration(rand.ExpFloat64() / rate * float64(second))))
		time.Sleep(time.Until(arrival))
		s.system.lags.addLag(time.Since(arrival))
		go client.SendRequest("/", s.system.Speed.ToReal(2*gatewayTimeout))
	}
}
