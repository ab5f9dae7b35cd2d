package testbed

import "github.com/kobaltline/twin/controller"

// Above either limit, the machine was too busy for a run to count. The requests of a stall arrive at once, and overflow queues.
const (
	maxLateShare   = 0.005
	maxStallMillis = 250
)

// Series holds one value for each minute of a service's run.
type Series struct {
	Requests   []int `json:"requests"` // retries included
	Failed     []int `json:"failed"`
	Hosts      []int `json:"hosts"` // pending ones included
	ReadyHosts []int `json:"ready_hosts"`
	CPUPercent []int `json:"cpu_percent"` // as the autoscaler sees it
	Repairs    []int `json:"repairs"`     // restarts and reimages by repair
	Pushes     []int `json:"pushes"`      // of the service's membership
}

// Outcome is the result of a run.
type Outcome struct {
	Services map[string]Series `json:"services"`
	// LateShare is the share of external requests that the load generator sent late.
	LateShare    float64 `json:"late_share"`
	MaxLagMillis int64   `json:"max_lag_ms"`
}

// IsDistorted reports whether the machine was too busy to keep the run's schedule.
func (o *Outcome) IsDistorted() bool {
	return o.LateShare > maxLateShare || o.MaxLagMillis > maxStallMillis
}

type actionCounts struct{ repairCount, pushCount int }

func (s *System) sampleSeries() error {
	counts, err := s.readRequestCounts()
	if err != nil {
		return err
	}
	for _, service := range s.services {
		series, observation := &service.series, service.observeHosts()
		series.Requests = append(series.Requests, counts[service.Name].total-service.sampledCounts.total)
		series.Failed = append(series.Failed, counts[service.Name].failed-service.sampledCounts.failed)
		series.Hosts = append(series.Hosts, observation.Total())
		series.ReadyHosts = append(series.ReadyHosts, observation.Ready+observation.Missing)
		series.CPUPercent = append(series.CPUPercent, int(100*observation.CPU/controller.One))
		series.Repairs = append(series.Repairs, service.current.repairCount)
		series.Pushes = append(series.Pushes, service.current.pushCount)
		service.sampledCounts, service.current = counts[service.Name], actionCounts{}
	}
	return nil
}

func (s *System) collectOutcome() Outcome {
	outcome := Outcome{
		Services:     map[string]Series{},
		LateShare:    float64(s.lags.lateCount) / float64(max(1, s.lags.requestCount)),
		MaxLagMillis: s.lags.maxLag.Milliseconds(),
	}
	for _, service := range s.services {
		outcome.Services[service.Name] = service.series
	}
	return outcome
}
