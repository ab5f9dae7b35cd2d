package supervisor

import (
	"time"

	"github.com/kobaltline/twin/api"
	"github.com/kobaltline/twin/internal/rpc/pki"
)

// ListExpiringCertificates returns, by host name, the connected agents' certificates that expire before deadline.
func (p *Presence) ListExpiringCertificates(deadline time.Time) (certificates []api.Certificate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for host, agents := range p.agents {
		for _, agent := range agents {
			// A relay of an older release reports no expiry.
			if seconds := agent.certificateExpirySeconds; seconds > 0 && seconds < deadline.Unix() {
				certificates = append(certificates, api.Certificate{Role: string(pki.RoleAgent), Name: host, ExpiresAt: time.Unix(seconds, 0).UTC()})
			}
		}
	}
	return certificates
}
