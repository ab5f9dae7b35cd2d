package pki

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// NewCollectors returns the metrics that every role exports about certificates.
func (i *Identity) NewCollectors() []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "twin_certificate_expiry_timestamp_seconds",
			Help: "End of the validity of this process's certificate.",
		}, func() float64 { return float64(i.Subject().NotAfter.Unix()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "twin_expiring_certificates",
			Help: "Certificates of this process and of its connected clients that expire within 30 days.",
		}, func() float64 { return float64(len(i.ListExpiring(time.Now().Add(RenewalPeriod)))) }),
	}
}
